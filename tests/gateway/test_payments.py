"""What a bank sends, and what it and the creditor get."""

import csv
import datetime
import json
import re
import subprocess
import time
import uuid
from dataclasses import replace
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest

from iso_messages import (
    SAMPLE_DIRECTORY,
    Payment,
    build_agent,
    build_pacs008,
    build_pacs028,
    generate_uetr,
    list_statuses,
    list_values,
    parse_document,
    post_message,
)
from network import BINARY, ROOT, Network, fetch_body, read_feed, run_delmora, send_request, start_network, wait_until

JSON_TYPE = {"Content-Type": "application/json"}


def list_received(network: Network, reference: str | None, member: int = 1) -> list[dict[str, Any]]:
    return [item for item in read_feed(network.gateways[member].url) if item["reference"] == reference]


@pytest.mark.parametrize(
    ("path", "debtor", "creditor"),
    [
        (ROOT / "examples/gateway/pacs.008.xml", 0, 1),
        (SAMPLE_DIRECTORY / "detailed.pacs.008.xml", 0, 1),
        (SAMPLE_DIRECTORY / "pacs.004.xml", 1, 0),
    ],
    ids=lambda value: getattr(value, "name", ""),
)
def test_the_creditor_gets_every_value_once(shared_network: Network, path: Path, debtor: int, creditor: int) -> None:
    message, line = path.read_bytes(), json.loads(run_delmora("gateway", "check", path))
    for variant in (message, b"\xef\xbb\xbf" + message):
        assert post_message(shared_network.gateways[debtor].url, variant) == ["ACSC"]
    (received,) = list_received(shared_network, line["reference"], creditor)
    assert [received[name] for name in ("id", "amount_minor")] == [line["id"], line["amount_minor"]]
    assert list_values(received["document"]) == list_values(message)
    parse_document(received["document"])
    for member in (debtor, creditor):
        notification = parse_document(fetch_body(f"{shared_network.gateways[member].url}/notifications?after=0"))
        assert notification.ntfctn[0].ntry


def test_the_chain_has_no_names(shared_network: Network) -> None:
    payment = Payment()
    assert post_message(shared_network.gateways[0].url, build_pacs008(payment)) == ["ACSC"]
    (row,) = (row for row in shared_network.read_statement(0) if row["id"] == payment.uetr)
    assert (row["debtor_account"], row["creditor_account"], row["remittance"][:5]) == ("", "", "ISO1:")
    assert "Confidential" not in row["remittance"]
    assert list_received(shared_network, payment.uetr)[0]["debtor_name"] == "Zoë Confidential"


def test_a_resend_is_settled_only_with_the_same_values(shared_network: Network) -> None:
    url, payment = shared_network.gateways[0].url, Payment()
    assert post_message(url, build_pacs008(Payment(), payment)) == ["ACSC", "ACSC"]
    assert post_message(url, build_pacs008(payment)) == ["ACSC"]
    assert post_message(url, build_pacs008(replace(payment, date="2026-01-06+01:00"))) == ["ACSC"]
    for bic, status in [("BANKZZ01ABC", "ACSC"), ("BANKZZ02", "RJCT AM05")]:
        assert post_message(url, build_pacs008(payment, instd_agt=build_agent(bic))) == [status]
    recurring = Payment(uetr=None, end_to_end_id="RENT")
    assert post_message(url, build_pacs008(recurring)) == ["ACSC"]
    assert post_message(url, build_pacs008(replace(recurring, date="2026-02-05"))) == ["RJCT AM05"]
    for changed in ({"amount": "1.01"}, {"creditor_bic": "BANKZZ02"}, {"end_to_end_id": "E"}):
        assert post_message(url, build_pacs008(replace(payment, **changed))) == ["RJCT AM05"]
    (received,) = list_received(shared_network, payment.uetr)
    header = parse_document(received["document"]).grp_hdr
    assert (header.nb_of_txs, header.ctrl_sum) == ("1", Decimal(payment.amount))


