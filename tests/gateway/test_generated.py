"""Every respelling and regrouping of a message gives one payment and one final status."""

import os
import random
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest

from generated_messages import DEFINITIONS, Transaction, write_batch
from iso_messages import post_message
from network import Network
from plain_messages import get_date

TRANSACTION_COUNT = 24
FORM_COUNT = 5
SEED = int(os.environ.get("DELMORA_TEST_SEED", "1"))


@pytest.mark.parametrize("is_dated", [False, True], ids=["permanent", "dated"])
def test_all_forms_of_a_transaction_share_one_payment_and_one_status(network: Network, is_dated: bool) -> None:
    """The forms go to two gateways, first at once and then after the payment. Some are cancellations."""
    settings = {"dated_ids_from": get_date(-1)} if is_dated else {}
    urls, generator = [network.add_gateway(0, **settings).url for _ in range(2)], random.Random(SEED)
    rounds: list[list[tuple[str, bytes, str, list[Transaction]]]] = [[] for _ in range(FORM_COUNT)]
    for number, definition in enumerate(DEFINITIONS):
        amounts = range(number * TRANSACTION_COUNT + 1, (number + 1) * TRANSACTION_COUNT + 1)
        transactions = [Transaction(generator, definition, amount) for amount in amounts]
        for form_index in range(FORM_COUNT):
            generator.shuffle(transactions)
            cut = generator.randrange(1, TRANSACTION_COUNT)
            for batch in (transactions[:cut], transactions[cut:]):
                path = "/cancellations" if form_index == FORM_COUNT - 1 else "/payments"
                rounds[form_index].append(
                    (generator.choice(urls), write_batch(generator, definition, batch), path, batch)
                )
    statuses: dict[int, set[str]] = defaultdict(set)
    with ThreadPoolExecutor(64) as executor:
        for requests in (rounds[0] + rounds[1], *rounds[2:]):
            results = executor.map(lambda request: post_message(*request[:3]), requests)
            for request, codes in zip(requests, results, strict=True):
                for transaction, code in zip(request[3], codes, strict=True):
                    statuses[transaction.amount].add(code)
    assert {amount: codes for amount, codes in statuses.items() if codes != {"ACSC"}} == {}
    assert Counter(int(row["amount_minor"]) // 100 for row in network.read_statement(0)) == Counter(list(statuses))
