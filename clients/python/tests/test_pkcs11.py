"""Keys in a PKCS#11 token. These tests need Debian's package softhsm2."""

import ctypes
import os
import pickle
import subprocess
from collections.abc import Iterator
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
