"""The forms of one payment whose ids differ are paid once, and distinct payments are each paid."""

import itertools
import random
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import pytest

from iso_messages import build_pacs028, generate_uetr, post_message
from known_bugs import KnownBugError, assert_result
from network import Network, fetch_body, run_delmora, send_request, start_network, wait_until
from plain_messages import get_date, wrap_text, write_message, write_return, write_transfer

PAID = "ACSC"
WINDOW_S = 20


@dataclass
class Bank:
    """Member 0, with two gateways."""

    network: Network
    urls: list[str]
    row_count: int = 0

    def send_each(self, *transactions: str, path: str = "/payments") -> list[str]:
        """Sends one message after another, to both gateways in turn."""
        pairs = zip(itertools.cycle(self.urls), transactions)
        return [post_message(url, write_message(transaction), path)[0] for url, transaction in pairs]

    def list_new_amounts(self) -> list[int]:
        rows = self.network.read_statement(0)[self.row_count :]
        self.row_count += len(rows)
        return [int(row["amount_minor"]) for row in rows]


@pytest.fixture(scope="module", params=["permanent", "dated"])
def shared_bank(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Bank]:
    settings = {"dated_ids_from": get_date(-1)} if request.param == "dated" else {}
    with start_network(tmp_path_factory.mktemp("devnet")) as network:
        yield Bank(network, [network.add_gateway(0, **settings).url for _ in range(2)])


@pytest.fixture
def bank(shared_bank: Bank) -> Bank:
    shared_bank.list_new_amounts()
    return shared_bank


@pytest.mark.parametrize("spellings", [("0001", "1"), ("INV 7", "INV  7"), ("M\u00fcller-1", "Mu\u0308ller-1")])
def test_the_spellings_of_a_reference_are_one_payment(bank: Bank, spellings: tuple[str, str]) -> None:
    forms = [write_transfer(transaction_id=text) for text in spellings]
    assert bank.send_each(*forms, *forms[::-1]) == [PAID] * 4
    assert bank.send_each(forms[1], path="/cancellations") == [PAID]
    assert bank.send_each(write_transfer(transaction_id=spellings[1], name="Other")) == ["RJCT AM05"]
    assert bank.list_new_amounts() == [100]


def test_a_cancelled_reference_is_not_paid_in_another_spelling(bank: Bank) -> None:
    assert bank.send_each(write_transfer(transaction_id="0002"), path="/cancellations") == ["RJCT DS02"]
    assert bank.send_each(write_transfer(transaction_id="2")) == ["RJCT DS02"]
    assert bank.list_new_amounts() == []


def test_a_uetr_is_one_payment_under_any_date(bank: Bank) -> None:
    uetr = generate_uetr()
    forms = [write_transfer(uetr, date=get_date(day_count)) for day_count in (-2, -1, 0, 0, -1)]
    assert bank.send_each(*forms) == [PAID] * 5
    assert bank.send_each(forms[2], path="/cancellations") == [PAID]
    uetr = generate_uetr()
    forms = [write_transfer(uetr, date=get_date(-1), amount="2.00"), write_transfer(uetr, amount="3.00")]
    assert bank.send_each(*forms, *forms) == [PAID, "RJCT AM05"] * 2
    assert bank.list_new_amounts() == [100, 200]


@pytest.mark.parametrize("step", [1, -1])
def test_a_payment_may_gain_or_lose_an_identifier(bank: Bank, step: int) -> None:
    forms = [write_transfer(uetr, f"TX{step}", "E2E") for uetr in (generate_uetr(), None)]
    assert bank.send_each(*forms[::step]) == [PAID] * 2
    assert bank.list_new_amounts() == [100]


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="KB508: distinct payments share an EndToEndId")
def test_forms_that_share_only_their_end_to_end_id_are_paid_once(bank: Bank) -> None:
    bank.send_each(*(write_transfer(uetr, None, "ONLY") for uetr in (generate_uetr(), None)))
    assert_result(bank.list_new_amounts(), [100], [100, 100])


