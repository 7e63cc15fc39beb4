"""A form keeps a true status after rejections, crashes and the expiry of its claims."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from iso_messages import build_pacs028, generate_uetr, post_message
from known_bugs import KnownBugError, assert_result
from network import Network, Server, run_delmora, send_request, start_network, wait_until
from plain_messages import get_date, wrap_text, write_message, write_return, write_transfer

PAID = "ACSC"
ORIGINAL_GROUP = wrap_text("OrgnlGrpInf", wrap_text("OrgnlMsgId", "1") + wrap_text("OrgnlMsgNmId", "pacs.008.001.08"))


def send_each(gateway: Server, *transactions: str, path: str = "/payments") -> list[str]:
    return [post_message(gateway.url, write_message(transaction), path)[0] for transaction in transactions]


def kill_without_quota(network: Network, gateway: Server, transaction: str) -> None:
    """Kills `gateway` once it lacks the quota for the next step of `transaction`, and then raises the quota."""
    url, message = f"{gateway.url}/payments?timeout_ms=3000", write_message(transaction)
    wait_until(lambda: b"quota" in send_request(url, message)[1], "the transaction is over the quota")
    gateway.kill_process()
    network.apply_change("--permanent-id-quota", "0=100")


def test_a_corrected_payment_is_not_paid_again_in_another_version(network: Network) -> None:
    """KB1065. Version 13 nests AccptncDtTm."""
    gateway, time_element = network.gateways[0], wrap_text("AccptncDtTm", "2026-01-05T10:00:00Z")
    rejected, paid = (write_transfer(generate_uetr(), "T", times=time_element) for _ in range(2))
    assert send_each(gateway, rejected, path="/cancellations") + send_each(gateway, paid) == ["RJCT DS02", PAID]
    resend = write_transfer(None, "T", times=wrap_text("AddtlDtTm", time_element))
    assert post_message(gateway.url, write_message(resend, definition="pacs.008.001.13")) == ["PDNG NARR"]
    assert len(network.read_statement(0)) == 1


@pytest.mark.parametrize("path", ["/payments", "/cancellations"])
def test_a_resend_is_not_rejected_after_another_payment_has_used_its_reference(shared_network: Network, path: str) -> None:
    """KB1064."""
    gateway, reference = shared_network.gateways[0], generate_uetr()[:8]
    send_each(gateway, write_transfer(None, reference, date=get_date(-1), amount="7.00"), path=path)
    forms = [write_transfer(uetr, reference) for uetr in (generate_uetr(), None)]
    assert send_each(gateway, *forms, *forms) == [PAID, "PDNG NARR"] * 2


def test_a_recognized_resend_keeps_its_status_after_its_claims_have_expired(tmp_path: Path) -> None:
    """KB1067."""
    window_s = 40
    with start_network(tmp_path / "devnet", "--deduplication-window-ms", str(window_s * 1000)) as network:
        gateway, uetr = network.gateways[0], generate_uetr()
        forms = [write_transfer(form_uetr, "TX-1") for form_uetr in (uetr, None)]
        # Together they share a claim also on a slow machine, and either can be the paid one.
        with ThreadPoolExecutor() as executor:
            assert list(executor.map(lambda form: send_each(gateway, form), forms)) == [[PAID]] * 2
        resend = forms[network.read_statement(0)[0]["id"] == uetr]
        time.sleep(window_s)
        assert send_each(gateway, resend) == send_each(gateway, resend, path="/cancellations") == [PAID]
        assert len(network.read_statement(0)) == 1


def test_a_form_that_was_over_the_cap_stays_rejected_after_its_cancellation(tmp_path: Path) -> None:
    """KB1068. Only the first gateway claims a UETR, so the second does not take the form's claim for its own."""
    with start_network(tmp_path / "devnet", "--net-debit-cap", "EUR=0.50") as network:
        first, second = network.add_gateway(0, dated_ids_from=get_date(3)), network.gateways[0]
        capped, corrected = (write_transfer(uetr, "T") for uetr in (generate_uetr(), None))
        assert send_each(first, capped) == ["RJCT AM04"]
        run_delmora("settlement", "set-cap", *network.options, "--member", 0, "EUR=100")
        assert send_each(second, corrected) == [PAID]
        statuses = send_each(first, capped, path="/cancellations") + send_each(second, capped)
        assert [status[:4] for status in statuses] == ["RJCT"] * 2


def test_a_status_request_does_not_reject_a_resend_whose_gateway_has_crashed(tmp_path: Path) -> None:
    """KB1069. The quota covers the date's marker, the paid return and the resend's claim, but not its alias."""
    with start_network(tmp_path / "devnet", "--permanent-id-quota", "0") as network:
        network.apply_change("--permanent-id-quota", "0=3")
        first, second = network.add_gateway(0), network.add_gateway(0, payment_timeout_ms="3000")
        uetr, ids = generate_uetr(), wrap_text("OrgnlTxId", "T")
        paid, resend = (write_return(original, "R1", "6", "10", ids) for original in (None, uetr))
        assert send_each(first, paid) == [PAID]
        kill_without_quota(network, first, resend)
        other = write_return(uetr, "R2", "6", "10")
        assert send_each(second, other, path="/payments?timeout_ms=60000") == ["RJCT AB03"]
        group = wrap_text("OrgnlGrpInf", wrap_text("OrgnlMsgId", "1") + wrap_text("OrgnlMsgNmId", "pacs.004.001.10"))
        request = build_pacs028(group + wrap_text("OrgnlTxId", "R1") + wrap_text("OrgnlUETR", uetr))
        assert post_message(second.url, request) == ["PDNG NARR"]
        assert send_each(second, resend, path="/payments?timeout_ms=60000") == [PAID]


