"""The incoming feed and the reports with hostile transfers, wrong cursors and a lagging observer."""

import asyncio
import contextlib
import csv
import datetime
import json
import re
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from iso_messages import Payment, build_pacs008, parse_document, post_message
from network import (
    BINARY,
    Network,
    Server,
    fetch_body,
    read_feed,
    run_delmora,
    send_request,
    start_network,
    wait_until,
)


def build_message(payments: list[Payment], remittance: str, version: str = "08") -> bytes:
    prefixed = re.sub("<(/?)", r"<\1ns0:", f"<RmtInf>{remittance}</RmtInf></CdtTrfTxInf>")
    xml = build_pacs008(*payments).decode().replace("</ns0:CdtTrfTxInf>", prefixed)
    return xml.replace("pacs.008.001.08", f"pacs.008.001.{version}").encode()


def submit_rows(network: Network, rows: list[tuple[int, str]]) -> None:
    """Member 0 pays each amount_minor and currency to member 1, without a gateway."""
    file, prefix = network.directory / "rows.csv", time.monotonic_ns()
    lines = (f"R-{prefix}-{index},1,{amount},{currency}\n" for index, (amount, currency) in enumerate(rows))
    file.write_text("id,creditor_member,amount_minor,currency\n" + "".join(lines))
    today = datetime.datetime.now(datetime.UTC).date()
    run_delmora("transfer", "submit", file, *network.options, "--member", 0, "--date", today)


@pytest.mark.parametrize("path", ["incoming", "notifications"])
def test_a_cursor_beyond_the_end_is_an_error(shared_network: Network, path: str) -> None:
    post_message(shared_network.gateways[0].url, build_pacs008(Payment()))
    url, count = shared_network.gateways[1].url, len(shared_network.read_statement(1))
    assert send_request(f"{url}/{path}?after={count}&timeout_ms=0")[0] == 200
    status, content = send_request(f"{url}/{path}?after={count + 1}&timeout_ms=0")
    assert status == 409
    assert f"ends at number {count}".encode() in content


def test_large_documents_come_in_small_pages(shared_network: Network) -> None:
    after, payments = len(shared_network.read_statement(1)), [Payment() for _ in range(70)]
    message = build_message(payments, ("<Ustrd>" + "'" * 140 + "</Ustrd>") * 200)
    assert post_message(shared_network.gateways[0].url, message) == ["ACSC"] * 70
    url = shared_network.gateways[1].url
    assert len(fetch_body(f"{url}/incoming?after={after}")) < 2_500_000
    received = read_feed(url, after)
    assert sorted(item["id"] for item in received if item["has_details"]) == sorted(str(p.uetr) for p in payments)
    numbers: list[int] = []
    while len(numbers) < 70:
        xml = fetch_body(f"{url}/notifications?after={after}")
        assert len(xml) < 2_500_000
        numbers += map(int, re.findall(rb"<NtryRef>(\d+)", xml))
        after = int(re.findall(rb"<Ntfctn><Id>(\d+)", xml)[0])
    assert numbers == [item["statement_number"] for item in received]


@pytest.mark.parametrize(
    ("version", "date"), [("08", "2026-01-02"), ("13", "<Tp><Cd>INDA</Cd></Tp><Dt>2026-01-02</Dt>")]
)
def test_reports_have_the_members_agents_and_the_remittance(shared_network: Network, version: str, date: str) -> None:
    after = len(shared_network.read_statement(1))
    remittance = (
        f"<Ustrd>{'a' * 140}</Ustrd><Ustrd>INVOICE 12</Ustrd><Ustrd>34 UNITS</Ustrd><Strd>"
        f"<RfrdDocInf><Nb>4711</Nb><RltdDt>{date}</RltdDt></RfrdDocInf><CdtrRefInf><Ref>RF18</Ref></CdtrRefInf></Strd>"
    )
    message = build_message([Payment(debtor_bic="BANKZZ00ABC")], remittance, version)
    assert post_message(shared_network.gateways[0].url, message) == ["ACSC"]
    url = shared_network.gateways[1].url
    assert [item["remittance"] for item in read_feed(url, after)] == ["a" * 140 + "INVOICE 12\n34 UNITS"]
    details = parse_document(fetch_body(f"{url}/notifications?after={after}")).ntfctn[0].ntry[0].ntry_dtls[0].tx_dtls[0]
    assert details.rltd_agts.instg_agt.fin_instn_id.bicfi == "BANKZZ00XXX"
    [structured] = details.rmt_inf.strd
    assert (structured.rfrd_doc_inf[0].nb, structured.cdtr_ref_inf.ref) == ("4711", "RF18")