def test_distinct_payments_may_share_their_weaker_identifiers(bank: Bank) -> None:
    equal = [write_transfer(generate_uetr(), "RENT", "RENT") for _ in range(500)]
    numbered = [write_transfer(generate_uetr(), f"RENT-{number}", "RENT") for number in range(500)]
    assert post_message(bank.urls[0], write_message(*equal, *numbered)) == [PAID] * 1000
    assert bank.send_each(write_transfer(None, "RENT", "RENT", name="Other")) == [PAID]
    assert len(bank.list_new_amounts()) == 1001


def test_a_rejected_payment_is_corrected_under_a_new_uetr(bank: Bank) -> None:
    forms = [write_transfer(uetr, "CORRECTED") for uetr in (generate_uetr(), generate_uetr(), None)]
    assert bank.send_each(forms[0], path="/cancellations") == ["RJCT DS02"]
    assert bank.send_each(*forms) == ["RJCT DS02", PAID, PAID]
    assert bank.list_new_amounts() == [100]


def test_returns_never_exceed_their_payment(bank: Bank) -> None:
    uetr = generate_uetr()
    returns = [
        write_return(uetr, *terms) for terms in [("01", "1.00"), ("R2", "1.00"), ("R3", "500.00"), ("1", "1.00")]
    ]
    assert bank.send_each(*returns * 2) == [PAID, "RJCT AM05", "RJCT AM05", PAID] * 2
    uetr = generate_uetr()
    assert bank.send_each(write_return(uetr, "R0", "10.01", "10.00")) == ["RJCT AM12"]
    parts = [write_return(uetr, f"R{number}", "3.00", "10.00") for number in range(1, 5)]
    assert sorted(post_message(bank.urls[0], write_message(*parts))) == [PAID] * 3 + ["RJCT AM05"]
    assert bank.send_each(write_return(uetr, "R5", "1.00", "10.00")) == [PAID]
    assert bank.list_new_amounts() == [100, 300, 300, 300, 100]


def test_a_payment_has_one_resend_for_each_identifier_that_it_lacks(bank: Bank) -> None:
    later = [write_transfer(generate_uetr(), "ABSORB") for _ in range(3)]
    assert bank.send_each(write_transfer(None, "ABSORB"), *later, *later) == [PAID] * 7
    assert bank.list_new_amounts() == [100] * 3
    forms = [write_transfer(*ids, "SHARED") for ids in [(None, None), (None, "T3"), (generate_uetr(), None)]]
    assert bank.send_each(*forms) == [PAID] * 3
    assert bank.list_new_amounts() == [100] * 3


def test_no_transaction_is_a_resend_of_another_in_its_message(bank: Bank) -> None:
    transfers = [write_transfer(uetr, "SIBLING") for uetr in (None, generate_uetr(), generate_uetr())]
    assert post_message(bank.urls[0], write_message(*transfers)) == [PAID] * 3
    assert bank.list_new_amounts() == [100] * 3
    statuses = post_message(bank.urls[0], write_message(write_transfer(None, "77"), write_transfer(None, "077")))
    assert statuses.count(PAID) == len(bank.list_new_amounts()) < 2


@pytest.mark.parametrize("original_ids", ["", wrap_text("OrgnlTxId", "ORIGINAL")], ids=["uetr", "both"])
@pytest.mark.parametrize("step", [1, -1])
def test_a_return_may_gain_or_lose_its_uetr(bank: Bank, original_ids: str, step: int) -> None:
    name = generate_uetr()[:8]
    ids = original_ids.replace("ORIGINAL", name)
    forms = [write_return(uetr, f"R{name}", "1.00", "1.00", ids) for uetr in (generate_uetr(), None)]
    assert bank.send_each(*forms[::step] * 2) == [PAID] * 4
    if ids:
        assert bank.send_each(write_return(None, f"S{name}", "1.00", "1.00", ids)) == ["RJCT AM05"]
    assert bank.list_new_amounts() == [100]


