"""ACSC and RJCT are true of the payment that a message is about."""

import hashlib
import json
import unicodedata
import uuid
from pathlib import Path

import pytest

from iso_messages import build_pacs028, generate_uetr, post_message
from known_bugs import KnownBugError, assert_result
from network import Network, run_delmora, send_request
from plain_messages import get_date, wrap_text, write_agent, write_amount, write_message, write_return, write_transfer

PENDING = "PDNG NARR"


def test_a_resend_in_an_invalid_spelling_is_never_rejected(shared_network: Network) -> None:
    url, uetr = shared_network.gateways[0].url, generate_uetr()
    transfer, returned = write_transfer(uetr), write_return(uetr, None, "1.00")
    for transaction, expected in [
        (transfer, "ACSC"),
        (returned, "ACSC"),
        (transfer.replace(uetr, uetr.upper()), "ACSC"),
        (unicodedata.normalize("NFD", transfer), "ACSC"),
        (returned.replace("<TxInf>", "<TxInf><RtrId/>"), "ACSC"),
        (transfer.replace("ChrgBr>", "ChargeBearer>"), PENDING),
        (transfer.replace("1.00", "1,00"), PENDING),
        (transfer.replace("1.00", "2.00").replace("SLEV", "slev"), "RJCT AM05"),
    ]:
        assert post_message(url, write_message(transaction)) == [expected], transaction


def test_a_resend_may_add_or_omit_the_date_of_its_day(shared_network: Network) -> None:
    url = shared_network.gateways[0].url
    for reference, dates in [("UNDATED", [None, get_date()]), ("DATED", [get_date(), None])]:
        transfer = write_transfer(transaction_id=reference, date=None)
        assert [post_message(url, write_message(transfer, date=date)) for date in dates] == [["ACSC"]] * 2
    assert post_message(url, write_message(transfer.replace("DATED", "UNDATED"), date=get_date(-30))) == [PENDING]


def test_what_cannot_be_compared_is_pending(shared_network: Network, tmp_path: Path) -> None:
    url, uetr, time = shared_network.gateways[0].url, generate_uetr(), wrap_text("AccptncDtTm", "2026-01-05T10:00:00Z")
    assert post_message(url, write_message(write_transfer(uetr, times=time))) == ["ACSC"]
    later = write_message(write_transfer(uetr, times=wrap_text("AddtlDtTm", time)), definition="pacs.008.001.13")
    assert post_message(url, later) == [PENDING]
    (tmp_path / "rows.csv").write_text("id,creditor_member,amount,currency\nCOMMAND,1,1.00,EUR\n")
    run_delmora("transfer", "submit", tmp_path / "rows.csv", "--date", get_date(), *shared_network.options)
    transfers = [write_transfer(transaction_id="COMMAND", amount=amount) for amount in ("1.00", "2.00")]
    assert [post_message(url, write_message(transfer)) for transfer in transfers] == [[PENDING], ["RJCT AM05"]]


def test_a_misspelt_date_leaves_a_dated_id_in_doubt(network: Network) -> None:
    url, transfer = network.add_gateway(0, dated_ids_from=get_date(-1)).url, write_transfer(generate_uetr())
    assert post_message(url, write_message(transfer, date=get_date(-1))) == ["ACSC"]
    misspelt = write_message(transfer.replace("IntrBkSttlmDt>", "IntrBkSttlmDate>"), date=get_date(-1))
    assert send_request(f"{url}/payments", misspelt)[0] == 400