@pytest.mark.parametrize(
    ("fields", "header", "code", "path"),
    [
        ({}, {"nb_of_txs": "2"}, "AM18", "GrpHdr/NbOfTxs"),
        ({}, {"ctrl_sum": Decimal("1.01")}, "AM10", "GrpHdr/CtrlSum"),
        ({"creditor_bic": "BANKZZ03"}, {}, "RC04", "CdtTrfTxInf[1]/CdtrAgt"),
        ({"debtor_bic": "BANKZZ02"}, {}, "RC03", "CdtTrfTxInf[1]/DbtrAgt"),
        ({"amount": "1.001"}, {}, "AM12", "CdtTrfTxInf[1]/IntrBkSttlmAmt"),
        ({"date": "2999-01-01"}, {}, "DT01", "CdtTrfTxInf[1]/IntrBkSttlmDt"),
        ({"end_to_end_id": "x" * 36}, {}, "FF01", "CdtTrfTxInf[1]/PmtId/EndToEndId"),
    ],
    ids=lambda value: value if isinstance(value, str) and len(value) == 4 else "",
)
def test_an_invalid_message_is_rejected_for_ever(
    shared_network: Network, fields: dict[str, str], header: dict[str, object], code: str, path: str
) -> None:
    url, payment = shared_network.gateways[0].url, Payment()
    report = parse_document(fetch_body(f"{url}/payments", build_pacs008(replace(payment, **fields), **header)))
    assert list_statuses(report) == [f"RJCT {code}"]
    assert report.tx_inf_and_sts[0].sts_rsn_inf[0].addtl_inf[0] == f"/Document/FIToFICstmrCdtTrf/{path}"
    assert post_message(url, build_pacs008(payment)) == ["RJCT DS02"]
    assert not list_received(shared_network, payment.uetr)


def test_an_invalid_message_reports_a_transaction_that_was_paid(shared_network: Network) -> None:
    url, paid = shared_network.gateways[0].url, Payment()
    assert post_message(url, build_pacs008(paid)) == ["ACSC"]
    assert post_message(url, build_pacs008(paid, Payment(), nb_of_txs="3")) == ["ACSC", "RJCT AM18"]
    assert post_message(url, build_pacs008(replace(paid, amount="1.001"))) == ["RJCT AM05"]


def test_a_batch_decides_each_transaction(shared_network: Network) -> None:
    repeated, by_reference = Payment(), Payment(uetr=None, end_to_end_id=f"E2E-{uuid.uuid4().hex[:8]}")
    payments = [Payment(), Payment(creditor_bic="NONEZZ00"), repeated, repeated, Payment(uetr=None), by_reference]
    report = parse_document(fetch_body(f"{shared_network.gateways[0].url}/payments", build_pacs008(*payments)))
    assert list_statuses(report) == ["ACSC", "RJCT RC04", "RJCT AM05", "RJCT AM05", "RJCT CH21", "ACSC"]
    assert report.orgnl_grp_inf_and_sts[0].grp_sts == "PART"
    assert [item.orgnl_uetr for item in report.tx_inf_and_sts] == [payment.uetr for payment in payments]
    assert "finalized" in run_delmora("transfer", "status", *shared_network.options, "--id", by_reference.end_to_end_id)


def test_a_status_request_changes_nothing(shared_network: Network) -> None:
    url, paid, cancelled, unsent = shared_network.gateways[0].url, Payment(), Payment(), Payment()
    assert post_message(url, build_pacs008(paid)) == ["ACSC"]
    assert post_message(url, build_pacs008(paid, cancelled), "/cancellations") == ["ACSC", "RJCT DS02"]
    transactions = [f"<OrgnlUETR>{payment.uetr}</OrgnlUETR>" for payment in (paid, cancelled, unsent)]
    other_amount = transactions[0] + '<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">2</IntrBkSttlmAmt></OrgnlTxRef>'
    expected = ["ACSC", "RJCT DS02", "PDNG NARR", "PDNG NARR", "PDNG NARR"]
    assert post_message(url, build_pacs028(*transactions, other_amount, "")) == expected
    assert send_request(f"{url}/payments", build_pacs028(transactions[0] + "<Unknown/>"))[0] == 400
    assert post_message(url, build_pacs008(unsent)) == ["ACSC"]


def test_a_status_request_does_not_confirm_a_rejected_use_of_a_paid_id(shared_network: Network) -> None:
    url, paid = shared_network.gateways[0].url, Payment(end_to_end_id="FIRST")
    assert post_message(url, build_pacs008(paid)) == ["ACSC"]
    assert post_message(url, build_pacs008(replace(paid, end_to_end_id="SECOND"))) == ["RJCT AM05"]
    names = ["FIRST", "NOTPROVIDED", "SECOND"]
    transactions = [f"<OrgnlEndToEndId>{name}</OrgnlEndToEndId><OrgnlUETR>{paid.uetr}</OrgnlUETR>" for name in names]
    assert post_message(url, build_pacs028(*transactions)) == ["ACSC", "ACSC", "PDNG NARR"]
    agent = "<CdtrAgt><FinInstnId><BICFI>BANKZZ0{}</BICFI></FinInstnId></CdtrAgt>"
    references = [agent.format(1), agent.format(2), "<IntrBkSttlmDt>2026-01-04</IntrBkSttlmDt>"]
    transactions = [f"<OrgnlUETR>{paid.uetr}</OrgnlUETR><OrgnlTxRef>{text}</OrgnlTxRef>" for text in references]
    assert post_message(url, build_pacs028(*transactions)) == ["ACSC", "PDNG NARR", "PDNG NARR"]