def test_the_returns_of_payments_that_share_a_transaction_id_are_all_paid(bank: Bank) -> None:
    counter = wrap_text("OrgnlTxId", "1")
    returns = [write_return(None, f"C{amount}", amount, amount, counter) for amount in ("7", "9")]
    returns += [write_return(None, f"C{name}", "7", "7", wrap_text("OrgnlEndToEndId", name) + counter) for name in "AB"]
    returns += [write_return(generate_uetr(), f"D{index}", "8", "8", counter) for index in range(20)]
    assert post_message(bank.urls[0], write_message(*returns)) == [PAID] * 24
    assert len(bank.list_new_amounts()) == 24


def test_a_rejected_return_is_paid_under_another_date(network: Network) -> None:
    bank = Bank(network, [network.add_gateway(0, dated_ids_from=get_date(-1)).url])
    returned = write_return(generate_uetr(), "R1", "1.00")
    assert bank.send_each(returned.replace(get_date(), get_date(-1)), path="/cancellations") == ["RJCT DS02"]
    assert bank.send_each(returned) == [PAID]


def test_forms_that_meet_in_a_halt_are_paid_once(bank: Bank) -> None:
    uetrs = [generate_uetr() for _ in range(10)]
    first = [write_transfer(uetr, f"00{index + 100}") for index, uetr in enumerate(uetrs)]
    second = [write_transfer(None, f"{index + 100}") for index in range(5)]
    second += [write_transfer(uetr, f"00{index + 105}", date=get_date(-1)) for index, uetr in enumerate(uetrs[5:])]
    warm_up = [write_transfer(generate_uetr(), date=get_date(day_count), amount="2.00") for day_count in (0, -1, -1, 0)]
    assert bank.send_each(*warm_up) == [PAID] * 4
    messages = [write_message(*first), write_message(*second)]
    for validator in bank.network.validators[:2]:
        validator.send_signal(signal.SIGSTOP)
    try:
        with ThreadPoolExecutor() as executor:
            statuses = list(executor.map(post_message, bank.urls, messages, ["/payments?timeout_ms=1000"] * 2))
    finally:
        for validator in bank.network.validators[:2]:
            validator.send_signal(signal.SIGCONT)
    assert statuses == [["PDNG NARR"] * 10] * 2
    assert [post_message(url, message) for url, message in zip(bank.urls, messages, strict=True)] == [[PAID] * 10] * 2
    assert bank.list_new_amounts().count(100) == 10


