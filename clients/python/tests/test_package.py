"""The package's types, version, licence and dependencies."""

import subprocess
import sys
import tomllib

from devnet import ROOT

import delmora

PACKAGE = ROOT / "clients/python"
WORKSPACE = tomllib.loads((ROOT / "Cargo.toml").read_text())


def test_the_stub_matches_the_native_module(tmp_path):
    command = [sys.executable, "-m", "mypy.stubtest", "delmora._native"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_both_clients_have_the_same_calls():
    blocking, asynchronous = (
        {name for name in dir(item) if name[0] != "_"} for item in (delmora.Client, delmora.AsyncClient)
    )
    assert blocking == asynchronous


def test_the_version_and_the_licence_are_those_of_the_workspace():
    assert delmora.__version__ == WORKSPACE["workspace"]["package"]["version"]
    assert (PACKAGE / "LICENSE").read_text() == (ROOT / "LICENSE").read_text()


def test_the_profile_of_the_wheel_unwinds():
    profile = tomllib.loads((PACKAGE / "pyproject.toml").read_text())["tool"]["maturin"]["profile"]
    assert WORKSPACE["profile"][profile]["panic"] == "unwind"


def list_linked_crates(directory):
    names = [
        name
        for name in tomllib.loads((directory / "Cargo.toml").read_text()).get("dependencies", ())
        if "delmora" in name
    ]
    paths = (ROOT / WORKSPACE["workspace"]["dependencies"][name]["path"] for name in names)
    return set(names).union(*map(list_linked_crates, paths))


def test_the_module_links_no_part_of_the_validator():
    expected = {f"delmora-{name}" for name in ("banking", "client", "execution", "tcp", "types")}
    assert list_linked_crates(PACKAGE) == expected
