"""Where a program finds genesis, validators and member keys: a devnet or a bank's config file."""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Self, TypeVar

from . import _native
from ._native import Pkcs11Key, SignedTransfer
from .async_client import AsyncClient, TlsFiles
from .client import Client
from .errors import MembershipError, UnavailableError
from .genesis import Genesis
from .transfer import Transfer, sign_transfers

AnyClient = TypeVar("AnyClient", Client, AsyncClient)

CONFIGURATION_TIMEOUT_S = 5


@dataclass(frozen=True)
class Network:
    """`secret_keys` holds an Ed25519 seed or a token by member, and `validator_indexes` the validator of each URL."""

    genesis: Genesis
    urls: list[str]
    tls: TlsFiles | None = None
    secret_keys: dict[int, bytes | Pkcs11Key] = field(default_factory=dict, repr=False)
    validator_indexes: dict[str, int] = field(default_factory=dict)
    observer_urls: list[str] = field(default_factory=list)

    @classmethod
    def load_devnet(cls, directory: str | PathLike[str] = "devnet") -> Self:
        """Read the directory of a running `delmora devnet`."""
        # Unlike the native module, this raises FileNotFoundError.
        Path(directory, "devnet.json").stat()
        return cls._from_fields(_native.load_devnet(Path(directory).absolute()))

    @classmethod
    def load_config_file(cls, path: str | PathLike[str]) -> Self:
        """Read the TOML file that the `delmora` commands take as --config."""
        return cls._from_fields(_native.load_config_file(Path(path).absolute()))

    @classmethod
    def _from_fields(cls, fields: "_native._NetworkFields") -> Self:
        genesis_arguments, endpoints, observer_urls, tls_paths, secret_keys = fields
        urls, indexes = [url for _, url in endpoints], {url: index for index, url in endpoints}
        tls = TlsFiles(*tls_paths) if tls_paths else None
        return cls(Genesis(*genesis_arguments), urls, tls, secret_keys, indexes, observer_urls)

    def sign_transfer(self, transfer: Transfer) -> SignedTransfer:
        """Like `sign_transfers`, with a signature of its own."""
        return self.sign_transfers([transfer])[0]

    def sign_transfers(self, transfers: Iterable[Transfer]) -> list[SignedTransfer]:
        """Sign in bundles. If the known configuration refuses a member or key, validators are asked for a later one."""
        transfers = list(transfers)
        with suppress(MembershipError):
            return sign_transfers(self.genesis, transfers, self.secret_keys)
        with suppress(UnavailableError), self.create_client(timeout_s=CONFIGURATION_TIMEOUT_S) as client:
            client.fetch_configuration()
        return sign_transfers(self.genesis, transfers, self.secret_keys)

    def create_client(self, *, timeout_s: float = 60, has_ledger_ids: bool = False) -> Client:
        """Return a blocking client that has `secret_keys`."""
        return self._create_client(Client, timeout_s, has_ledger_ids)

    def create_async_client(self, *, timeout_s: float = 60, has_ledger_ids: bool = False) -> AsyncClient:
        """Return a client for asyncio that has `secret_keys`."""
        return self._create_client(AsyncClient, timeout_s, has_ledger_ids)

    def _create_client(self, client_class: type[AnyClient], timeout_s: float, has_ledger_ids: bool) -> AnyClient:
        return client_class(
            self.genesis,
            self.urls,
            tls=self.tls,
            timeout_s=timeout_s,
            has_ledger_ids=has_ledger_ids,
            secret_keys=self.secret_keys,
            validator_indexes=self.validator_indexes,
            observer_urls=self.observer_urls,
        )