def test_a_form_whose_predecessor_was_never_submitted_is_rejected_with_it(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    """Without quota the first gateway wins its claim and cannot pay, and it is killed before it cancels."""
    with start_network(tmp_path_factory.mktemp("devnet"), "--permanent-id-quota", "0") as network:
        network.apply_change("--permanent-id-quota", "0=1")
        first, second = network.add_gateway(0), network.add_gateway(0, payment_timeout_ms="3000")
        messages = [write_message(write_transfer(uetr, "TX-1")) for uetr in (generate_uetr(), None)]

        def is_over_quota() -> bool:
            return b"quota" in send_request(f"{first.url}/payments?timeout_ms=3000", messages[0])[1]

        wait_until(is_over_quota, "the first form has won its claim")
        first.kill_process()
        network.apply_change("--permanent-id-quota", "0=100")
        assert post_message(second.url, messages[1], "/payments?timeout_ms=60000") == ["RJCT AB03"]
        assert [post_message(second.url, message) for message in messages] == [["RJCT DS02"]] * 2
        assert network.read_statement(0) == []


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="KB507: a gateway cannot look up another member's payment")
def test_a_first_return_that_states_no_original_amount_does_not_exceed_it(bank: Bank) -> None:
    assert_result(bank.send_each(write_return(generate_uetr(), "R1", "500.00"))[0][:4], "RJCT", PAID)


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="KB507: it equals a second partial return of that amount")
def test_a_partial_return_with_a_regenerated_id_is_paid_once(bank: Bank) -> None:
    uetr = generate_uetr()
    bank.send_each(*(write_return(uetr, return_id, "1.00", "2.00") for return_id in ("R1", "R2")))
    assert_result(bank.list_new_amounts(), [100], [100, 100])


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="KB506, KB508: a claim expires with its dated id")
def test_a_form_that_follows_days_later_is_paid_once(tmp_path_factory: pytest.TempPathFactory) -> None:
    with start_network(tmp_path_factory.mktemp("devnet"), "--deduplication-window-ms", str(WINDOW_S * 1000)) as network:
        bank = Bank(network, [network.gateways[0].url])
        bank.send_each(write_transfer(generate_uetr(), "TX-1"))
        time.sleep(WINDOW_S)
        bank.send_each(write_transfer(None, "TX-1"))
        assert_result(bank.list_new_amounts(), [100], [100, 100])


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="KB506, KB508: the two forms share no claim")
def test_a_form_with_another_date_and_other_identifiers_is_paid_once(bank: Bank) -> None:
    bank.send_each(write_transfer(generate_uetr(), "BOTH", date=get_date(-1)), write_transfer(None, "BOTH"))
    assert_result(bank.list_new_amounts(), [100], [100, 100])


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="KB506: a gateway without dated_ids_from claims no UETR")
def test_a_uetr_that_is_redated_without_a_valid_claim_is_paid_once(network: Network) -> None:
    bank = Bank(network, [network.gateways[0].url, network.add_gateway(0, dated_ids_from=get_date()).url])
    uetr = generate_uetr()
    bank.send_each(write_transfer(uetr, date=get_date(-1)), write_transfer(uetr))
    assert_result(bank.list_new_amounts(), [100], [100, 100])


def test_the_fourth_of_similar_payments_may_lose_its_uetr(bank: Bank) -> None:
    transfers = [write_transfer(generate_uetr(), "FOURTH", name=name) for name in "ABCDE"]
    assert bank.send_each(*transfers, write_transfer(None, "FOURTH", name="E")) == [PAID] * 6
    assert len(bank.list_new_amounts()) == 5


def test_partial_returns_that_meet_at_two_gateways_are_both_paid(bank: Bank) -> None:
    ids = [wrap_text("OrgnlTxId", f"MEET{number}") for number in range(1000)]
    messages = [
        write_message(*(write_return(None, f"M{step}-{text[15:-12]}", "1", "2", text) for text in ids[::step]))
        for step in (1, -1)
    ]
    with ThreadPoolExecutor() as executor:
        assert list(executor.map(post_message, bank.urls, messages)) == [[PAID] * 1000] * 2


@pytest.mark.parametrize("has_transaction_id", [True, False])
def test_the_uetr_of_a_recognized_resend_pays_no_other_content(
    shared_network: Network, has_transaction_id: bool
) -> None:
    bank, uetr = Bank(shared_network, [shared_network.gateways[0].url]), generate_uetr()
    forms = [write_transfer(None, uetr[:8]), write_transfer(uetr, uetr[:8])]
    forms += [write_transfer(uetr, uetr[:8] if has_transaction_id else None, amount="2.00"), forms[1]]
    assert bank.send_each(*forms, write_transfer(uetr)) == [PAID, PAID, "RJCT AM05", PAID, PAID]


