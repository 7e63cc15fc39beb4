"""The calls of a client, as coroutines."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from os import PathLike
from pathlib import Path
from typing import Self, TextIO
from uuid import UUID

from . import _native
from ._native import Pkcs11Key, SignedTransfer
from .daemon_threads import convert_id, select_keys
from .errors import UnavailableError
from .follower import AsyncFollower
from .genesis import Configuration, Genesis
from .receipt_file import append_receipts
from .records import Block, Proof, Result, StatementPart
from .tasks import AsyncioWaiter, Waiter
from .transfer import Transfer, convert_transfers


@dataclass(frozen=True)
class TlsFiles:
    """The PEM files for mutual TLS. Each new connection reads them again, so a renewal needs no restart."""

    ca_file: str | PathLike[str]
    certificate_file: str | PathLike[str]
    key_file: str | PathLike[str]


def resolve_tls_files(tls: TlsFiles) -> tuple[Path, Path, Path]:
    if not isinstance(tls, TlsFiles):
        raise TypeError(
            f"tls has the type {type(tls).__name__}, expected delmora.TlsFiles(ca_file, certificate_file, key_file). "
            "In place of an ssl.SSLContext, pass the files that it loaded"
        )
    return Path(tls.ca_file).absolute(), Path(tls.certificate_file).absolute(), Path(tls.key_file).absolute()


class AsyncClient:
    """`urls` lists distinct validators, the nearest first.

    With `validator_indexes`, by URL, failover prefers other regions. `secret_keys` holds the 32-byte Ed25519 seeds by
    member, for cancellations and migrations. Any number of tasks, event loops and threads may share a client.
    History is read from `observer_urls` first. With an empty `urls`, they serve every read, and nothing is submitted.
    Every call may be cancelled. Transfers that were passed to it may still take effect.
    """

    _waiter: Waiter = AsyncioWaiter()

    def __init__(
        self,
        genesis: Genesis,
        urls: Sequence[str],
        *,
        tls: TlsFiles | None = None,
        timeout_s: float = 60,
        secret_keys: Mapping[int, bytes | Pkcs11Key] | None = None,
        validator_indexes: Mapping[str, int] | None = None,
        observer_urls: Sequence[str] = (),
        has_ledger_ids: bool = False,
    ) -> None:
        if isinstance(observer_urls, str):
            raise ValueError("observer_urls must be a list")
        if isinstance(urls, str) or not (urls or observer_urls) or len({url.rstrip("/") for url in urls}) < len(urls):
            raise ValueError("urls must be a non-empty list without repeats")
        endpoints = [((validator_indexes or {}).get(url), url) for url in urls]
        tls_paths = None if tls is None else resolve_tls_files(tls)
        self._client = _native.Client(genesis, endpoints, list(observer_urls), tls_paths, timeout_s, has_ledger_ids)
        self._genesis, self._secret_keys = genesis, secret_keys or {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Make later calls raise RuntimeError. The connections close when the running calls have ended."""
        self._client.close()

    async def submit_transfers(self, transfers: Iterable[SignedTransfer]) -> list[Result]:
        """Return the result of each transfer. Submitting one again is always safe.

        A debtor that has to migrate its ids does so first, if the client has its key.
        """
        transfers = list(transfers)
        keys = select_keys(self._secret_keys, (transfer.debtor_member for transfer in transfers))
        try:
            return await self._waiter.run_task(self._client.submit_transfers(transfers, keys))
        except UnavailableError as error:
            error.transfers = transfers
            raise

    async def look_up_transfers(
        self, debtor_member: int, ids: Iterable[UUID], *, expires_at_ms: int | Iterable[int] | None = None
    ) -> list[Result]:
        """Return the state of each id, whatever content used it.

        `expires_at_ms`, one for all ids or one for each, is the signed value. It lets validators prove that this
        attempt is EXPIRED, and makes a use of the id before its date a DUPLICATE.
        """
        ids = list(map(convert_id, ids))
        expiries_ms = [expires_at_ms] * len(ids) if isinstance(expires_at_ms, int) else list(expires_at_ms or ())
        if expires_at_ms is not None and len(expiries_ms) != len(ids):
            raise ValueError(f"expires_at_ms has {len(expiries_ms)} items, expected one for each of {len(ids)} ids")
        return await self._waiter.run_task(self._client.look_up_transfers(debtor_member, ids, expiries_ms))

    async def check_transfers(self, transfers: Iterable[Transfer]) -> list[Result]:
        """Look up each transfer and its renewal, and compare the content. Nothing is submitted."""
        return await self._waiter.run_task(self._client.check_transfers(convert_transfers(transfers)))

    async def renew_transfers(
        self, transfers: Iterable[Transfer], expires_at_ms: int, secret_keys: Mapping[int, bytes | Pkcs11Key]
    ) -> list[SignedTransfer | Result]:
        """Sign each transfer again with the later `expires_at_ms`, if it provably expired.

        Any other transfer gets the result that prevents that. A dated id whose range has ended is replaced by one that
        is derived from it. Repeating the call with the same `transfers` never pays twice.
        """
        transfers = convert_transfers(transfers)
        keys = select_keys(secret_keys, (transfer.debtor_member for transfer in transfers))
        return await self._waiter.run_task(self._client.renew_transfers(transfers, expires_at_ms, keys))

    async def cancel_transfers(self, debtor_member: int, ids: Iterable[UUID]) -> list[Result]:
        """Make sure that no attempt with one of `ids` takes effect later. The client needs the debtor's key.

        A result is CANCELLED, or FINALIZED if the payment came first. The payment is open unless `is_final`.
        A gateway pays some UETRs under other ids. So for a member with one, an unused id stays INDETERMINATE
        unless the client's `has_ledger_ids` states that `ids` are those that were signed.
        """
        ids, keys = list(map(convert_id, ids)), select_keys(self._secret_keys, [debtor_member])
        return await self._waiter.run_task(self._client.cancel_transfers(debtor_member, ids, keys))

    async def migrate_member(self, member: int) -> None:
        """Import the ids that `member` used before protocol version 4. The client needs its key.

        It continues where any machine has stopped, and returns at once if the member needs no migration.
        """
        await self._waiter.run_task(self._client.migrate_member(member, select_keys(self._secret_keys, [member])))

    async def write_receipts(self, file: TextIO, proofs: Iterable[Proof]) -> None:
        """Write and flush the receipts, then append their anchors, which keep them valid under later validator sets.

        After an UnavailableError, the file has all receipts.
        """
        await append_receipts(self._waiter, file, proofs, self._client)

    async def fetch_configuration(self) -> Configuration:
        """Ask the validators for later configurations, and return the latest that any proves."""
        await self._waiter.run_task(self._client.fetch_configuration())
        return self._genesis.configuration

    async def get_finalized_slot(self) -> int:
        """Return the highest slot that a listed validator proves.

        It waits for each validator's answer or timeout, unless one proves a block that is stamped after the call.
        """
        return await self._waiter.run_task(self._client.get_finalized_slot())

    def follow_blocks(self, from_slot: int = 1, to_slot: int | None = None) -> AsyncFollower[Block]:
        """Yield each block through `to_slot` once, in slot order, after a chain proof confirms it.

        After `timeout_s` without a block, it raises UnavailableError, or without `to_slot` logs a warning and waits.
        """
        return AsyncFollower(self._waiter, self._client.open_blocks, from_slot, to_slot)

    def follow_statement(
        self, member: int, from_slot: int = 1, to_slot: int | None = None
    ) -> AsyncFollower[StatementPart]:
        """Yield the transfers that `member` sent or received through `to_slot`, in parts that are proved complete.

        It waits like `follow_blocks`, and raises LookupError for an unknown member or a slot of protocol version 1.
        """
        return AsyncFollower(self._waiter, partial(self._client.open_statement, member), from_slot, to_slot)