def test_a_statement_separates_uncapped_entries_and_streams_any_position(tmp_path: Path) -> None:
    with start_network(tmp_path / "devnet", "--net-debit-cap", "EUR=100") as network:
        network.apply_change("--enforce-caps", "false")
        submit_rows(network, [(300_000, "USD"), (5, "CHF"), (7, "JPY"), (6, "CHF")])
        run_delmora("settlement", "set-cap", "--default", "USD=10000", *network.options)
        submit_rows(network, [(400, "USD")])
        run_delmora("settlement", "close-cycle", "--cycle", 1, *network.options)
        gateway = network.add_gateway(1)
        found = [
            (item.id, item.bal[1].amt.value, len(item.ntry), item.addtl_stmt_inf is None)
            for item in parse_document(fetch_body(f"{gateway.url}/statements/1")).stmt
        ]
        assert found == [
            ("1-CHF", Decimal("0.11"), 2, False),
            ("1-EUR", 0, 0, True),
            ("1-JPY", 7, 1, False),
            ("1-USD-UNCAPPED", 3000, 1, False),
            ("1-USD", 4, 1, True),
        ]
        rows = csv.DictReader(run_delmora("positions", "--cycle", 1, "--member", 1, *network.options).splitlines())
        assert [row["net"] for row in rows if row["currency"] == "USD"] == ["4.00"]

        submit_rows(network, [(2**64 - 1, "EUR")] * 20_000)
        run_delmora("settlement", "close-cycle", "--cycle", 2, *network.options)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{gateway.url}/statements/2") as stream:
            assert b"</Bal><Ntry>" in stream.read(70_000_000)
        assert gateway.read_peak_memory_bytes() < 200_000_000


@contextlib.contextmanager
def run_slowing_proxy(target_port: int, slowdown: threading.Event) -> Iterator[int]:
    """Yields its port. From `slowdown` on, the target's output arrives at two thirds of its speed."""
    start_times: list[float] = []

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_slowed: bool) -> None:
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def send_chunks() -> None:
            while True:
                due_time, chunk = await chunks.get()
                await asyncio.sleep(due_time - time.monotonic())
                writer.write(chunk)

        sender = asyncio.create_task(send_chunks())
        with contextlib.suppress(OSError):
            while chunk := await reader.read(65_536):
                now = time.monotonic()
                if slowdown.is_set() and not start_times:
                    start_times.append(now)
                chunks.put_nowait((now + (now - start_times[0]) / 2 if is_slowed and start_times else now, chunk))
        sender.cancel()

    async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
        await asyncio.gather(copy_bytes(reader, target_writer, False), copy_bytes(target_reader, writer, True))

    with asyncio.Runner() as runner, ThreadPoolExecutor() as executor:
        server, stop = runner.run(asyncio.start_server(serve_client, "127.0.0.1")), asyncio.Event()
        executor.submit(runner.get_loop().run_until_complete, stop.wait())
        try:
            yield server.sockets[0].getsockname()[1]
        finally:
            runner.get_loop().call_soon_threadsafe(stop.set)