@pytest.mark.parametrize("batch_size", [200, 50, 1])
def test_many_partial_returns_of_one_payment_are_paid_within_the_timeout(bank: Bank, batch_size: int) -> None:
    uetr = generate_uetr()
    ids = wrap_text("OrgnlTxId", uetr[:8])
    returns = [write_return(uetr, f"{uetr[:8]}-{number}", "1.00", "200.00", ids) for number in range(201)]
    messages = [write_message(*returns[index : index + batch_size]) for index in range(0, 200, batch_size)]
    with ThreadPoolExecutor(len(messages)) as executor:
        statuses = list(executor.map(post_message, itertools.cycle(bank.urls), messages))
    assert statuses == [[PAID] * batch_size] * len(messages)
    assert bank.send_each(returns[200], returns[199]) == ["RJCT AM05", PAID]
    assert bank.list_new_amounts() == [100] * 200


def test_partial_returns_of_one_payment_take_few_slots(network: Network) -> None:
    """Eight slots are 2 s. A loaded machine adds only empty ones between the rounds, so those do not count."""
    url, uetr = network.gateways[0].url, generate_uetr()
    returns = [write_return(uetr, f"R{number}", "1.00", "20.00") for number in range(20)]
    assert post_message(url, write_message(*returns)) == [PAID] * 20
    assert 2 <= network.count_used_slots() <= 8


def test_a_return_counts_one_that_was_recognized_as_a_resend(bank: Bank) -> None:
    uetr = generate_uetr()
    forms = [write_return(original, uetr[:8], "1.00", "1.00") for original in (None, uetr)]
    assert bank.send_each(*forms, write_return(uetr, "SECOND", "1.00", "1.00")) == [PAID, PAID, "RJCT AM05"]
    assert bank.list_new_amounts() == [100]


def test_a_payment_may_lose_its_uetr_after_many_rejected_attempts(bank: Bank) -> None:
    attempts = [write_transfer(generate_uetr(), "ATTEMPTS") for _ in range(12)]
    assert post_message(bank.urls[0], write_message(*attempts[1:]), "/cancellations") == ["RJCT DS02"] * 11
    assert bank.send_each(attempts[0], write_transfer(None, "ATTEMPTS")) == [PAID] * 2
    assert bank.list_new_amounts() == [100]


@pytest.mark.parametrize("step", [1, -1])
def test_a_batch_with_both_forms_of_a_recognized_resend_pays_nothing(bank: Bank, step: int) -> None:
    forms = [write_transfer(uetr, f"REPLAY{step}") for uetr in (generate_uetr(), None)][::step]
    assert bank.send_each(*forms) == [PAID] * 2
    assert post_message(bank.urls[0], write_message(*forms)) == [PAID] * 2
    assert bank.list_new_amounts() == [100]


def test_partial_returns_with_different_identifiers_are_paid_together(bank: Bank) -> None:
    ids = wrap_text("OrgnlTxId", "MIXED")
    returns = [write_return(generate_uetr(), "MIXED1", "3", "10", ids), write_return(None, "MIXED2", "2", "10", ids)]
    assert post_message(bank.urls[0], write_message(*returns)) == [PAID] * 2
    assert sorted(bank.list_new_amounts()) == [200, 300]


def test_a_status_request_does_not_reject_a_cancelled_form_of_a_paid_payment(network: Network) -> None:
    bank = Bank(network, [network.add_gateway(0, dated_ids_from=get_date(-1)).url])
    uetr = generate_uetr()
    forms = [write_transfer(uetr, date=get_date(-1)), write_transfer(uetr, name="Other"), write_transfer(uetr)]
    assert bank.send_each(*forms) == [PAID, "RJCT AM05", PAID]
    request = wrap_text("OrgnlUETR", uetr) + wrap_text("OrgnlTxRef/IntrBkSttlmDt", get_date())
    assert post_message(bank.urls[0], build_pacs028(request)) == ["PDNG NARR"]

    # This date has permanent ids.
    uetr = generate_uetr()
    forms = [write_transfer(form_uetr, "TX-1", date=get_date(-2)) for form_uetr in (None, uetr)]
    assert bank.send_each(*forms) == [PAID] * 2
    assert "cancelled" in run_delmora("transfer", "cancel", *network.options, "--ledger-ids", "--id", uetr)
    request = wrap_text("OrgnlUETR", uetr) + wrap_text("OrgnlTxRef/IntrBkSttlmDt", get_date(-2))
    assert post_message(bank.urls[0], build_pacs028(request)) == ["PDNG NARR"]


