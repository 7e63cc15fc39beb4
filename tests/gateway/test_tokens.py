"""Gateways and commands whose key is in a token that fails. They need softhsm2 and a C compiler."""

import dataclasses
import datetime
import signal
import subprocess
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from iso_messages import Payment, build_pacs008, post_message
from network import BINARY, WAIT_TIMEOUT_S, Network, Server, fetch_body, send_request, wait_until

PIN = "correct-pin"


@dataclasses.dataclass
class Token:
    """It has the signing key of member 0. Each file in `directory` turns on a fault of faulty_token.c."""

    network: Network
    directory: Path
    config_file: Path
    pin_file: Path

    def count_events(self, name: str) -> int:
        return (self.directory / "calls").read_text().split().count(name)

    def start_gateway(self) -> Server:
        return self.network.add_gateway(0, client_config_file=f'"{self.config_file}"')

    def submit_rows(self, row_count: int) -> subprocess.CompletedProcess[str]:
        rows = self.directory / "rows.csv"
        lines = (f"{uuid.uuid4()},1,1.00,EUR\n" for _ in range(row_count))
        rows.write_text("id,creditor_member,amount,currency\n" + "".join(lines))
        date = str(datetime.datetime.now(datetime.UTC).date())
        command = [BINARY, "transfer", "submit", str(rows), "--date", date, "--config", str(self.config_file)]
        return subprocess.run(command, capture_output=True, text=True, timeout=WAIT_TIMEOUT_S)


@pytest.fixture(scope="module")
def shared_token(shared_network: Network, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Token]:
    directory, pin_file = tmp_path_factory.mktemp("token"), shared_network.directory / "pin"
    (directory / "tokens").mkdir()
    (directory / "softhsm.conf").write_text(f"directories.tokendir = {directory}/tokens\n")
    pin_file.touch(mode=0o600)
    pin_file.write_text(PIN)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SOFTHSM2_CONF", str(directory / "softhsm.conf"))
        patch.setenv("FAULTY_TOKEN_DIRECTORY", str(directory))
        for command in [
            f"cc -shared -fPIC -o module.so {Path(__file__).with_name('faulty_token.c')}",
            f"softhsm2-util --init-token --free --label bank --so-pin officer --pin {PIN}",
            f"{BINARY} keygen member --id 0 --pkcs11-module module.so --token-label bank --key-label pay "
            f"--pin-file {pin_file}",
        ]:
            subprocess.run(command.split(), cwd=directory, check=True)
        shared_network.apply_change("--set-member-key", directory / "exchange/members/0.json")
        original = shared_network.directory / "gateway-0/bank.toml"
        lines = [line for line in original.read_text().splitlines() if not line.startswith("key_file")]
        config_file = original.with_name("token.toml")
        config_file.write_text("\n".join([f'key_file = "{directory}/member-key.json"', *lines]))
        yield Token(shared_network, directory, config_file, pin_file)


@pytest.fixture
def token(shared_token: Token, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Token]:
    monkeypatch.setenv("FAULTY_TOKEN_DIRECTORY", str(tmp_path))
    (tmp_path / "calls").touch()
    shared_token.pin_file.write_text(PIN)
    yield dataclasses.replace(shared_token, directory=tmp_path)
    for gateway in shared_token.network.added_gateways:
        gateway.kill_process()


@pytest.mark.parametrize(("pin", "exit_status"), [(PIN, 0), ("incorrect-pin", 3)])
def test_no_thread_is_in_the_module_at_the_exit(token: Token, pin: str, exit_status: int) -> None:
    token.pin_file.write_text(pin)
    assert token.submit_rows(300).returncode == exit_status


def test_a_session_limit_only_delays_a_file(token: Token) -> None:
    for fault in ("two_sessions", "slow"):
        (token.directory / fault).touch()
    result = token.submit_rows(2_000)
    assert result.returncode == 0, result.stderr
    assert token.count_events("session_refused") > 0


@pytest.mark.parametrize(
    ("fault", "expected"),
    [("removed", "C_GetTokenInfo returned DeviceRemoved"), ("final_try", "one more wrong PIN would lock the token")],
)
def test_a_command_names_the_fault_and_tries_no_pin(token: Token, fault: str, expected: str) -> None:
    (token.directory / fault).touch()
    result = token.submit_rows(1)
    assert (result.returncode, token.count_events("login")) == (3, 0)
    assert expected in result.stderr


def test_a_gateway_waits_for_a_corrected_pin(token: Token) -> None:
    token.pin_file.write_text("incorrect-pin")
    gateway = token.start_gateway()
    wait_until(lambda: b"refused the PIN" in send_request(f"{gateway.url}/readyz")[1], "/readyz names the PIN")
    assert token.count_events("login") == 1
    token.pin_file.write_text(PIN)
    wait_until(gateway.is_ready, "the gateway is ready")
    assert post_message(gateway.url, build_pacs008(Payment())) == ["ACSC"]


def test_a_gateway_finds_a_token_that_has_returned(token: Token) -> None:
    gateway = token.start_gateway()
    (token.directory / "removed").touch()
    wait_until(lambda: b"DeviceRemoved" in send_request(f"{gateway.url}/readyz")[1], "/readyz names the fault")
    (token.directory / "removed").unlink()
    wait_until(gateway.is_ready, "the gateway is ready")
    assert post_message(gateway.url, build_pacs008(Payment())) == ["ACSC"]


def test_a_gateway_pays_and_exits_while_earlier_signatures_hang(token: Token) -> None:
    gateway = token.start_gateway()
    assert post_message(gateway.url, build_pacs008(Payment())) == ["ACSC"]
    message = build_pacs008(*(Payment() for _ in range(1_500)))
    (token.directory / "hung_signature").touch()
    with ThreadPoolExecutor() as executor:
        answer = executor.submit(send_request, f"{gateway.url}/payments", message)
        wait_until(lambda: token.count_events("hung_signature") >= 9, "more calls hang than may run at once")
        (token.directory / "hung_signature").unlink()
        answer.result()
    wait_until(gateway.is_ready, "the gateway is ready")
    assert b"<TxSts>ACSC" in fetch_body(f"{gateway.url}/payments", build_pacs008(Payment()))
    gateway.send_signal(signal.SIGTERM)
    assert gateway.child and gateway.child.wait(WAIT_TIMEOUT_S) == 0