def test_a_rejected_return_is_corrected_under_a_new_return_id(shared_network: Network) -> None:
    url, uetr = shared_network.gateways[1].url, generate_uetr()
    message = (SAMPLE_DIRECTORY / "pacs.004.xml").read_text().replace("3f1c9a52-7b04-4e6d-9c21-5d8e0a7b6f43", uetr)
    assert post_message(url, message.replace("<NbOfTxs>1", "<NbOfTxs>2").encode()) == ["RJCT AM18"]
    corrected = message.replace("RET-000001", "RET-000002").encode()
    assert post_message(url, corrected) == post_message(url, corrected) == ["ACSC"]
    assert len(list_received(shared_network, f"pacs.004:{uetr}:RET-000002", 0)) == 1
    group = "<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.10</OrgnlMsgNmId></OrgnlGrpInf>"
    transactions = [
        f"{group}<OrgnlTxId>RET-00000{number}</OrgnlTxId><OrgnlUETR>{uetr}</OrgnlUETR>"
        f'<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt></OrgnlTxRef>'
        for number, amount in [(1, 12), (2, 12), (2, 3)]
    ]
    assert post_message(url, build_pacs028(*transactions)) == ["RJCT DS02", "ACSC", "PDNG NARR"]


@pytest.mark.parametrize("name", ["CdtTrfTxInf", "PmtId", "UETR", "-4"])
def test_a_message_whose_id_is_damaged_gets_no_status(shared_network: Network, name: str) -> None:
    url, by_reference = shared_network.gateways[0].url, Payment(uetr=None, end_to_end_id=f"DAMAGED{name}")
    damaged = build_pacs008(replace(by_reference, uetr=generate_uetr())).replace(name.encode(), f"{name}x".encode())
    assert send_request(f"{url}/payments", damaged)[0] == 400
    assert post_message(url, build_pacs008(by_reference)) == ["ACSC"]


def test_dated_ids_begin_with_their_settlement_date(shared_network: Network) -> None:
    today = datetime.datetime.now(datetime.UTC).date()
    yesterday = today - datetime.timedelta(days=1)
    earlier = Payment(date=str(yesterday - datetime.timedelta(days=1)))
    assert post_message(shared_network.gateways[0].url, build_pacs008(earlier)) == ["ACSC"]
    url = shared_network.add_gateway(0, dated_ids_from=str(yesterday)).url
    payments = [earlier, Payment(date=str(yesterday)), Payment(date=str(today))]
    for payment in payments * 2:
        assert post_message(url, build_pacs008(payment)) == ["ACSC"]
    received = [item for payment in payments for item in list_received(shared_network, payment.uetr)]
    assert [uuid.UUID(item["id"]).version for item in received] == [4, 7, 7]
    uetr, date = f"<OrgnlUETR>{payments[2].uetr}</OrgnlUETR>", f"<IntrBkSttlmDt>{today}</IntrBkSttlmDt>"
    assert post_message(url, build_pacs028(f"{uetr}<OrgnlTxRef>{date}</OrgnlTxRef>", uetr)) == ["ACSC", "PDNG NARR"]
    for replacement in (rb"\g<1>2027-1-10\2", b""):
        undated = re.sub(rb"(<\w*:?IntrBkSttlmDt>)[\d-]+(<[^>]+>)", replacement, build_pacs008(Payment()))
        assert send_request(f"{url}/payments", undated)[0] == 400
    ended_url = shared_network.add_gateway(0, dated_ids_from="2020-01-01").url
    assert post_message(ended_url, build_pacs008(Payment(date="2020-01-02"))) == ["RJCT DT01"]


def test_gateways_that_disagree_on_dated_ids_pay_once(network: Network) -> None:
    today = datetime.datetime.now(datetime.UTC).date()
    dates = [str(today - datetime.timedelta(days=1)), str(today)]
    urls = [network.gateways[0].url, network.add_gateway(0, dated_ids_from=dates[0]).url]
    for date, (first_url, second_url) in zip(dates, [urls, urls[::-1]], strict=True):
        message = build_pacs008(Payment(date=date))
        assert post_message(first_url, message) == ["ACSC"]
        for path in ("/payments", "/cancellations"):
            status, content = send_request(second_url + path, message)
            assert (status, b"dated_ids_from" in content) == (503, True)
    undated = re.sub(rb"<\w*:?IntrBkSttlmDt>[^>]+>", b"", message)
    assert send_request(f"{urls[0]}/payments", undated)[0] == 503
    assert len(network.read_statement(0)) == 2