def test_an_alias_does_not_hide_a_later_payment_under_its_id(bank: Bank) -> None:
    names = [f"STALE{number}" for number in range(50)]
    for has_uetr in (True, False):
        transfers = [write_transfer(generate_uetr() if has_uetr else None, name) for name in names]
        assert post_message(bank.urls[0], write_message(*transfers)) == [PAID] * 50
    messages = [
        write_message(*(write_transfer(generate_uetr() if has_uetr else None, name, amount="2") for name in names))
        for has_uetr in (False, True)
    ]
    with ThreadPoolExecutor() as executor:
        list(executor.map(post_message, bank.urls[:1] * 2, messages))
    assert sorted(bank.list_new_amounts()) == [100] * 50 + [200] * 50


@pytest.mark.parametrize("changes", [{"amount": "7.00"}, {"name": "Other"}], ids=["amount", "name"])
def test_other_content_under_the_first_forms_id_is_no_sibling(bank: Bank, changes: dict[str, Any]) -> None:
    name = generate_uetr()[:8]
    assert bank.send_each(write_transfer(None, name)) == [PAID]
    message = write_message(write_transfer(generate_uetr(), name), write_transfer(None, name, **changes))
    assert post_message(bank.urls[0], message) == [PAID, "RJCT AM05"]
    assert bank.list_new_amounts() == [100]


def test_a_dated_payment_before_its_range_is_not_submitted(network: Network) -> None:
    url = network.add_gateway(0, dated_ids_from=get_date(-1)).url
    report = send_request(f"{url}/payments", write_message(write_transfer(generate_uetr(), "T", date=get_date(3))))[1]
    assert b">PDNG<" in report and b"not valid yet" in report


@pytest.mark.parametrize("amount", ["50", "80"])
def test_a_reused_return_id_does_not_count_for_the_other_payment(bank: Bank, amount: str) -> None:
    first, second = (wrap_text("OrgnlTxId", f"{name}{amount}") for name in ("FIRST", "SECOND"))
    returns = [write_return(None, f"REUSED{amount}", "80", "80", first)]
    returns += [write_return(None, f"{name}{amount}", amount, amount, second) for name in ("REUSED", "NEW", "THIRD")]
    assert bank.send_each(*returns) == [PAID, "RJCT AM05", PAID, "RJCT AM05"]


def test_a_return_has_one_resend_for_the_uetr_that_it_lacks(bank: Bank) -> None:
    ids = wrap_text("OrgnlTxId", "BOUND")
    assert bank.send_each(write_return(None, None, "9", "9", ids)) == [PAID]
    returns = [write_return(generate_uetr(), None, "9", "9", ids) for _ in range(5)]
    assert post_message(bank.urls[0], write_message(*returns)) == [PAID] * 5
    assert bank.list_new_amounts() == [900] * 5


def test_an_invalid_resend_of_a_paid_return_is_never_rejected(bank: Bank) -> None:
    uetr, ids = generate_uetr(), wrap_text("OrgnlTxId", "INVALID")
    first, resend = (write_return(original, "INVALID1", "6", "10", ids) for original in (None, uetr))
    invalid = resend.replace("<InstgAgt>", "<ChrgBr>slev</ChrgBr><InstgAgt>")
    second = write_return(uetr, "INVALID2", "6", "10", ids)
    assert bank.send_each(first, invalid, second) == [PAID, "PDNG NARR", "RJCT AM05"]
    group = wrap_text("OrgnlGrpInf", wrap_text("OrgnlMsgId", "1") + wrap_text("OrgnlMsgNmId", "pacs.004.001.10"))
    request = group + wrap_text("OrgnlTxId", "INVALID1") + wrap_text("OrgnlUETR", uetr)
    request += wrap_text("OrgnlTxRef/IntrBkSttlmDt", get_date())
    assert post_message(bank.urls[0], build_pacs028(request)) == ["PDNG NARR"]
    assert post_message(bank.urls[0], write_message(resend)) == [PAID]
    assert bank.list_new_amounts() == [600]


