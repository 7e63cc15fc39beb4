"""What each role's certificate can read from a real validator. The certificates follow docs/access.md."""

import json
import re
import socket
import ssl
import subprocess
import urllib.error
import urllib.request
import uuid
from collections.abc import Iterator
from contextlib import closing

import pytest
from devnet import BINARY, PROJECT_DIRECTORY, WAIT_TIMEOUT_S, Devnet, open_url, wait_until
from nacl.signing import SigningKey

from delmora_checker.api import BINARY_MEDIA_TYPE, RESULTS_MEDIA_TYPE
from delmora_checker.configuration import Configuration
from delmora_checker.encodings import Json, encode_key, encode_transfer_body
from delmora_checker.record import get_time_ms

JSON_MEDIA_TYPE = "application/json"
# `client` is the certificate of member 7.
CERTIFICATES = ("client", "auditor", "prometheus", "misspelt")
ALL_ROLES = {"client", "auditor", "prometheus"}
ADDITIONAL_CERTIFICATES = """
issue -subj /CN=local -addext subjectAltName=IP:127.0.0.1 -keyout validator-0-key.pem -out validator-0.pem
issue -subj /CN=misspelt -addext subjectAltName=URI:urn:delmora:auditors \
  -keyout misspelt-key.pem -out misspelt.pem
issue -subj /CN=bank-8 -addext subjectAltName=URI:urn:delmora:member:8 -keyout stolen-key.pem -out stolen.pem
issue -subj /CN=all -addext subjectAltName=URI:urn:delmora:member:all -keyout all-key.pem -out all.pem
"""
SECRET = "confidential"


class TlsValidator:
    """One validator, which has finalized a batch with a transfer from, one to, and one not of member 7."""

    def __init__(self, devnet: Devnet) -> None:
        self.directory, self.tls_directory = devnet.directory, devnet.directory / "tls"
        with socket.create_server(("127.0.0.1", 0)) as api, socket.create_server(("127.0.0.1", 0)) as peer:
            ports = ["--api-port", api.getsockname()[1], "--peer-port", peer.getsockname()[1]]
        options = ["--dir", self.directory, "--seed", 1, "--genesis-time-ms", get_time_ms(), *ports]
        deploy = [BINARY, "testbed", "deploy", *options, "--listen-ip", "127.0.0.1", "127.0.0.1:us-east"]
        assert devnet.start_process(*deploy).wait() == 0
        manual = (PROJECT_DIRECTORY.parent / "docs/access.md").read_text()
        self.run_script(re.findall(r"```sh\n(create.*?)```", manual, re.DOTALL)[0] + ADDITIONAL_CERTIFICATES)
        config = self.directory / "validator-0/config.toml"
        config.write_text(
            config.read_text().replace("[api.tls]", '[api.tls]\nclient_crl_file = "../tls/crl.pem"')
        )
        devnet.start_process(BINARY, "validator", "--config", config)
        self.url = f"https://127.0.0.1:{ports[1]}"
        wait_until(lambda: self.send_request("client", "/readyz")[0] == 200, "the validator is ready")

        self.sent, self.received = self.create_transfer(7, 8, "sent"), self.create_transfer(8, 7, "received")
        self.foreign = self.create_transfer(8, 9, SECRET)
        request = {"transfers": [self.sent, self.foreign, self.received]}
        _, response = self.send_request("all", "/v1/transfers?timeout_ms=60000", request)
        self.slot = max(result["slot"] for result in json.loads(response)["results"])

    def run_script(self, script: str) -> None:
        subprocess.run(["bash", "-ec", script], cwd=self.tls_directory, check=True)

    def create_transfer(self, debtor: int, creditor: int, text: str) -> Json:
        transfer = {
            "debtor_member": debtor,
            "id": str(uuid.uuid4()),
            "creditor_member": creditor,
            "amount_minor": "1",
            "currency": "EUR",
            "expires_at_ms": get_time_ms() + 3_600_000,
        } | dict.fromkeys(("debtor_account", "creditor_account", "remittance"), text)
        seed = json.loads((self.directory / "members.json").read_bytes())["members"][debtor]["secret_key"]
        genesis = Configuration.load_genesis(self.directory / "genesis.json")
        return genesis.sign_transfer(transfer, SigningKey(bytes.fromhex(seed)))

    def send_request(
        self,
        certificate: str | None,
        path: str,
        body: Json | bytes | None = None,
        accept: str = JSON_MEDIA_TYPE,
    ) -> tuple[int | None, bytes]:
        """Returns the status, or None if the connection failed, and the body."""
        context = ssl.create_default_context(cafile=self.tls_directory / "ca.pem")
        if certificate:
            context.load_cert_chain(*(self.tls_directory / f"{certificate}{end}.pem" for end in ("", "-key")))
        content_type = BINARY_MEDIA_TYPE if isinstance(body, bytes) else JSON_MEDIA_TYPE
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        request = urllib.request.Request(
            self.url + path, data, {"Content-Type": content_type, "Accept": accept}
        )
        try:
            with open_url(request, timeout=WAIT_TIMEOUT_S, context=context) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError:
            return None, b""

    def list_requests(self) -> list[tuple[str, Json | bytes | None, set[str]]]:
        """Returns the path, the body and the permitted certificates of each request."""
        sent, foreign, slots = self.sent, self.foreign, f"?from=1&to={self.slot}"
        public_paths = ["/v1/status", "/v1/genesis", "/v1/configuration", "/v1/configuration/proofs"]
        public_paths += [
            f"/v1/checkpoints/{self.slot}?timeout_ms=60000",
            "/v1/slots?timestamp_ms=0",
            "/openapi.json",
        ]
        return [
            ("/v1/transfers", {"transfers": [sent]}, {"client"}),
            ("/v1/transfers", {"transfers": [sent, foreign | {"amount_minor": "2"}]}, set()),
            ("/v1/transfers", encode_transfer_body(foreign) + bytes.fromhex(foreign["signature"]), set()),
            (f"/v1/transfers/7/{sent['id']}", None, {"client", "auditor"}),
            (f"/v1/transfers/7/{foreign['id']}", None, {"client", "auditor"}),
            (f"/v1/transfers/8/{foreign['id']}", None, {"auditor"}),
            ("/v1/lookups", encode_key(sent), {"client", "auditor"}),
            ("/v1/lookups?receipts=false", encode_key(sent) + encode_key(foreign), {"auditor"}),
            (
                "/v1/lookups?deadlines=true",
                encode_key(sent) + bytes(8) + encode_key(foreign) + bytes(8),
                {"auditor"},
            ),
            (f"/v1/slots/{self.slot}/proof", None, {"client", "auditor", "prometheus"}),
            (f"/v1/members/7/statement{slots}", None, {"client", "auditor"}),
            (f"/v1/members/8/statement{slots}", None, {"auditor"}),
            (f"/v1/blocks/{self.slot}", None, {"auditor"}),
            (f"/v1/blocks{slots}", None, {"auditor"}),
            (f"/v1/block-summaries{slots}", None, {"auditor", "prometheus"}),
            *((path, None, {"prometheus"}) for path in ("/metrics", "/")),
            *((path, None, ALL_ROLES) for path in public_paths),
            *((path, None, set(CERTIFICATES)) for path in ("/livez", "/readyz")),
        ]


