"""Keys in a PKCS#11 token. These tests need Debian's package softhsm2."""

import ctypes
import os
import pickle
import subprocess
import sys
import textwrap
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from devnet import build_transfer, run_binary, run_devnet

from delmora import Network, Pkcs11Key, SigningError, Status, Transfer, generate_transfer_id

MODULE = "/usr/lib/softhsm/libsofthsm2.so"
PIN = "correct-pin"
MEMBER = 70


@pytest.fixture(scope="module")
def directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """It holds bank.toml, for a member whose key is in a token."""
    directory = tmp_path_factory.mktemp("pkcs11")
    (directory / "tokens").mkdir()
    (directory / "softhsm.conf").write_text(f"directories.tokendir = {directory}/tokens\n")
    (directory / "pin").touch(mode=0o600)
    (directory / "pin").write_text(PIN)
    with pytest.MonkeyPatch.context() as patch, run_devnet(directory / "devnet") as devnet:
        patch.setenv("SOFTHSM2_CONF", str(directory / "softhsm.conf"))
        subprocess.check_call(f"softhsm2-util --init-token --free --label bank --so-pin officer --pin {PIN}".split())
        options = f"--pkcs11-module {MODULE} --token-label bank --key-label pay --pin-file pin"
        run_binary("keygen", "member", "--id", MEMBER, *options.split(), directory=directory)
        devnet.apply_change("--add-member", f"{directory}/exchange/members/{MEMBER}.json")
        (directory / "bank.toml").write_text(f"""
            genesis_file = "devnet/genesis.json"
            key_file = "member-key.json"
            state_directory = "state"
            endpoints = [{{ validator = 0, url = "{devnet.urls[0]}" }}]
        """)
        yield directory


def build_transfers(count: int) -> list[Transfer]:
    return [build_transfer(debtor_member=MEMBER, id=generate_transfer_id()) for _ in range(count)]


def end_all_sessions() -> None:
    """Have the effect of a restart of the device."""
    assert ctypes.CDLL(MODULE).C_Finalize(None) == 0


def test_a_token_signs_payments_and_cancellations(directory: Path) -> None:
    network = Network.load_config_file(directory / "bank.toml")
    key = network.secret_keys[MEMBER]
    assert isinstance(key, Pkcs11Key)
    signed = network.sign_transfers(build_transfers(300))
    signed.append(build_transfers(1)[0].sign(network.genesis, pickle.loads(pickle.dumps(key))))
    with network.create_client() as client:
        assert {result.status for result in client.submit_transfers(signed)} == {Status.FINALIZED}
        assert client.cancel_transfers(MEMBER, [generate_transfer_id()])[0].status == Status.CANCELLED


def test_signing_continues_after_lost_sessions_a_corrected_pin_and_a_fork(directory: Path) -> None:
    network, transfers = Network.load_config_file(directory / "bank.toml"), build_transfers(2)
    expected = network.sign_transfers(transfers)
    end_all_sessions()
    assert network.sign_transfers(transfers) == expected

    end_all_sessions()
    (directory / "pin").write_text("incorrect-pin")
    with pytest.raises(SigningError, match="the token refused the PIN") as error:
        network.sign_transfers(transfers)
    assert "incorrect-pin" not in str(error.value)
    # A second login with that PIN would count toward a lockout, so the token is not even searched.
    end_all_sessions()
    (directory / "tokens").rename(directory / "moved")
    (directory / "tokens").mkdir()
    with pytest.raises(SigningError, match="the token refused the PIN"):
        network.sign_transfers(transfers)
    end_all_sessions()
    (directory / "moved").replace(directory / "tokens")
    (directory / "pin").write_text(PIN)
    assert network.sign_transfers(transfers) == expected

    if (pid := os.fork()) == 0:
        try:
            os._exit(network.sign_transfers(transfers) != expected)
        finally:
            os._exit(2)
    assert os.waitpid(pid, 0)[1] == 0


@pytest.fixture
def run_program(directory: Path, tmp_path: Path) -> Callable[[str], None]:
    """It runs a program in `tmp_path`, in which `sign()` uses a new key object and the module faulty_token.c."""
    # This stores the proof that adds the member, which `Transfer.sign` does not fetch.
    Network.load_config_file(directory / "bank.toml").sign_transfers(build_transfers(1))
    source = Path(__file__).parents[3] / "tests/gateway/faulty_token.c"
    subprocess.check_call(["cc", "-shared", "-fPIC", "-o", tmp_path / "module.so", source])
    (tmp_path / "pin").touch(mode=0o600)
    (tmp_path / "pin").write_text(PIN)
    prelude = f"""
        import os, threading, time, pytest, delmora
        from pathlib import Path
        network = delmora.Network.load_config_file("{directory}/bank.toml")
        public_key = network.secret_keys[{MEMBER}].__getnewargs__()[-1]
        def sign():
            key = delmora.Pkcs11Key(Path("module.so").resolve(), "bank", "pay", Path("pin"), public_key)
            fields = dict(debtor_member={MEMBER}, creditor_member=0, amount_minor=1, currency="EUR")
            delmora.Transfer(id=delmora.generate_transfer_id(), **fields).sign(network.genesis, key)
        def read_calls():
            return Path("calls").read_text() if Path("calls").exists() else ""
    """

    def run_source(text: str) -> None:
        command = [sys.executable, "-c", textwrap.dedent(prelude) + textwrap.dedent(text)]
        environment = os.environ | {"FAULTY_TOKEN_DIRECTORY": str(tmp_path)}
        subprocess.run(command, cwd=tmp_path, env=environment, timeout=90, check=True)

    return run_source


def test_a_process_and_its_child_try_a_refused_pin_once(run_program: Callable[[str], None]) -> None:
    run_program("""
        Path("pin").write_text("incorrect-pin")
        for attempt in range(3):
            if attempt == 2 and os.fork():
                assert os.wait()[1] == 0
            with pytest.raises(delmora.SigningError, match="refused the PIN"):
                sign()
        assert read_calls().count("login") == 1
    """)


def test_a_child_that_is_forked_during_a_login_initializes_the_module(run_program: Callable[[str], None]) -> None:
    run_program("""
        Path("slow").touch()
        threading.Thread(target=sign).start()
        while "login" not in read_calls():
            time.sleep(0.01)
        if os.fork() == 0:
            import signal
            signal.alarm(30)
            sign()
            os._exit(f"initialize {os.getpid()}" not in read_calls())
        assert os.wait()[1] == 0
    """)


def test_a_hung_login_times_out_and_blocks_neither_later_calls_nor_the_exit(run_program: Callable[[str], None]) -> None:
    run_program("""
        sign()
        Path("removed").touch()
        with pytest.raises(delmora.SigningError, match="DeviceRemoved"):
            sign()
        Path("removed").rename("hung_login")
        with pytest.raises(delmora.SigningError, match="no answer within 10"):
            sign()
        Path("hung_login").unlink()
        sign()
    """)
