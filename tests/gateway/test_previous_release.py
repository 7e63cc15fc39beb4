"""A gateway of release 0.5.0 beside a new one. DELMORA_0_5_0_BINARY names that release's binary."""

import hashlib
import os
import random
import time
import uuid
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest

from generated_messages import DEFINITIONS, Transaction, write_batch
from iso_messages import generate_uetr, post_message
from known_bugs import KnownBugError, assert_result
from network import Network, Server, wait_until
from plain_messages import get_date, write_message, write_return, write_transfer

PREVIOUS_BINARY = os.environ.get("DELMORA_0_5_0_BINARY", "")
pytestmark = pytest.mark.skipif(not PREVIOUS_BINARY, reason="DELMORA_0_5_0_BINARY is not set")


def start_gateways(network: Network, is_dated: bool) -> tuple[Server, Server]:
    """Returns a gateway of release 0.5.0, and a new one."""
    settings = {"dated_ids_from": get_date(-1)} if is_dated else {}
    old, new = (network.add_gateway(0, **settings) for _ in range(2))
    old.command[0] = PREVIOUS_BINARY
    old.restart_process()
    wait_until(old.is_ready, "the gateway of 0.5.0 is ready")
    return old, new


def list_messages(generator: random.Random) -> list[tuple[bytes, list[int]]]:
    """Returns messages with the amounts of their transactions, which are all different."""
    digests = (hashlib.sha256(str(index).encode()).hexdigest()[:32] for index in range(300))
    references = [digest for digest in digests if uuid.UUID(digest).version == 7]
    references += [f"{int(time.time() * 1000):012x}70008000000000000001", "00000000123470008000000000000042"]
    references += ["0007", f"{8:032}", "INV  9", "Mu\u0308ller", uuid.uuid4().hex.upper()]
    transactions = [write_transfer(None, text, amount="AMOUNT") for text in references]
    transactions += [write_transfer(generate_uetr(), amount="AMOUNT", date=get_date(days)) for days in (-2, -1, 0)]
    transactions += [write_return(generate_uetr(), return_id, "AMOUNT") for return_id in (None, "001")]
    messages = [
        (write_message(text.replace("AMOUNT", str(amount))), [amount]) for amount, text in enumerate(transactions, 1)
    ]
    for number in range(1, 45):
        definition, amounts = DEFINITIONS[number % len(DEFINITIONS)], list(range(100 * number, 100 * number + 5))
        batch = [Transaction(generator, definition, amount) for amount in amounts]
        for transaction in batch:
            transaction.remove_new_spellings()
        messages.append((write_batch(generator, definition, batch), amounts))
    return messages


@pytest.mark.parametrize("is_dated", [False, True], ids=["permanent", "dated"])
def test_both_releases_pay_a_message_once_and_agree_on_its_status(network: Network, is_dated: bool) -> None:
    """Each message goes to the old gateway first, to the new one first, or to both at once, and then to both again."""
    old, new = start_gateways(network, is_dated)
    generator, statuses = random.Random(1), defaultdict[int, set[str]](set)
    messages = list_messages(generator)
    orders = [generator.choice([[old], [new], [old, new]]) for _ in messages]
    for round_orders in (orders, [[old, new]] * len(messages)):
        requests = [
            (server.url, message, generator.choice(["/payments"] * 5 + ["/cancellations"]), amounts)
            for (message, amounts), servers in zip(messages, round_orders, strict=True)
            for server in servers
        ]
        with ThreadPoolExecutor(64) as executor:
            results = executor.map(lambda item: post_message(item[0], item[1], f"{item[2]}?timeout_ms=8000"), requests)
            for request, codes in zip(requests, results, strict=True):
                for amount, code in zip(request[3], codes, strict=True):
                    statuses[amount].add(code[:4])
    counts = Counter(int(row["amount_minor"]) // 100 for row in network.read_statement(0))
    assert set(counts.values()) == {1}
    assert len(counts) > len(statuses) / 2
    for amount, found in statuses.items():
        assert found - {"PDNG"} == {"ACSC" if counts[amount] else "RJCT"}, amount


def test_the_previous_release_does_not_pay_a_dated_form_that_was_recognized(network: Network) -> None:
    (old, new), uetr = start_gateways(network, is_dated=True), generate_uetr()
    first, second = (write_message(write_transfer(uetr, date=get_date(day_count))) for day_count in (-1, 0))
    assert post_message(new.url, first) == post_message(new.url, second) == ["ACSC"]
    # The alias is submitted with the answer, and is final with the next payment.
    assert post_message(new.url, write_message(write_transfer(generate_uetr()))) == ["ACSC"]
    assert post_message(old.url, second) == ["RJCT AM05"]
    assert len(network.read_statement(0)) == 2


@pytest.mark.xfail(
    strict=True,
    raises=KnownBugError,
    reason="KB506, KB507, KB508, KB639: release 0.5.0 neither writes nor reads claims",
)
@pytest.mark.parametrize("old_index", [0, 1])
def test_two_forms_are_paid_once_if_the_previous_release_gets_one(network: Network, old_index: int) -> None:
    old, new = start_gateways(network, is_dated=False)
    for index, uetr in enumerate([generate_uetr(), None]):
        post_message((old if index == old_index else new).url, write_message(write_transfer(uetr, "TX-1")))
    assert_result(len(network.read_statement(0)), 1, 2)