@pytest.fixture(scope="module")
def validator(tmp_path_factory: pytest.TempPathFactory) -> Iterator[TlsValidator]:
    with closing(Devnet(tmp_path_factory.mktemp("access") / "network")) as devnet:
        yield TlsValidator(devnet)


@pytest.mark.parametrize("accept", [JSON_MEDIA_TYPE, f"{RESULTS_MEDIA_TYPE}, {BINARY_MEDIA_TYPE}"])
@pytest.mark.parametrize("certificate", CERTIFICATES)
def test_role_reads_only_its_own_data(validator: TlsValidator, certificate: str, accept: str) -> None:
    responses = b""
    for path, body, permitted in validator.list_requests():
        status, response = validator.send_request(certificate, path, body, accept)
        # A slow disk makes a validator unready for a moment.
        assert status == (200 if certificate in permitted else 403) or (path, status) == ("/readyz", 503), (
            path
        )
        responses += response
    has_secret = SECRET.encode() in responses or SECRET.encode().hex().encode() in responses
    assert has_secret == (certificate == "auditor")


def test_statement_lists_sent_and_received_transfers(validator: TlsValidator) -> None:
    _, response = validator.send_request("client", f"/v1/members/7/statement?to={validator.slot}")
    entries = [frame["entries"] for frame in map(json.loads, response.splitlines()) if "entries" in frame]
    assert [body["remittance"] for entry in entries for body in entry["transfers"]] == ["sent", "received"]


def test_client_without_a_certificate_is_refused(validator: TlsValidator) -> None:
    status, body = validator.send_request(None, "/v1/status")
    assert status == 403
    assert b"no client certificate" in body
    assert validator.send_request(None, "/livez") == (200, b"ok\n")


def test_revocation_needs_no_restart(validator: TlsValidator) -> None:
    assert validator.send_request("stolen", "/v1/status")[0] == 200
    validator.run_script("openssl ca -config ca.conf -revoke stolen.pem")
    validator.run_script("openssl ca -config ca.conf -gencrl -out crl.pem")
    wait_until(lambda: validator.send_request("stolen", "/v1/status")[0] is None, "the revocation applies")
    assert validator.send_request("client", "/v1/status")[0] == 200
