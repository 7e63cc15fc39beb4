"""Changes of the directory while gateways run."""

import datetime
import json

from xsdata.models.datatype import XmlDateTime

from iso_messages import Payment, build_pacs008, post_message
from network import Network, fetch_body, read_feed, run_delmora, send_request, wait_until


def generate_key(network: Network, member: int) -> str:
    key_file = network.directory / f"gateway-{member}/new-key.json"
    return run_delmora("keygen", "encryption", "--key-file", key_file).split()[1]


def test_resends_survive_new_keys_and_a_moved_bic(network: Network) -> None:
    later_time = XmlDateTime.from_datetime(datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=1))
    early_payment, moved_payment = Payment(), Payment(creditor_bic="BANKZZ02")
    # The second message's time will select the new keys, so only its content identifies it.
    messages = [build_pacs008(early_payment), build_pacs008(Payment(), cre_dt_tm=later_time)]
    messages.append(build_pacs008(moved_payment))
    request = {"id": "INV-1", "settlement_date": "2026-01-05", "amount": "1", "currency": "EUR"}
    json_request = (json.dumps(request | {"creditor_agent": "DLMR:2"}).encode(), {"Content-Type": "application/json"})
    json_status = fetch_body(f"{network.gateways[0].url}/payments", *json_request)
    assert json.loads(json_status)["status"] == "ACSC"
    old_debtor, old_creditor = network.gateways[:2]
    assert [post_message(old_debtor.url, message) for message in messages] == [["ACSC"]] * 3

    keys = [generate_key(network, member) for member in range(3)]
    entries = [f"0,{keys[0]},USABA:0,BANKZZ00", f"1,{keys[1]},BANKZZ01,BANKZZ02,USABA:123456789", f"2,{keys[2]}"]
    network.apply_change("--directory-entry", *entries)
    both_keys = '["decryption-key.json", "new-key.json"]'
    debtor, creditor = (network.add_gateway(member, decryption_key_files=both_keys) for member in (0, 1))
    wait_until(lambda: keys[0].encode() in send_request(f"{old_debtor.url}/readyz")[1], "the missing key is named")
    assert [post_message(debtor.url, message) for message in messages] == [["ACSC"]] * 3
    assert post_message(old_debtor.url, messages[0]) == ["ACSC"]
    assert fetch_body(f"{debtor.url}/payments", *json_request) == json_status
    assert len(network.read_statement(0)) == 4

    new_message = build_pacs008(Payment(creditor_bic="BANKZZ02"), cre_dt_tm=later_time)
    assert send_request(f"{old_debtor.url}/payments", new_message)[0] == 503
    assert post_message(debtor.url, new_message) == ["ACSC"]
    assert [item["has_details"] for item in read_feed(creditor.url)] == [True] * 3
    assert send_request(f"{old_creditor.url}/incoming?after=2")[0] == 503
    without_key = network.add_gateway(1, lost_encryption_keys=f'["{keys[1]}"]')
    assert [item["has_details"] for item in read_feed(without_key.url)] == [True, True, False]

    without_old_key = network.add_gateway(0, decryption_key_files='["new-key.json"]')
    assert post_message(without_old_key.url, build_pacs008(early_payment, cre_dt_tm=later_time)) == ["PDNG NARR"]
