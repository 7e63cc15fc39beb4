"""The incoming feed, camt.054 and camt.053."""

import csv
import datetime
import json
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

from iso_messages import Payment, build_pacs008, build_pacs028, parse_document, post_message
from network import Network, fetch_body, read_feed, run_delmora, send_request, start_network


def test_the_feed_continues_after_any_number_on_a_new_gateway(shared_network: Network) -> None:
    urls = [gateway.url for gateway in shared_network.gateways]
    for count in range(1, 5):
        post_message(urls[0], build_pacs008(*(Payment() for _ in range(count))))
        post_message(urls[1], build_pacs008(Payment(debtor_bic="BANKZZ01", creditor_bic="BANKZZ02")))
    rows = [row for row in shared_network.read_statement(1) if row["creditor_member"] == "1"]
    expected = [(int(row["statement_number"]), row["id"]) for row in rows]
    assert len(expected) >= 10
    for after in range(len(shared_network.read_statement(1)) + 1):
        gateway = shared_network.add_gateway(1)
        found = [(item["statement_number"], item["id"]) for item in read_feed(gateway.url, after, limit=2)]
        assert found == [item for item in expected if item[0] > after]
        gateway.kill_process()


def test_the_feed_waits_for_a_payment(shared_network: Network) -> None:
    after, payment = len(shared_network.read_statement(2)), Payment(creditor_bic="BANKZZ02")
    with ThreadPoolExecutor() as executor:
        page = executor.submit(fetch_body, f"{shared_network.gateways[2].url}/incoming?after={after}")
        post_message(shared_network.gateways[0].url, build_pacs008(payment))
        assert [item["id"] for item in json.loads(page.result())["payments"]] == [payment.uetr]


def test_no_transfer_of_another_member_stops_the_feed(shared_network: Network, tmp_path: Path) -> None:
    url = shared_network.gateways[0].url
    post_message(shared_network.gateways[1].url, build_pacs008(Payment(debtor_bic="BANKZZ01", creditor_bic="BANKZZ00")))
    statement = shared_network.read_statement(0)
    remittances = ["plain", "\x00\x01", "ISO1:", "ISO1:__8AAAAA", statement[-1]["remittance"]]
    rows = [{"amount_minor": "100", "remittance": text, "creditor_account": "A" * 40} for text in remittances]
    rows.append({"amount_minor": str(2**64 - 1)})
    defaults = {"creditor_member": 0, "currency": "EUR"}
    transfers = tmp_path / "transfers.jsonl"
    transfers.write_text("".join(json.dumps(defaults | row | {"id": f"R-{i}"}) + "\n" for i, row in enumerate(rows)))
    date = statement[-1]["timestamp"][:10]
    run_delmora("transfer", "submit", transfers, *shared_network.options, "--member", 1, "--date", date)
    received = read_feed(url, len(statement))
    assert sorted(item["amount_minor"] for item in received) == sorted(row["amount_minor"] for row in rows)
    assert not any(item["has_details"] or "\x00" in item["remittance"] for item in received)
    assert len([parse_document(item["document"]) for item in received if item["document"]]) == len(remittances)
    entries = parse_document(fetch_body(f"{url}/notifications?after={len(statement)}")).ntfctn[0].ntry
    assert sum(entry.amt.value for entry in entries) * 100 == sum(int(row["amount_minor"]) for row in rows)


def test_a_cycle_statement_has_the_certified_positions(tmp_path: Path) -> None:
    with start_network(tmp_path / "devnet", "--net-debit-cap", "EUR=100", "--net-debit-cap", "JPY=1000") as network:
        url = network.gateways[0].url
        payments = [Payment(amount="60.00"), Payment(amount="500", currency="JPY"), Payment(creditor_bic="BANKZZ00")]
        assert post_message(url, build_pacs008(*payments)) == ["ACSC"] * 3
        refused = build_pacs008(Payment(amount="60.00"))
        assert post_message(url, refused) == post_message(url, refused) == ["RJCT AM04"]
        incoming = Payment(amount="70.25", debtor_bic="BANKZZ01", creditor_bic="BANKZZ00")
        assert post_message(network.gateways[1].url, build_pacs008(incoming)) == ["ACSC"]
        assert [send_request(f"{url}/statements/{cycle}")[0] for cycle in (1, 2)] == [409, 404]
        run_delmora("settlement", "close-cycle", "--cycle", 1, *network.options)
        assert post_message(url, build_pacs008(Payment())) == ["ACSC"]
        run_delmora("settlement", "close-cycle", "--cycle", 2, *network.options)

        for cycle, entry_counts in [(1, [4, 1]), (2, [1, 0])]:
            rows = csv.DictReader(run_delmora("positions", "--cycle", cycle, *network.options).splitlines())
            expected = {row["currency"]: Decimal(row["net"]) for row in rows if row["member"] == "0"}
            statements = parse_document(fetch_body(f"{url}/statements/{cycle}")).stmt
            assert [len(statement.ntry) for statement in statements] == entry_counts
            for statement in statements:
                closing, *entries = (
                    item.amt.value * (1 if item.cdt_dbt_ind.value == "CRDT" else -1)
                    for item in (statement.bal[1], *statement.ntry)
                )
                assert closing == sum(entries) == expected.get(statement.acct.ccy, 0)


def test_a_refusal_that_a_command_has_retried_is_not_reported_as_unpaid(tmp_path: Path) -> None:
    with start_network(tmp_path / "devnet", "--net-debit-cap", "EUR=0") as network:
        url, payment = network.gateways[0].url, Payment()
        assert post_message(url, build_pacs008(payment)) == ["RJCT AM04"]
        run_delmora("settlement", "set-cap", "--member", 0, "EUR=1", *network.options)
        today = datetime.datetime.now(datetime.UTC).date()
        transfer = ("--to", 1, "--amount", "1", "--currency", "EUR", "--id", payment.uetr, "--date", today)
        run_delmora("transfer", "submit", *transfer, "--retry-refused", *network.options)
        assert post_message(url, build_pacs008(payment)) == ["PDNG NARR"]
        assert post_message(url, build_pacs028(f"<OrgnlUETR>{payment.uetr}</OrgnlUETR>")) == ["PDNG NARR"]
