"""No request takes a gateway over 1 GiB or ends it."""

import contextlib
import http.client
import os
import random
import re
import resource
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from iso_messages import NAMESPACE_PREFIX, Payment, build_pacs008, generate_uetr, parse_document, post_message
from known_bugs import KnownBugError, assert_result
from network import WAIT_TIMEOUT_S, Network, Server, fetch_body, send_request
from plain_messages import wrap_text, write_message, write_return

MAX_MEMORY_BYTES = 1 << 30
FUZZ_REQUEST_COUNT = int(os.environ.get("GATEWAY_FUZZ_REQUEST_COUNT", "1500"))


def build_document(body: str) -> bytes:
    namespaces = f'xmlns="{NAMESPACE_PREFIX}pacs.008.001.08" xmlns:x="{"n" * 256}"'
    return f"<Document {namespaces}><FIToFICstmrCdtTrf>{body}</FIToFICstmrCdtTrf></Document>".encode()


def build_shared_batch() -> bytes:
    """Returns 10,000 small transactions, each of which carries 2 kB of the group's supplementary data."""
    xml = build_pacs008(Payment(uetr="UETR"), nb_of_txs="10000", ctrl_sum=None).decode()
    [transaction] = re.findall("<ns0:CdtTrfTxInf>.*</ns0:CdtTrfTxInf>", xml)
    content = f'<a xmlns="urn:x">{random.Random(1).randbytes(1_500).hex()}</a>'
    transactions = (transaction.replace(">UETR<", f">{generate_uetr()}<") for _ in range(10_000))
    supplement = f"<ns0:SplmtryData><ns0:Envlp>{content}</ns0:Envlp></ns0:SplmtryData>"
    return xml.replace(transaction, "".join(transactions) + supplement).encode()


def build_body(name: str) -> bytes:
    if name == "shared":
        return build_shared_batch()
    element, count = {
        "elements": ("<a/>", 39),
        "nested": ("<a><b/></a>", 19),
        "attributes": ('<a b="1"/>', 19),
        "namespaces": ("<x:a/>", 4),
    }[name]
    return build_document(f"<b>{element * 50_000}</b>" * count)


def check_gateway(gateway: Server) -> None:
    assert post_message(gateway.url, build_pacs008(Payment())) == ["ACSC"]
    assert gateway.read_peak_memory_bytes() < MAX_MEMORY_BYTES
    print(f"peak memory: {gateway.read_peak_memory_bytes()} bytes")
    gateway.kill_process()


@pytest.mark.parametrize("name", ["elements", "nested", "attributes", "namespaces", "shared"])
def test_concurrent_large_messages_share_a_budget(shared_network: Network, name: str) -> None:
    gateway = shared_network.add_gateway(0)

    def send_body(body: bytes) -> int | None:
        # A refusal can close the connection before the body is sent.
        with contextlib.suppress(OSError):
            return send_request(f"{gateway.url}/payments", body)[0]
        return None

    with ThreadPoolExecutor(12) as executor:
        statuses = set(executor.map(send_body, [build_body(name) for _ in range(12)]))
    expected = 200 if name == "shared" else 400
    assert expected in statuses and statuses <= {expected, 503, None}
    check_gateway(gateway)


@pytest.mark.parametrize("shared_name", ["OrgnlUETR", "OrgnlTxId"])
def test_the_memory_of_returns_that_share_one_identifier_is_linear(network: Network, shared_name: str) -> None:
    """KB1070."""
    gateway, uetr, count = network.add_gateway(0, payment_timeout_ms="80000"), generate_uetr(), 4_000
    identifiers = [
        (uetr, f"T{number}") if shared_name == "OrgnlUETR" else (generate_uetr(), "T") for number in range(count)
    ]
    returns = [
        write_return(original, f"R{number}", "1", str(count), wrap_text("OrgnlTxId", transaction_id))
        for number, (original, transaction_id) in enumerate(identifiers)
    ]
    assert fetch_body(f"{gateway.url}/payments", write_message(*returns)).count(b"<TxSts>ACSC") == count
    assert gateway.read_peak_memory_bytes() < MAX_MEMORY_BYTES * count // 10_000


