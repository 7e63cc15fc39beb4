"""Changes of the directory while gateways run."""

import base64
import contextlib
import datetime
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from xsdata.models.datatype import XmlDateTime

from iso_messages import Payment, build_pacs008, post_message
from network import Network, fetch_body, read_feed, run_delmora, send_request, wait_until

# A new key applies one window after its configuration is in force.
KEY_DELAY_S = 17


def generate_key(network: Network, member: int) -> str:
    key_file = network.directory / f"gateway-{member}/new-key.json"
    return run_delmora("keygen", "encryption", "--key-file", key_file).split()[1]


def list_first_keys(network: Network) -> list[str]:
    members = json.loads((network.directory / "genesis.json").read_bytes())["members"]
    return [member["directory"]["keys"][0]["encryption_key"] for member in members[:3]]


class Link:
    """Forwards TCP connections to `url`, and closes them while `is_cut` is set."""

    def __init__(self, url: str) -> None:
        self.target = ("127.0.0.1", int(url.rpartition(":")[2].strip("/")))
        self.listener, self.is_cut = socket.create_server(("127.0.0.1", 0)), False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            with contextlib.suppress(ConnectionError):
                pair = (self.listener.accept()[0], socket.create_connection(self.target))
                for sockets in (pair, pair[::-1]):
                    threading.Thread(target=self.copy_bytes, args=sockets, daemon=True).start()

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not self.is_cut:
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def test_a_gateway_that_was_cut_off_does_not_pay_the_former_member_of_a_bic(network: Network) -> None:
    links = [Link(validator.url) for validator in network.validators]
    urls = [f"http://127.0.0.1:{link.listener.getsockname()[1]}" for link in links]
    endpoints = ", ".join(f'{{ validator = {index}, url = "{url}" }}' for index, url in enumerate(urls))
    (network.directory / "gateway-0/links.toml").write_text(
        f'genesis_file = "../genesis.json"\nkey_file = "member-key.json"\nstate_directory = "links"\n'
        f"endpoints = [{endpoints}]\n"
    )
    url, keys = network.add_gateway(0, client_config_file='"links.toml"').url, list_first_keys(network)
    assert post_message(url, build_pacs008(Payment())) == ["ACSC"]
    for link in links:
        link.is_cut = True
    network.apply_change("--directory-entry", f"1,{keys[1]},OTHRZZ01", f"2,{keys[2]},BANKZZ02,BANKZZ01")
    message = build_pacs008(Payment())
    assert send_request(f"{url}/payments?timeout_ms=0", message)[0] == 503
    with ThreadPoolExecutor() as executor:
        waiting = executor.submit(send_request, f"{url}/payments", message)
        for link in links:
            link.is_cut = False
        waiting.result()
    wait_until(lambda: b"ACSC" in send_request(f"{url}/payments", message)[1], "the payment is paid")
    assert [row["creditor_member"] for row in network.read_statement(0)] == ["1", "2"]


def test_no_creation_time_selects_a_replaced_key_and_readiness_names_what_stops_payments(network: Network) -> None:
    url, first_keys = network.gateways[0].url, list_first_keys(network)
    assert post_message(url, early_message := build_pacs008(Payment())) == ["ACSC"]
    network.apply_change("--directory-entry", f"1,{generate_key(network, 1)},BANKZZ01", "--suspend-member", 1)
    start_s = time.time() + KEY_DELAY_S
    wait_until(lambda: b"is suspended" in send_request(f"{network.gateways[1].url}/readyz")[1], "it is not ready")
    generate_key(network, 2)
    lost = network.add_gateway(2, decryption_key_files='["new-key.json"]', lost_encryption_keys=f'["{first_keys[2]}"]')
    wait_until(lambda: b"lost_encryption_keys has" in send_request(f"{lost.url}/readyz")[1], "it is not ready")
    wait_until(lambda: time.time() > start_s, "the new key applies")
    request = {"id": "INV-1", "settlement_date": "2026-01-05", "amount": "1", "currency": "EUR"}
    json_request = json.dumps(request | {"creditor_agent": "DLMR:1"}).encode()
    assert b"ACSC" in fetch_body(f"{url}/payments", json_request, {"Content-Type": "application/json"})
    old_time = XmlDateTime.from_string("2026-01-05T10:00:00")
    assert post_message(url, build_pacs008(Payment(), cre_dt_tm=old_time)) == ["ACSC"]
    assert post_message(url, early_message) == ["ACSC"]
    key_indexes = [base64.urlsafe_b64decode(row["remittance"][5:9])[1] for row in network.read_statement(0)]
    assert key_indexes == [0, 1, 1]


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
    wait_until(lambda: keys[0].encode() in send_request(f"{old_debtor.url}/readyz")[1], "the missing key is named")
    assert post_message(old_debtor.url, messages[0]) == ["ACSC"]
    both_keys = '["decryption-key.json", "new-key.json"]'
    debtor, creditor = (network.add_gateway(member, decryption_key_files=both_keys) for member in (0, 1))
    assert [post_message(debtor.url, message) for message in messages] == [["ACSC"]] * 3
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


def test_payments_continue_while_a_change_awaits_its_proof(network: Network) -> None:
    url, keys = network.gateways[0].url, list_first_keys(network)
    with ThreadPoolExecutor() as executor:
        entries = (f"1,{keys[1]},OTHRZZ01", f"2,{keys[2]},BANKZZ02,BANKZZ01")
        change = executor.submit(network.apply_change, "--directory-entry", *entries)
        while not change.done():
            assert post_message(url, build_pacs008(Payment())) == ["ACSC"]
        change.result()
    assert post_message(url, build_pacs008(Payment())) == ["ACSC"]
    creditors = [row["creditor_member"] for row in network.read_statement(0)]
    assert (creditors[0], creditors[-1], sorted(creditors)) == ("1", "2", creditors)