def test_a_gateway_that_disagrees_gives_no_status_and_is_not_ready(network: Network) -> None:
    today = str(datetime.datetime.now(datetime.UTC).date())
    dated, paid = network.add_gateway(0, dated_ids_from="2020-01-01"), Payment(date="2020-01-02")
    reference = f"<OrgnlTxRef><IntrBkSttlmDt>{paid.date}</IntrBkSttlmDt></OrgnlTxRef>"
    request = build_pacs028(f"<OrgnlUETR>{paid.uetr}</OrgnlUETR>{reference}")
    wait_until(dated.is_ready, "the gateway is ready")
    assert post_message(dated.url, request) == ["PDNG NARR"]
    assert dated.is_ready()
    assert post_message(network.gateways[0].url, build_pacs008(paid, Payment(date=today))) == ["ACSC"] * 2
    assert post_message(dated.url, request) == ["PDNG NARR"]
    assert not dated.is_ready()


def test_a_file_that_is_named_after_a_date_does_not_block_it(network: Network, tmp_path: Path) -> None:
    today, transfers = str(datetime.datetime.now(datetime.UTC).date()), tmp_path / "transfers.csv"
    transfers.write_text("creditor_member,amount,currency\n1,1.00,EUR\n")
    run_delmora("transfer", "submit", transfers, "--batch-id", today, "--date", today, *network.options)
    assert post_message(network.gateways[0].url, build_pacs008(Payment(date=today))) == ["ACSC"]


def test_the_commands_never_report_a_paid_uetr_as_cancelled(network: Network, tmp_path: Path) -> None:
    def run_transfer(*arguments: object) -> tuple[int, str, str]:
        output = tmp_path / "results.csv"
        command = [BINARY, "transfer", *arguments, *network.options, "--output", output]
        exit_status = subprocess.run(list(map(str, command)), check=False).returncode
        (row,) = csv.DictReader(output.read_text().splitlines())
        return exit_status, row["status"], row["reason"]

    today = str(datetime.datetime.now(datetime.UTC).date())
    url, paid, rows = network.add_gateway(0, dated_ids_from=today).url, Payment(date=today), tmp_path / "rows.csv"
    assert post_message(url, build_pacs008(paid)) == ["ACSC"]
    rows.write_text(f"id,creditor_member,amount,currency\n{paid.uetr},1,1.00,EUR\n")
    for subject in (["--id", paid.uetr], [rows, "--date", today]):
        exit_status, status, reason = run_transfer("cancel", *subject)
        assert (exit_status, status, "/cancellations" in reason) == (3, "rejected", True)
        exit_status, status, reason = run_transfer("status", *subject)
        assert (exit_status, status, "may be paid" in reason) == (3, "unknown", True)
    assert "may be paid" in run_transfer("status", "--id", paid.uetr, "--date", "2020-01-02")[2]
    (received,) = list_received(network, paid.uetr)
    assert run_transfer("cancel", "--id", received["id"])[:2] == (1, "finalized")

    for option in ("--ledger-ids", "--member=3"):
        exit_status, status, reason = run_transfer("cancel", "--id", "INV-1", option)
        assert (exit_status, status, "nothing about another id" in reason) == (0, "cancelled", True)
    assert "may be paid" in run_transfer("status", "--id", "INV-1")[2]
    rows.write_text("creditor_member,amount,currency\n1,1.00,EUR\n")
    assert run_transfer("cancel", rows, "--batch-id", "payroll", "--date", today) == (0, "cancelled", "")


def test_a_statement_never_proves_a_paid_uetr_unpaid(network: Network, tmp_path: Path) -> None:
    def verify_unpaid(*options: object) -> tuple[str, bool]:
        command = [BINARY, "verify", statement, "--unpaid", rows, "--member", 0, *options]
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)
        assert result.returncode == 1, result.stderr
        (row,) = csv.DictReader(result.stdout.splitlines())
        return row["status"], "may be paid" in result.stderr

    today = str(datetime.datetime.now(datetime.UTC).date())
    url, paid = network.add_gateway(0, dated_ids_from=today).url, Payment(date=today)
    assert post_message(url, build_pacs008(paid)) == ["ACSC"]
    list_received(network, paid.uetr)
    rows, statement = tmp_path / "rows.csv", tmp_path / "statement.jsonl"
    # The deadline has passed, so the statement covers the row.
    rows.write_text(
        f"id,creditor_member,amount,currency,expires_at_ms\n{paid.uetr},1,1.00,EUR,{int(time.time() * 1000) - 1000}\n"
    )
    run_delmora("statement", "--member", 0, "--output", statement, *network.options)
    assert verify_unpaid(*network.options) == ("not_covered", True)
    status, has_warning = verify_unpaid("--ledger-ids", *network.options)
    assert (status.startswith("not_paid"), has_warning) == (True, False)


