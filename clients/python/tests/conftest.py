"""A devnet (DELMORA_BINARY), and proxies in front of it that alter its responses."""

import json
import os
import socket
import ssl
import subprocess
import threading
import time
from contextlib import contextmanager
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import httpx
import pytest

from delmora import Network, Transfer


@contextmanager
def run_devnet(directory, *options):
    binary = os.environ["DELMORA_BINARY"]

    def sign_transfer(**fields):
        defaults = {"debtor_member": 0, "creditor_member": 1, "amount_minor": 1250, "currency": "EUR"}
        transfer = Transfer(**defaults | {"remittance": "café"} | fields)
        return transfer.sign(network.genesis, network.secret_keys[0])

    def run_command(*arguments):
        command = [binary, *arguments, "--devnet", directory]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    with subprocess.Popen([binary, "devnet", "--dir", directory, *options]) as process:
        try:
            while not (directory / "devnet.json").exists():
                assert process.poll() is None
                time.sleep(0.1)
            network = Network.load_devnet(directory)
            yield SimpleNamespace(
                **vars(network),
                directory=directory,
                pids=[entry["pid"] for entry in json.loads((directory / "devnet.json").read_text())["validators"]],
                sign_transfer=sign_transfer,
                run_command=run_command,
            )
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def devnet(tmp_path_factory):
    with run_devnet(tmp_path_factory.mktemp("devnet") / "net") as network:
        yield network


@pytest.fixture
def short_window_devnet(tmp_path):
    with run_devnet(tmp_path / "net", "--deduplication-window-ms", "20000") as network:
        yield network


@pytest.fixture
def version_1_network(tmp_path):
    """One validator whose genesis has protocol version 1. Its directory holds bank.toml."""
    binary = os.environ["DELMORA_BINARY"]

    def run_commands(*commands):
        for command in commands:
            subprocess.run([binary, *command.split()], cwd=tmp_path, check=True)

    with socket.create_server(("127.0.0.1", 0)) as peer, socket.create_server(("127.0.0.1", 0)) as api:
        peer_address, api_address = (f"127.0.0.1:{server.getsockname()[1]}" for server in (peer, api))
    run_commands(
        f"keygen validator --region eu-west --address {peer_address}",
        "keygen member --id 0",
        f"genesis roster --genesis-time {datetime.now(UTC).isoformat()}",
    )
    roster_path = tmp_path / "exchange/roster.json"
    roster = json.loads(roster_path.read_text())
    del roster["parameters"]["deduplication_window_ms"]
    roster_path.write_text(json.dumps(roster))
    run_commands("genesis deal", "genesis confirm", "genesis finish")
    (tmp_path / "validator.toml").write_text(f"""
        genesis_file = "genesis.json"
        key_file = "validator-key.json"
        data_dir = "data"
        network.listen = "{peer_address}"
        api.listen = "{api_address}"
    """)
    (tmp_path / "bank.toml").write_text(f"""
        genesis_file = "genesis.json"
        key_file = "member-key.json"
        state_directory = "state"
        endpoints = [{{ validator = 0, url = "http://{api_address}" }}]
    """)
    run_commands("init --config validator.toml")
    with subprocess.Popen([binary, "validator", "--config", "validator.toml"], cwd=tmp_path) as process:
        try:
            yield Network.load_config_file(tmp_path / "bank.toml")
        finally:
            process.terminate()


@pytest.fixture
def start_proxy(devnet):
    """Starts a proxy of validator 0. `rewrite_body` returns a response's new body, or an iterator of chunks.

    Block streams end at `last_slot`. `intercept_path` may return the response to a path, which is then not forwarded.
    """
    servers = []

    def start_server(rewrite_body, *, last_slot=1, intercept_path=lambda _: None, tls: ssl.SSLContext | None = None):
        class Handler(BaseHTTPRequestHandler):
            def forward_request(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                headers = {name: self.headers[name] for name in ("Accept", "Content-Type")}
                is_endless = self.path.startswith("/v1/blocks?") and "&to=" not in self.path
                url = devnet.urls[0] + self.path + (f"&to={last_slot}" if is_endless else "")
                response = intercept_path(self.path) or httpx.request(
                    self.command, url, content=body, headers=headers, trust_env=False
                )
                self.send_response(response.status_code)
                for name in {"Retry-After", "Location", "Set-Cookie"}:
                    if name in response.headers:
                        self.send_header(name, response.headers[name])
                self.end_headers()
                rewritten = rewrite_body(response.content)
                try:
                    for chunk in [rewritten] if isinstance(rewritten, bytes) else rewritten:
                        self.wfile.write(chunk)
                except ConnectionError:
                    pass

            do_GET = do_POST = forward_request

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        servers.append(server)
        threading.Thread(target=server.serve_forever).start()
        return f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}"

    yield start_server
    for server in servers:
        server.shutdown()
        server.server_close()