def test_a_form_past_its_own_timeout_leaves_its_predecessor_a_whole_timeout(tmp_path: Path) -> None:
    """KB942. No validator answers until the second form's timeout has passed, so it sees its predecessor only then."""
    timeout_s = 5
    with start_network(tmp_path / "devnet", "--permanent-id-quota", "0") as network:
        network.apply_change("--permanent-id-quota", "0=1")
        first, second = network.add_gateway(0), network.add_gateway(0, payment_timeout_ms=str(timeout_s * 1000))
        kill_without_quota(network, first, write_transfer(generate_uetr(), "TX-1"))
        # The second gateway then knows the date's kind of ids.
        send_each(second, write_transfer(generate_uetr()))
        with ThreadPoolExecutor() as executor:
            for validator in network.validators:
                validator.send_signal(signal.SIGSTOP)
            path = "/payments?timeout_ms=80000"
            statuses = executor.submit(send_each, second, write_transfer(None, "TX-1"), path=path)
            time.sleep(timeout_s + 1)
            resumed_at = time.monotonic()
            for validator in network.validators:
                validator.send_signal(signal.SIGCONT)
            assert statuses.result() == ["RJCT AB03"]
        assert time.monotonic() - resumed_at >= timeout_s


def test_a_frozen_validator_does_not_stop_the_lookup_of_aliases(network: Network) -> None:
    gateway, uetr = network.gateways[0], generate_uetr()
    assert send_each(gateway, write_transfer(None, "T"), write_transfer(uetr, "T")) == [PAID] * 2
    network.validators[1].send_signal(signal.SIGSTOP)
    transactions = [write_transfer(uetr, "T", amount="2.00"), write_transfer(generate_uetr(), "U")]
    assert send_each(gateway, *transactions) == ["RJCT AM05", PAID]


@pytest.mark.parametrize(
    "violation",
    [(">1.00<", ">1,00<"), ("<Othr><Id>A</Id></Othr>", "<Othr>A</Othr>"), ("Dt>2", "Dt>x2"), ("CdtrAcct>", "Account>")],
)
def test_a_resend_with_misread_terms_is_not_rejected(shared_network: Network, violation: tuple[str, str]) -> None:
    """KB1071."""
    gateway, uetr = shared_network.gateways[0], generate_uetr()
    account = wrap_text("CdtrAcct/Id/Othr/Id", "A")
    paid, resend = (
        write_transfer(form_uetr, uetr[:8]).replace("</Cdtr>", f"</Cdtr>{account}") for form_uetr in (None, uetr)
    )
    assert send_each(gateway, paid, resend.replace(*violation), resend) == [PAID, "PDNG NARR", PAID]


def test_a_resend_in_another_version_stays_open_after_its_claims_have_expired(tmp_path: Path) -> None:
    """KB1078."""
    window_s = 40
    with start_network(tmp_path / "devnet", "--deduplication-window-ms", str(window_s * 1000)) as network:
        url, time_element = network.gateways[0].url, wrap_text("AccptncDtTm", "2026-01-05T10:00:00Z")
        later_form = write_transfer(None, "T", times=wrap_text("AddtlDtTm", time_element))
        messages = [
            write_message(write_transfer(generate_uetr(), "T", times=time_element)),
            write_message(later_form, definition="pacs.008.001.13"),
        ]
        with ThreadPoolExecutor() as executor:
            statuses = [status for [status] in executor.map(post_message, [url] * 2, messages)]
        time.sleep(window_s)
        assert post_message(url, messages[statuses.index("PDNG NARR")]) == ["PDNG NARR"]
        assert len(network.read_statement(0)) == 1


def test_a_status_request_is_open_if_its_reference_was_rejected_before_its_date(shared_network: Network) -> None:
    """KB1079."""
    gateway, reference = shared_network.gateways[0], generate_uetr()[:8]
    assert send_each(gateway, write_transfer(None, reference), path="/cancellations") == ["RJCT DS02"]
    for day_count, expected in [(-1, "RJCT DS02"), (2, "PDNG NARR")]:
        terms = wrap_text("OrgnlTxId", reference) + wrap_text("OrgnlTxRef/IntrBkSttlmDt", get_date(day_count))
        assert post_message(gateway.url, build_pacs028(ORIGINAL_GROUP + terms)) == [expected]


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="KB1079: a cancellation does not state its content")
def test_a_status_request_without_the_uetr_does_not_reject_a_paid_payment(shared_network: Network) -> None:
    gateway, uetr = shared_network.gateways[0], generate_uetr()
    send_each(gateway, write_transfer(None, uetr[:8], amount="7.00"), path="/cancellations")
    assert send_each(gateway, write_transfer(uetr, uetr[:8])) == [PAID]
    request = build_pacs028(ORIGINAL_GROUP + wrap_text("OrgnlTxId", uetr[:8]))
    assert_result(post_message(gateway.url, request), ["PDNG NARR"], ["RJCT DS02"])
