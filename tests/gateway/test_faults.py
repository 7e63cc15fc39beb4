"""Statuses against the ledger while gateways and validators fail."""

import contextlib
import http.client
import itertools
import random
import signal
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from decimal import Decimal
from pathlib import Path

from iso_messages import Payment, build_pacs008, generate_uetr, list_statuses, parse_document, post_message
from network import Network, send_request, start_network, wait_until
from plain_messages import get_date, write_message, write_transfer

FAULT_DURATION_S = 20


def test_a_timeout_in_a_halt_is_pending_until_the_chain_decides(network: Network) -> None:
    url, payments = network.add_gateway(0, payment_timeout_ms="1000").url, [Payment() for _ in range(20)]
    assert post_message(url, build_pacs008(Payment())) == ["ACSC"]
    for validator in network.validators:
        validator.send_signal(signal.SIGSTOP)
    assert send_request(f"{url}/payments?timeout_ms=0", build_pacs008(Payment(date="2026-01-04")))[0] == 503
    assert post_message(url, build_pacs008(*payments), "/payments?timeout_ms=3000") == ["PDNG NARR"] * 20
    invalid = build_pacs008(Payment(), nb_of_txs="2")
    assert post_message(url, invalid, "/payments?timeout_ms=1000") == ["PDNG NARR"]
    for validator in network.validators:
        validator.send_signal(signal.SIGCONT)
    wait_until(network.gateways[0].is_ready, "the chain continues")
    statuses = post_message(network.gateways[0].url, build_pacs008(*payments))
    paid_ids = {row["id"] for row in network.read_statement(0)}
    assert statuses == ["ACSC" if payment.uetr in paid_ids else "RJCT DS02" for payment in payments]


def test_a_payment_that_is_refused_until_its_timeout_is_cancelled(tmp_path: Path) -> None:
    with start_network(tmp_path / "devnet", "--permanent-id-quota", "8") as network:
        # The settlement date's marker is the seventh id.
        assert post_message(network.gateways[0].url, build_pacs008(*(Payment() for _ in range(6)))) == ["ACSC"] * 6
        url, message = network.add_gateway(0, payment_timeout_ms="3000").url, build_pacs008(Payment())
        assert post_message(url, message, "/payments?timeout_ms=60000") == ["RJCT AB03"]
        assert post_message(network.gateways[0].url, message) == ["RJCT DS02"]


def test_two_gateways_never_contradict_the_ledger(network: Network) -> None:
    """Each id goes to both gateways at once: as itself, with another amount, invalid, or as a cancellation."""
    gateways = [network.gateways[0], network.add_gateway(0, payment_timeout_ms="1000")]
    answers: dict[tuple[str | None, str], set[str]] = defaultdict(set)
    deadline = time.monotonic() + FAULT_DURATION_S

    def send_until_final(generator: random.Random, payments: list[Payment], gateway_index: int) -> None:
        variant = generator.choice(["same"] * 4 + ["amount", "invalid", "cancel"])
        payments = [replace(payment, amount="2.00") if variant == "amount" else payment for payment in payments]
        path = "/cancellations" if variant == "cancel" else "/payments"
        while payments:
            message = build_pacs008(*payments, nb_of_txs=str(len(payments) + (variant == "invalid")))
            try:
                status, body = send_request(gateways[gateway_index].url + path + "?timeout_ms=4000", message)
            except (OSError, http.client.HTTPException):
                status = 503
            if status == 503:
                gateway_index = 1 - gateway_index
                time.sleep(0.1)
                continue
            results = list(zip(payments, list_statuses(parse_document(body)), strict=True))
            for payment, code in results:
                answers[payment.uetr, payment.amount].add(code[:4])
            payments = [payment for payment, code in results if code.startswith("PDNG")]

    def run_worker(seed: int) -> None:
        with ThreadPoolExecutor(2) as pair:
            generators = [random.Random(2 * seed + index) for index in (0, 1)]
            while time.monotonic() < deadline:
                payments = [Payment() for _ in range(5)]
                list(pair.map(send_until_final, generators, [payments] * 2, (0, 1)))

    with ThreadPoolExecutor(8) as executor:
        workers, faults = [executor.submit(run_worker, seed) for seed in range(8)], random.Random(0)
        while time.monotonic() < deadline:
            time.sleep(faults.uniform(0.3, 1.2))
            if faults.random() < 0.6:
                faults.choice(gateways).restart_process()
            else:
                paused = faults.sample(network.validators, faults.choice([1, 2]))
                for validator in paused:
                    validator.send_signal(signal.SIGSTOP)
                time.sleep(1.5)
                for validator in paused:
                    validator.send_signal(signal.SIGCONT)
        for worker in workers:
            worker.result()

    rows = network.read_statement(0)
    paid = {row["id"]: Decimal(row["amount_minor"]) / 100 for row in rows}
    assert len(paid) == len(rows)
    assert set(paid) <= {uetr for uetr, _ in answers}
    for (uetr, amount), codes in answers.items():
        assert codes - {"PDNG"} == {"ACSC" if paid.get(str(uetr)) == Decimal(amount) else "RJCT"}, (uetr, amount)
    assert {"ACSC", "RJCT"} <= set().union(*answers.values())


