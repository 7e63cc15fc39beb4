"""Who may use a gateway."""

import http.client
import os
import signal
import socket
import ssl
import struct
import subprocess
from pathlib import Path

import pytest

from iso_messages import Payment, build_pacs008
from network import BINARY, WAIT_TIMEOUT_S, Network, Server, send_request, wait_until

OTHER_USER_ID = 54_321


def create_certificate(directory: Path, name: str, issuer: str | None = None) -> None:
    command = f"openssl req -x509 -newkey ed25519 -noenc -subj /CN={name} -keyout {name}.key -out {name}.pem"
    if issuer:
        command += f" -CA {issuer}.pem -CAkey {issuer}.key"
        command += " -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


def test_tls_requires_a_certificate_of_the_authority(shared_network: Network) -> None:
    directory = shared_network.directory / "gateway-0"
    for name, issuer in [("ca", None), ("other-ca", None), ("server", "ca"), ("hub", "ca"), ("other", "other-ca")]:
        create_certificate(directory, name, issuer)
    files = '{ ca_file = "ca.pem", certificate_file = "server.pem", key_file = "server.key" }'
    url = shared_network.add_gateway(0, tls=files).url

    def pay_as(name: str | None) -> bytes:
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        if name:
            context.load_cert_chain(directory / f"{name}.pem", directory / f"{name}.key")
        return send_request(f"{url}/payments", build_pacs008(Payment()), context=context)[1]

    assert b"<TxSts>ACSC" in pay_as("hub")
    for client_name in (None, "other"):
        with pytest.raises(OSError):
            pay_as(client_name)
    assert len(shared_network.read_statement(0)) == 1


def test_a_revoked_certificate_loses_its_connection_and_gets_no_other(shared_network: Network) -> None:
    directory = shared_network.directory / "gateway-1"
    for name, issuer in [("ca", None), ("server", "ca"), ("hub", "ca"), ("stolen", "ca")]:
        create_certificate(directory, name, issuer)
    settings = "default_ca=ca certificate=ca.pem private_key=ca.key database=index crlnumber=number default_md=default"
    (directory / "ca.conf").write_text("\n".join(["[ca]", *settings.split(), "default_crl_days=1"]))
    (directory / "index").touch()
    (directory / "number").write_text("01\n")

    def run_authority(arguments: str) -> None:
        subprocess.run(f"openssl ca -config ca.conf {arguments}".split(), cwd=directory, check=True)

    run_authority("-gencrl -out crl.pem")
    files = '{ ca_file = "ca.pem", crl_file = "crl.pem", certificate_file = "server.pem", key_file = "server.key" }'
    address = shared_network.add_gateway(1, tls=files).url.removeprefix("https://")

    def connect_as(name: str) -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.load_cert_chain(directory / f"{name}.pem", directory / f"{name}.key")
        return http.client.HTTPSConnection(address, timeout=WAIT_TIMEOUT_S, context=context)

    def is_served(connection: http.client.HTTPSConnection) -> bool:
        try:
            connection.request("GET", "/")
            return bool(connection.getresponse().read())
        except OSError:
            return False

    hub, stolen = connect_as("hub"), connect_as("stolen")
    assert is_served(hub) and is_served(stolen)
    run_authority("-revoke stolen.pem")
    run_authority("-gencrl -out crl.pem")
    wait_until(lambda: not is_served(stolen), "the open connection is closed")
    assert not is_served(connect_as("stolen"))
    assert is_served(hub) and is_served(connect_as("hub"))


def build_frame(kind: int, flags: int, stream_id: int, payload: bytes = b"") -> bytes:
    return len(payload).to_bytes(3) + struct.pack(">BBI", kind, flags, stream_id) + payload


def test_cancelled_requests_leave_an_http2_connection_open(shared_network: Network) -> None:
    data_kind, headers_kind, reset_kind, settings_kind, goaway_kind = 0, 1, 3, 4, 7
    # GET, http and / from HPACK's static table, then the authority.
    request = b"\x82\x86\x84\x01\x09localhost"
    frames = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", build_frame(settings_kind, 0, 0)]
    for stream_id in range(1, 201, 2):
        frames += [
            build_frame(headers_kind, 5, stream_id, request),
            build_frame(reset_kind, 0, stream_id, b"\0\0\0\x08"),
        ]
    gateway = shared_network.add_gateway(2)
    with socket.create_connection(("127.0.0.1", int(gateway.url.rpartition(":")[2])), WAIT_TIMEOUT_S) as connection:
        gateway.send_signal(signal.SIGSTOP)
        connection.sendall(b"".join([*frames, build_frame(headers_kind, 5, 201, request)]))
        gateway.send_signal(signal.SIGCONT)
        reader, kind, stream_id = connection.makefile("rb"), -1, 0
        while (kind, stream_id) != (data_kind, 201):
            length = int.from_bytes(reader.read(3))
            kind, _, stream_id = struct.unpack(">BBI", reader.read(6))
            payload = reader.read(length)
            assert kind != goaway_kind, payload


def test_another_address_than_loopback_needs_tls(tmp_path: Path) -> None:
    config = tmp_path / "gateway.toml"
    config.write_text('client_config_file = "b"\ndecryption_key_files = ["k"]\nlisten = "0.0.0.0:0"\n')
    result = subprocess.run([BINARY, "gateway", "run", "--config", config], capture_output=True, text=True)
    assert result.returncode == 1
    assert "listen on a loopback address, or set tls" in result.stderr


@pytest.mark.parametrize("headers", [{"Origin": "https://page.example"}, {"Host": "page.example"}])
def test_a_web_page_cannot_pay(shared_network: Network, headers: dict[str, str]) -> None:
    assert send_request(f"{shared_network.gateways[0].url}/payments", build_pacs008(Payment()), headers)[0] == 403


def test_a_large_body_is_refused_before_it_is_read(shared_network: Network) -> None:
    connection = http.client.HTTPConnection(shared_network.gateways[0].url.removeprefix("http://"), timeout=10)
    connection.request("POST", "/payments", headers={"Content-Length": "32000001"})
    assert connection.getresponse().status == 413


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can open a socket as another user")
def test_a_local_program_without_credentials_is_refused(network: Network) -> None:
    """KB529."""
    message = build_pacs008(Payment())

    def send_as_other_user(gateway: Server, method: str, path: str) -> int:
        os.seteuid(OTHER_USER_ID)
        try:
            stream = socket.socket()
        finally:
            os.seteuid(0)
        connection = http.client.HTTPConnection(gateway.url.removeprefix("http://"))
        with stream:
            stream.connect((connection.host, connection.port))
            connection.sock = stream
            connection.request(method, path, message if method == "POST" else None)
            return connection.getresponse().status

    requests = [("POST", "/payments"), ("POST", "/cancellations"), ("GET", "/incoming?after=0&timeout_ms=0")]
    assert [send_as_other_user(network.gateways[0], *request) for request in requests] == [403] * 3
    wait_until(lambda: send_as_other_user(network.gateways[0], "GET", "/readyz") == 200, "any user gets /readyz")
    assert network.read_statement(0) == []
    gateway = network.add_gateway(0, allowed_user_ids=f"[{OTHER_USER_ID}]")
    assert [send_as_other_user(gateway, *request) for request in requests] == [200] * 3


def test_a_user_outside_allowed_user_ids_is_refused(shared_network: Network) -> None:
    url = shared_network.add_gateway(0, allowed_user_ids=f"[{os.geteuid() + 1}]").url
    status, content = send_request(f"{url}/incoming?after=0&timeout_ms=0")
    assert status == 403 and f"the user {os.geteuid()} ".encode() in content
