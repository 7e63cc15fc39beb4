"""Who may use a gateway."""

import http.client
import ssl
import subprocess
from pathlib import Path

import pytest

from iso_messages import Payment, build_pacs008
from network import BINARY, Network, send_request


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