# It is not strict, since how many messages are open at once depends on the machine.
@pytest.mark.xfail(strict=False, raises=KnownBugError, reason="KB1072: each message reads all claims of its payment")
def test_thousands_of_single_returns_of_one_payment_are_paid_together(network: Network) -> None:
    """The bound on the memory holds."""
    gateway, uetr, count = network.add_gateway(0), generate_uetr(), 4_000
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as cleanup:
        connections = []
        gateway.send_signal(signal.SIGSTOP)
        for number in range(count):
            connections.append(http.client.HTTPConnection(gateway.url.removeprefix("http://"), timeout=WAIT_TIMEOUT_S))
            cleanup.callback(connections[-1].close)
            message = write_message(write_return(uetr, f"R{number}", "1", str(count), wrap_text("OrgnlTxId", "T")))
            connections[-1].request("POST", "/payments", message)
        gateway.send_signal(signal.SIGCONT)
        are_all_paid = all([b"<TxSts>ACSC" in connection.getresponse().read() for connection in connections])
    assert gateway.read_peak_memory_bytes() < MAX_MEMORY_BYTES // 2
    assert_result(are_all_paid, True, False)


def mutate_bytes(data: bytes, generator: random.Random) -> bytes:
    tokens = [
        b"\r\n",
        b"\0",
        b"%",
        b"-1",
        b"9" * 20,
        b"&#x0;",
        b"<a>",
        b"\xff",
        b' xmlns="" ',
        b"<![CDATA[",
        b'"',
        b"&",
    ]
    for _ in range(generator.randrange(4)):
        start = generator.randrange(len(data) + 1)
        end = start + generator.choice([0, 1, generator.randrange(200)])
        insertion = generator.choice([*tokens, b"", data[start:end] * generator.choice([2, 500])])
        data = data[:start] + insertion + data[end:]
    return data


def test_mutated_requests_get_valid_answers(shared_network: Network) -> None:
    gateway = shared_network.add_gateway(0)
    address = ("127.0.0.1", int(gateway.url.rpartition(":")[2]))
    payment = (
        b'{"id": "F", "settlement_date": "2026-01-05", "amount": "1", "currency": "EUR", "creditor_agent": "DLMR:1"}'
    )
    xml = build_pacs008(Payment(), Payment())
    seeds = [
        (b"POST /payments?timeout_ms=0", b"application/xml", xml),
        (b"POST /cancellations?timeout_ms=0", b"application/xml", xml),
        (b"POST /payments?timeout_ms=0", b"application/json", payment),
        (b"GET /incoming?after=0&limit=2&timeout_ms=0", b"", b""),
        (b"GET /notifications?after=0&limit=2&timeout_ms=0", b"", b""),
        (b"GET /statements/1", b"", b""),
    ]

    def send_mutation(seed: int) -> None:
        generator = random.Random(seed)
        target, content_type, body = generator.choice(seeds)
        is_head_mutated = not body or generator.random() < 0.3
        body = body if is_head_mutated else mutate_bytes(body, generator)
        framing = b"Content-Length: %d" % len(body)
        if generator.random() < 0.3:
            framing, body = b"Transfer-Encoding: chunked", b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
        head = b"%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: %s\r\n%s\r\n\r\n"
        head %= (target, content_type, framing)
        with socket.create_connection(address, 0.2 if is_head_mutated else WAIT_TIMEOUT_S) as connection:
            if is_head_mutated:
                # The gateway may rightly wait for the rest of the request.
                with contextlib.suppress(OSError):
                    connection.sendall(mutate_bytes(head + body[:20], generator) + body[20:])
                    connection.recv(1)
                return
            connection.sendall(head + body)
            response_head, _, content = connection.makefile("rb").read().partition(b"\r\n\r\n")
        assert response_head.split()[1] in (b"200", b"400", b"503"), (seed, response_head)
        if content.startswith(b"<?xml"):
            parse_document(content)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(send_mutation, range(FUZZ_REQUEST_COUNT)))
    assert "panicked" not in gateway.log_file.read_text()
    check_gateway(gateway)