def test_an_invalid_resend_of_a_corrected_payment_is_not_rejected(bank: Bank) -> None:
    forms = [write_transfer(uetr, "AFTER") for uetr in (generate_uetr(), generate_uetr(), None)]
    assert bank.send_each(forms[0], path="/cancellations") == ["RJCT DS02"]
    assert bank.send_each(forms[1], forms[2].replace("SLEV", "slev"), forms[2]) == [PAID, "PDNG NARR", PAID]
    assert bank.list_new_amounts() == [100]


def test_a_batch_with_both_forms_of_a_recognized_return_keeps_their_statuses(bank: Bank) -> None:
    forms = [write_return(uetr, "BOTH", "9", "9", wrap_text("OrgnlTxId", "BOTH")) for uetr in (None, generate_uetr())]
    assert bank.send_each(*forms) == post_message(bank.urls[0], write_message(*forms)) == [PAID] * 2
    assert bank.list_new_amounts() == [900]


def test_the_largest_message_of_partial_returns_is_paid(network: Network) -> None:
    url, uetr = network.add_gateway(0, payment_timeout_ms="80000").url, generate_uetr()
    ids = wrap_text("OrgnlTxId", "T")
    returns = [write_return(uetr, f"R{number}", "1", "10000", ids) for number in range(10_000)]
    assert fetch_body(f"{url}/payments", write_message(*returns)).count(b"<TxSts>ACSC") == 10_000


def test_resends_of_partial_returns_take_no_quota(tmp_path_factory: pytest.TempPathFactory) -> None:
    with start_network(tmp_path_factory.mktemp("devnet"), "--permanent-id-quota", "200") as network:
        url, uetr = network.gateways[0].url, generate_uetr()
        returns = [write_return(uetr, f"R{number}", "1", "50") for number in range(50)]
        for seed in range(6):
            random.Random(seed).shuffle(returns)
            assert post_message(url, write_message(*returns)) == [PAID] * 50
        assert post_message(url, write_message(write_transfer(generate_uetr()))) == [PAID]


def test_two_spellings_that_each_win_one_claim_are_paid_once(tmp_path_factory: pytest.TempPathFactory) -> None:
    """Without quota the first form wins only its dated claim. It is paused until the second has the permanent one."""
    with start_network(tmp_path_factory.mktemp("devnet"), "--permanent-id-quota", "0") as network:
        network.apply_change("--permanent-id-quota", "0=1")
        settings = {"dated_ids_from": get_date(-1), "payment_timeout_ms": "80000"}
        first, second = (network.add_gateway(0, **settings) for _ in range(2))
        uetr = generate_uetr()
        messages = [write_message(write_return(uetr, return_id, "1.00")) for return_id in ("TX  1", "TX 1")]

        def has_status_text(url: str, message: bytes, text: bytes) -> bool:
            return text in send_request(f"{url}/payments?timeout_ms=3000", message)[1]

        wait_until(lambda: has_status_text(first.url, messages[0], b"claims its id"), "the first form has no quota")
        first.send_signal(signal.SIGSTOP)
        network.apply_change("--permanent-id-quota", "0=100")
        wait_until(lambda: has_status_text(second.url, messages[1], b"waits for"), "the second form waits")
        first.send_signal(signal.SIGCONT)
        statuses = [post_message(gateway.url, message) for gateway in (first, second) for message in messages]
        assert statuses == [[PAID]] * 4
        assert len(network.read_statement(0)) == 1
