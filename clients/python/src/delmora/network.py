"""Where a program finds genesis, validators and member keys: a devnet or a bank's config file."""

import json
import os
import ssl
import tomllib
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Self

from .client import Client
from .genesis import Genesis
from .history import load_configurations, trust_configuration
from .pool import UnavailableError
from .transfer import MembershipError, SignedTransfer, Transfer, sign_transfers

CONFIGURATION_TIMEOUT_S = 5
CONFIG_FIELDS = {"genesis_file", "key_file", "endpoints", "tls", "state_directory", "trusted_configuration"}


def get_default_state_directory() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state", "delmora")


def read_secret_file(path: Path) -> bytes:
    """Raise PermissionError if users outside the owner's group may read `path`. Windows has no such mode."""
    mode = path.stat().st_mode & 0o777
    if os.name == "posix" and mode & 0o004:
        raise PermissionError(f"{path}: mode {mode:04o} lets every user read a secret key; expected 0600")
    return path.read_bytes()


@dataclass(frozen=True)
class Network:
    """`secret_keys` holds the 32-byte Ed25519 seeds by member."""

    genesis: Genesis
    urls: list[str]
    tls: ssl.SSLContext | None = None
    secret_keys: dict[int, bytes] = field(default_factory=dict, repr=False)

    @classmethod
    def load_devnet(cls, directory: str | PathLike[str] = "devnet") -> Self:
        """Read the directory of a running `delmora devnet`."""
        devnet = json.loads(Path(directory, "devnet.json").read_bytes())
        return cls(
            load_configurations(Genesis.load(Path(directory, "genesis.json")), Path(directory, "client-state")),
            [validator["api_url"] for validator in devnet["validators"]],
            secret_keys={member["id"]: bytes.fromhex(member["secret_key"]) for member in devnet["members"]},
        )

    @classmethod
    def load_config_file(cls, path: str | PathLike[str]) -> Self:
        """Read the TOML file that the `delmora` commands take as --config."""
        config, directory = tomllib.loads(Path(path).read_text("utf-8-sig")), Path(path).parent
        if unknown_names := config.keys() - CONFIG_FIELDS:
            raise ValueError(f"{path}: unknown fields {sorted(unknown_names)}")
        try:
            endpoints, tls, secret_keys = config["endpoints"], None, {}
            # A repeated validator would count twice towards f + 1.
            if len({endpoint["validator"] for endpoint in endpoints}) < len(endpoints):
                raise ValueError(f"{path}: a validator is listed twice in endpoints")
            if files := config.get("tls"):
                tls = ssl.create_default_context(cafile=directory / files["ca_file"])
                tls.load_cert_chain(directory / files["certificate_file"], directory / files["key_file"])
            if "key_file" in config:
                key = json.loads(read_secret_file(directory / config["key_file"]))
                secret_keys[key["id"]] = bytes.fromhex(key["secret_key"])
            genesis = Genesis.load(directory / config["genesis_file"])
            load_configurations(genesis, directory / (config.get("state_directory") or get_default_state_directory()))
            if trusted := config.get("trusted_configuration"):
                trust_configuration(genesis, trusted["number"], trusted["hash"])
            return cls(genesis, [endpoint["url"] for endpoint in endpoints], tls, secret_keys)
        except KeyError as error:
            raise ValueError(f"{path} or its key_file lacks the field {error}") from error

    def sign_transfer(self, transfer: Transfer) -> SignedTransfer:
        return self.sign_transfers([transfer])[0]

    def sign_transfers(self, transfers: Iterable[Transfer]) -> list[SignedTransfer]:
        """Sign in bundles. If the known configuration refuses a member or key, validators are asked for a later one."""
        transfers = list(transfers)
        with suppress(MembershipError):
            return sign_transfers(self.genesis, transfers, self.secret_keys)
        with suppress(UnavailableError), self.create_client(timeout_s=CONFIGURATION_TIMEOUT_S) as client:
            client.fetch_configuration()
        return sign_transfers(self.genesis, transfers, self.secret_keys)

    def create_client(self, *, timeout_s: float = 60) -> Client:
        return Client(self.genesis, self.urls, tls=self.tls, timeout_s=timeout_s)
