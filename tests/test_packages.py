"""The packages of DELMORA_PRODUCTION_BINARY each run the validators of a devnet of DELMORA_BINARY."""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
SCRIPT = ROOT / "scripts/build-packages.sh"
VALIDATOR_COUNT = 4


def run_command(*command, **options):
    result = subprocess.run(
        command, capture_output=True, text=True, check=False, timeout=300, **options
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


@contextlib.contextmanager
def start_process(*command, **options):
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    run_command(SCRIPT, directory, os.environ["DELMORA_PRODUCTION_BINARY"])
    return directory


def create_stopped_devnet(directory):
    command = [os.environ["DELMORA_BINARY"], "devnet", "--dir", directory / "devnet"]
    with start_process(*command) as process:
        while not (directory / "devnet/devnet.json").exists():
            assert process.poll() is None
            time.sleep(0.1)
        process.terminate()
        process.wait()


def check_payment(program, directory):
    """`program` is the command line of the packaged binary, which runs in `directory`."""
    create_stopped_devnet(directory)
    with contextlib.ExitStack() as stack:
        for index in range(VALIDATOR_COUNT):
            arguments = ["--config", f"devnet/validator-{index}/config.toml"]
            process = start_process(*program, "validator", *arguments, cwd=directory)
            stack.enter_context(process)
        payment = ["--to", "1", "--amount", "12.50", "--currency", "EUR"]
        output = run_command(*program, "transfer", "submit", *payment, cwd=directory)
    assert ": finalized in slot " in output


def test_the_debian_package_finalizes_a_payment(package_directory, tmp_path):
    (package,) = package_directory.glob("*.deb")
    run_command("dpkg-deb", "--extract", package, tmp_path)
    units = sorted(tmp_path.glob("lib/systemd/system/*"))
    assert [unit.name for unit in units] == sorted(
        unit.name for unit in ROOT.glob("deploy/*.service")
    )
    assert all("\nExecStart=/usr/bin/delmora " in unit.read_text() for unit in units)
    check_payment([tmp_path / "usr/bin/delmora"], tmp_path)


def test_the_image_finalizes_a_payment(package_directory, tmp_path):
    (archive,) = package_directory.glob("*.oci.tar")
    run_command("tar", "--extract", "--file", archive, "--directory", tmp_path)
    image = f"{tmp_path}:{archive.name.split('_')[1]}"
    run_command("umoci", "unpack", "--rootless", "--image", image, tmp_path / "bundle")
    config = json.loads((tmp_path / "bundle/config.json").read_text())
    root = tmp_path / "bundle/rootfs"
    container = "unshare --map-root-user --pid --kill-child --mount-proc --wd=/tmp"
    entry_point = config["process"]["args"][0]
    check_payment([*container.split(), f"--root={root}", entry_point], root / "tmp")


def test_a_binary_with_fault_injection_is_refused(tmp_path):
    command = [SCRIPT, tmp_path, os.environ["DELMORA_BINARY"]]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert "--no-default-features" in result.stderr
    assert not list(tmp_path.iterdir())