def test_a_date_is_not_paid_without_quota_for_its_marker(tmp_path: Path) -> None:
    with start_network(tmp_path / "devnet", "--permanent-id-quota", "0") as network:
        today = str(datetime.datetime.now(datetime.UTC).date())
        dated, message = network.add_gateway(0, dated_ids_from=today), build_pacs008(Payment(date=today))
        wait_until(dated.is_ready, "the gateway is ready")
        for status, content in (send_request(f"{dated.url}/payments", message), send_request(f"{dated.url}/readyz")):
            assert (status, b"--permanent-id-quota" in content) == (503, True)
        network.apply_change("--permanent-id-quota", "0=1")
        wait_until(dated.is_ready, "the gateway has written the marker")
        assert post_message(dated.url, build_pacs008(Payment(date=today), Payment(date=today))) == ["ACSC"] * 2
        assert post_message(dated.url, message) == ["ACSC"]
        assert send_request(f"{network.gateways[0].url}/payments", message)[0] == 503
        assert len(network.read_statement(0)) == 3


@pytest.mark.parametrize(("path", "date"), [("/payments", "2998-01-01"), ("/cancellations", "2998-01-02")])
def test_a_future_date_keeps_the_ids_that_were_cancelled(shared_network: Network, path: str, date: str) -> None:
    message = build_pacs008(Payment(date=date))
    (status,) = post_message(shared_network.gateways[0].url, message, path)
    assert status.startswith("RJCT")
    url = shared_network.add_gateway(0, dated_ids_from=date).url
    assert post_message(url, message, path) == [status]
    request = {
        "id": generate_uetr(),
        "settlement_date": date,
        "amount": "1",
        "currency": "EUR",
        "creditor_agent": "DLMR:1",
    }
    assert json.loads(fetch_body(url + path, json.dumps(request).encode(), JSON_TYPE))["id"] == request["id"]


def test_json_takes_the_same_path(shared_network: Network) -> None:
    def post_json(**changes: object) -> Any:  # noqa: ANN401
        body = json.dumps(request | changes).encode()
        return json.loads(send_request(f"{shared_network.gateways[0].url}/payments", body, JSON_TYPE)[1])

    request = {"id": "INV-7", "settlement_date": "2026-01-05", "amount_minor": 1250, "currency": "EUR"}
    request |= {"creditor_agent": "BANKZZ01", "creditor_account": "DE00123456780000000001", "remittance": "é" * 300}
    first = post_json()
    assert first["status"] == "ACSC"
    assert post_json(amount_minor=None, amount="12.5") == first
    assert post_json(amount_minor="1251")["reason"]["code"] == "AM05"
    assert post_json(id="INV-8", currency="ERU")["reason"]["code"] == "AM11"
    assert post_json(amount="12.50")["status"] == post_json(id="A\x01")["status"] == 400
    (received,) = list_received(shared_network, "INV-7")
    assert all(received[name] == request[name] for name in ("creditor_account", "remittance"))
    parse_document(received["document"])


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        (b"", "root element"),
        (b'<!DOCTYPE a [<!ENTITY b "c">]><a>&b;</a>', "DTD"),
        (b"<a>" * 100_000, "deeper than"),
        (build_pacs008(Payment())[:-20], "invalid XML"),
        (build_pacs008(Payment()).replace(b"pacs.008.001.08", b"pacs.009.001.08"), "pacs.009.001.08"),
    ],
    ids=["empty", "dtd", "deep", "truncated", "unsupported"],
)
def test_unreadable_input_gets_no_status(shared_network: Network, tmp_path: Path, body: bytes, cause: str) -> None:
    status, content = send_request(f"{shared_network.gateways[0].url}/payments", body)
    assert status == 400
    assert cause in json.loads(content)["detail"]
    (tmp_path / "message.xml").write_bytes(body)
    result = subprocess.run([BINARY, "gateway", "check", tmp_path / "message.xml"], capture_output=True, text=True)
    assert result.returncode == 1
    assert cause in result.stderr