def test_the_forms_of_a_payment_are_paid_once_while_gateways_are_killed(network: Network) -> None:
    """A kill between a claim and its payment leaves a predecessor that another form must cancel."""
    gateways = [network.add_gateway(0, payment_timeout_ms="2000", dated_ids_from=get_date(-1)) for _ in range(2)]
    answers: dict[tuple[int, int], set[str]] = defaultdict(set)
    deadline, amounts = time.monotonic() + FAULT_DURATION_S, itertools.count(1)

    def send_until_final(generator: random.Random, amount: int, uetr: str, form_index: int) -> None:
        forms = [
            write_transfer(uetr, f"00{amount}", amount=str(amount)),
            write_transfer(None, str(amount), amount=str(amount))
            if amount % 2
            else write_transfer(uetr, str(amount), amount=str(amount), date=get_date(-1)),
        ]
        path = generator.choice(["/payments"] * 4 + ["/cancellations"])
        while True:
            with contextlib.suppress(OSError, http.client.HTTPException):
                status, body = send_request(generator.choice(gateways).url + path, write_message(forms[form_index]))
                if status == 200 and (code := list_statuses(parse_document(body))[0][:4]) != "PDNG":
                    answers[amount, form_index].add(code)
                    return
            time.sleep(0.1)

    def run_worker(seed: int) -> None:
        generators = [random.Random(2 * seed + index) for index in (0, 1)]
        with ThreadPoolExecutor(2) as pair:
            while time.monotonic() < deadline:
                amount, uetr = next(amounts), generate_uetr()
                for _ in range(2):
                    list(pair.map(send_until_final, generators, [amount] * 2, [uetr] * 2, (0, 1)))

    with ThreadPoolExecutor(16) as executor:
        workers, faults = [executor.submit(run_worker, seed) for seed in range(16)], random.Random(0)
        while time.monotonic() < deadline:
            time.sleep(faults.uniform(0.5, 2))
            faults.choice(gateways).restart_process()
        for worker in workers:
            worker.result()

    counts = Counter(int(row["amount_minor"]) // 100 for row in network.read_statement(0))
    assert set(counts.values()) == {1}
    assert {key: codes for key, codes in answers.items() if len(codes) > 1} == {}
    assert {amount for (amount, _), codes in answers.items() if codes == {"ACSC"}} == set(counts)


def test_resends_of_an_open_payment_share_its_work(tmp_path: Path) -> None:
    """Without quota the payment stays open. Nine copies of its padded message would exceed the open bytes."""
    with start_network(tmp_path / "devnet", "--permanent-id-quota", "0") as network:
        network.apply_change("--permanent-id-quota", "0=1")
        url = network.add_gateway(0, payment_timeout_ms="600000").url
        transfer = write_transfer(generate_uetr(), "TX-1")
        wait_until(
            lambda: b"quota" in send_request(f"{url}/payments?timeout_ms=1000", write_message(transfer))[1],
            "the payment is over the quota",
        )
        for _ in range(12):
            message = write_message(transfer) + b" " * 30_000_000
            assert post_message(url, message, "/payments?timeout_ms=0") == ["PDNG NARR"]
        network.apply_change("--permanent-id-quota", "0=100")
        assert post_message(url, write_message(transfer)) == ["ACSC"]
        assert post_message(url, write_message(transfer), "/payments?timeout_ms=0") == ["ACSC"]
        assert post_message(url, write_message(transfer.replace("Müller", "Other"))) == ["RJCT AM05"]
        assert len(network.read_statement(0)) == 1