def start_observer(network: Network, source_url: str) -> Server:
    directory = network.directory
    (directory / "observer.toml").write_text(
        f'name = "slow"\ngenesis_file = "genesis.json"\ndata_dir = "observer"\n'
        f'sources = ["{source_url}"]\n[api]\nlisten = "127.0.0.1:0"\n'
    )
    observer = Server([BINARY, "observer", "--config", f"{directory}/observer.toml"], directory / "observer.log")
    observer.start_process()
    network.added_gateways.append(observer)

    def find_ports() -> set[str]:
        return set(re.findall(r"127\.0\.0\.1:(\d+)", observer.log_file.read_text())) - {
            str(urlsplit(source_url).port),
            "0",
        }

    wait_until(find_ports, "the observer logs its address")
    observer.url = f"http://127.0.0.1:{find_ports().pop()}"
    wait_until(observer.is_ready, "the observer is ready")
    return observer


def test_the_feed_overtakes_a_lagging_observer(network: Network) -> None:
    slowdown, directory = threading.Event(), network.directory
    with run_slowing_proxy(urlsplit(network.validators[0].url).port or 0, slowdown) as port:
        observer = start_observer(network, f"http://127.0.0.1:{port}")
        original = directory / "gateway-1/bank.toml"
        original.with_name("observed.toml").write_text(f'observers = ["{observer.url}"]\n{original.read_text()}')
        url = network.add_gateway(1, client_config_file='"observed.toml"').url

        def send_payments() -> None:
            with ThreadPoolExecutor(8) as senders:
                for _ in range(120):
                    senders.submit(post_message, network.gateways[0].url, build_pacs008(Payment()))
                    time.sleep(0.25)

        slowdown.set()
        with ThreadPoolExecutor() as executor:
            executor.submit(send_payments)
            page = {"last_number": 0}
            while page["last_number"] < 120:
                page = json.loads(fetch_body(f"{url}/incoming?after={page['last_number']}"))
        observer_slot = json.loads(fetch_body(f"{observer.url}/v1/status"))["finalized_slot"]
        assert observer_slot < int(network.read_statement(1)[-1]["slot"])


def test_a_key_that_lagging_validators_lack_defers_the_feed(network: Network) -> None:
    directory = network.directory
    # An observer without a source stands for a validator that is cut off from its peers.
    lagging = start_observer(network, network.validators[3].url)
    (directory / "gateway-1/lagging.toml").write_text(
        f'genesis_file = "../genesis.json"\nkey_file = "member-key.json"\nstate_directory = "lagging"\n'
        f'observers = ["{network.validators[0].url}"]\nendpoints = [{{ validator = 3, url = "{lagging.url}" }}]\n'
    )
    gateway = network.add_gateway(1, client_config_file='"lagging.toml"')
    wait_until(gateway.is_ready, "the gateway is ready")
    network.validators[3].kill_process()

    (directory / "gateway-3").mkdir()
    key = run_delmora("keygen", "encryption", "--key-file", directory / "gateway-3/decryption-key.json").split()[1]
    network.apply_change("--directory-entry", f"3,{key},BANKZZ03")
    (directory / "gateway-3/bank.toml").write_text((directory / "gateway-0/bank.toml").read_text())
    member_key = json.loads((directory / "members.json").read_bytes())["members"][3]
    (directory / "gateway-3/member-key.json").touch(mode=0o600)
    (directory / "gateway-3/member-key.json").write_text(json.dumps({"version": 1} | member_key))
    payer = network.add_gateway(3)
    wait_until(payer.is_ready, "the new member's gateway is ready")
    assert post_message(payer.url, build_pacs008(Payment(debtor_bic="BANKZZ03"))) == ["ACSC"]

    for path in ("incoming", "notifications"):
        assert send_request(f"{gateway.url}/{path}?after=0")[0] == 503
    network.validators[3].restart_process()
    wait_until(lambda: send_request(f"{gateway.url}/incoming?after=0")[0] == 200, "the feed continues")
    assert [item["has_details"] for item in read_feed(gateway.url)] == [True]