def test_a_status_request_compares_each_value_that_it_states(shared_network: Network) -> None:
    url, uetr = shared_network.gateways[0].url, generate_uetr()
    time, identifier = wrap_text("AccptncDtTm", "2026-01-05T10:00:00Z"), wrap_text("OrgnlUETR", uetr)
    for transaction in (write_transfer(uetr, times=time), write_return(uetr, "R1", "1.00")):
        assert post_message(url, write_message(transaction)) == ["ACSC"]

    def write_group(name: str) -> str:
        return wrap_text("OrgnlGrpInf", wrap_text("OrgnlMsgId", "OTHER") + wrap_text("OrgnlMsgNmId", name))

    def write_request(*references: str, start: str = "", end: str = "") -> str:
        return start + identifier + end + wrap_text("OrgnlTxRef", "".join(references))

    amount, group = write_amount("IntrBkSttlmAmt", "1"), write_group("pacs.008.001.08")
    returned = write_group("pacs.004.001.10") + wrap_text("OrgnlTxId", "R1")
    equal = [
        write_request(end=time.replace("10:00:00Z", "11:00:00.0+01:00") + write_agent("InstdAgt", 1)),
        write_request(amount, wrap_text("PmtMtd", "TRF"), wrap_text("Cdtr/Pty/Nm", "Müller"), start=group),
        write_request(amount, write_agent("CdtrAgt", 1), start=returned),
    ]
    different = [
        write_request(write_amount("IntrBkSttlmAmt", "9000.005")),
        write_request(amount.replace("EUR", "ERU")),
        write_request(start=wrap_text("OrgnlTxId", "TX-2")),
        write_request(start=group),
        write_request(end=time.replace("01-05", "02-05")),
        write_request(end=write_agent("InstdAgt", 2)),
        write_request(wrap_text("DbtrAcct/Id/Othr/Id", "OTHER")),
        write_request(wrap_text("Cdtr/Pty/Nm", "Other")),
        write_request(amount, write_agent("CdtrAgt", 2), start=returned),
    ]
    assert post_message(url, build_pacs028(*equal, *different)) == ["ACSC"] * len(equal) + [PENDING] * len(different)
    groups = write_group("pacs.008.001.08") + write_group("pacs.004.001.10")
    ambiguous = build_pacs028(write_request(amount)).replace(b"</GrpHdr>", f"</GrpHdr>{groups}".encode())
    assert post_message(url, ambiguous) == [PENDING]


def test_a_status_request_does_not_reject_a_payment_for_an_expired_id(network: Network) -> None:
    url, uetr = network.add_gateway(0, dated_ids_from=get_date(-5)).url, generate_uetr()
    transfers = [write_transfer(uetr), write_transfer(generate_uetr(), date=get_date(-5))]
    assert post_message(url, write_message(*transfers)) == ["ACSC", "RJCT DT01"]
    request = wrap_text("OrgnlUETR", uetr) + wrap_text("OrgnlTxRef/IntrBkSttlmDt", get_date(-5))
    assert post_message(url, build_pacs028(request)) == [PENDING]


def test_a_digest_that_reads_as_a_uuid_v7_is_paid(shared_network: Network, tmp_path: Path) -> None:
    digests = [hashlib.sha256(str(index).encode()).hexdigest()[:32] for index in range(400)]
    digests = [digest for digest in digests if uuid.UUID(digest).version == 7]
    message = write_message(*(write_transfer(transaction_id=digest) for digest in digests))
    assert post_message(shared_network.gateways[0].url, message) == ["ACSC"] * len(digests) != []
    # Release 0.5.0 can pay this one, so it keeps its id.
    present = "019bc5d0a00070008000000000000001"
    (tmp_path / "message.xml").write_bytes(write_message(write_transfer(transaction_id=present)))
    assert json.loads(run_delmora("gateway", "check", tmp_path / "message.xml"))["id"] == str(uuid.UUID(present))


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="KB637: release 0.5.0 rejects it for good, so it keeps its expired id"
)
def test_a_reference_that_reads_as_an_old_uuid_v7_is_paid(shared_network: Network) -> None:
    message = write_message(write_transfer(transaction_id="00000000123470008000000000000042"))
    assert_result(post_message(shared_network.gateways[0].url, message), ["ACSC"], ["RJCT DT01"])
