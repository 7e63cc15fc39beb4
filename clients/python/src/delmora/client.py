"""Submission and lookup, with failover."""

import math
import ssl
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from typing import Self, TextIO, TypeVar
from uuid import UUID

from . import follower, id_check, statement, tip
from .anchors import fetch_anchors
from .block import Block
from .configuration import Configuration
from .current_set import confirm_protocol_version
from .deadline import check_assumed_window, check_deadline, get_time_ms
from .failover import POLL_TIMEOUT_S, Submission, resolve_items
from .findings import MergedLookup, compute_claim_deadline_ms, convert_lookup
from .genesis import Genesis
from .history import store_proofs
from .late_answers import add_late_answers
from .pool import Pool, UnavailableError
from .receipt_file import Proof, write_anchored_receipts
from .response import Answer, Status
from .statement_absences import prove_absences
from .submission_check import find_refusals
from .transfer import SignedTransfer, Transfer, encode_transfers, generated_ids
from .use_search import hedge_search
from .verdict import KEY_BYTES, Result, verify_submission

T = TypeVar("T")
R = TypeVar("R")

CHUNK_SIZE = 1000
SUBMISSION_THREAD_COUNT = 16
LOOKUP_THREAD_COUNT = 4
# If most ids at this distance share a slot, a lookup needs no sorting.
SAMPLE_INTERVAL = 100
# Searches within this time after a confirmation of protocol version 1 share it.
CONFIRMATION_INTERVAL_S = 10


def map_chunks(process_chunk: Callable[[list[T]], list[R]], items: list[T], thread_count: int) -> list[R]:
    chunks = (items[start : start + CHUNK_SIZE] for start in range(0, len(items), CHUNK_SIZE))
    errors: list[Exception] = []

    def process_unless_failed(chunk: list[T]) -> list[R]:
        # A chunk that starts after a timeout would wait for a second one.
        if errors:
            raise errors[0]
        try:
            return process_chunk(chunk)
        except Exception as error:
            errors.append(error)
            raise

    with ThreadPoolExecutor(thread_count) as executor:
        return [result for results in executor.map(process_unless_failed, chunks) for result in results]


def check_first_slot(from_slot: int) -> None:
    if from_slot < 1:
        raise ValueError(f"from_slot is {from_slot}, but slots count from 1")


class Client:
    """`urls` lists distinct validators: the nearest first, then others with the regions alternating.

    Threads may share a client.
    """

    def __init__(
        self, genesis: Genesis, urls: Sequence[str], *, tls: ssl.SSLContext | None = None, timeout_s: float = 60
    ) -> None:
        self._genesis, self._pool = genesis, Pool(genesis, urls, tls, timeout_s)
        self._confirmed_until = -math.inf

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._pool.close()

    def submit_transfers(self, transfers: Iterable[SignedTransfer], *, reuse_ids: bool = False) -> list[Result]:
        """Wait until each transfer is proved FINALIZED, DUPLICATE, CONFLICT or EXPIRED, or is INDETERMINATE.

        It first searches three windows for earlier uses of each id, but of a UUIDv4 or a new UUIDv7 only up to one
        a second. `reuse_ids` omits that, so a forgotten id is paid again
        (journal/bugs/kb4-plain-submission-pays-a-new-date.md).
        """
        transfers = list(transfers)
        # Version 1 allowed any expiry, so such a transfer may already have taken effect.
        if self._genesis.configuration.protocol_version > 1:
            deadlines_ms = (transfer.get_deadline_ms(self._genesis) or 0 for transfer in transfers)
            check_deadline(self._genesis, max(deadlines_ms, default=0))
        try:
            is_searched = not reuse_ids and any(transfer.get_key()[4:] not in generated_ids for transfer in transfers)
            self._confirm_window(is_searched=is_searched)
            refusals = {} if reuse_ids else find_refusals(self._create_reader(), transfers)
            payable = [transfer for index, transfer in enumerate(transfers) if index not in refusals]
            results = iter(map_chunks(self._submit_chunk, payable, SUBMISSION_THREAD_COUNT))
            return [refusals.get(index) or next(results) for index in range(len(transfers))]
        except UnavailableError as error:
            error.transfers = transfers
            raise

    def look_up_transfers(
        self, debtor_member: int, ids: Iterable[UUID], *, expires_at_ms: int | Iterable[int] | None = None
    ) -> list[Result]:
        """Return FINALIZED for each id, or an unproved status once f + 1 validators, or all that answer, lack it.

        `expires_at_ms`, one for all ids or one for each, is the signed value. It lets validators find a transfer of any
        age, and prove EXPIRED. With it, a use of the id under another deadline is INDETERMINATE, with `other_use`.
        """
        queries = [debtor_member.to_bytes(4) + id.bytes for id in ids]
        if expires_at_ms is not None:
            expiries = [expires_at_ms] * len(queries) if isinstance(expires_at_ms, int) else expires_at_ms
            queries = [key + expiry.to_bytes(8) for key, expiry in zip(queries, expiries, strict=True)]
        lookups = self._look_up_claims(queries)
        return [convert_lookup(self._genesis, query, lookup) for query, lookup in zip(queries, lookups, strict=True)]

    def check_transfers(self, transfers: Iterable[Transfer]) -> list[Result]:
        """Look up each transfer, and search the other uses of its id in at least the last three windows.

        UNKNOWN, PENDING and EXPIRED are returned only with proofs that the id has no use that the ledger has
        forgotten, so only such a transfer is safe to submit under a date that may be new.
        """
        self._confirm_window(is_searched=True)
        return id_check.check_transfers(self._create_reader(), list(transfers))

    def renew_transfers(
        self,
        transfers: Iterable[Transfer],
        expires_at_ms: int,
        secret_keys: Mapping[int, bytes],
        *,
        reuse_ids: bool = False,
    ) -> list[SignedTransfer | Result]:
        """Sign each transfer again with the later `expires_at_ms`, if it provably expired and its id is unused.

        Any other transfer gets the result that prevents that. Repeating the call with the same `transfers` never pays
        twice, whatever `expires_at_ms` is. So keep the expiry of a payment's first submission in them.
        `reuse_ids` ignores the uses of an id before the window that ends at that expiry.
        """
        self.fetch_configuration()
        confirm_protocol_version(self._pool)
        check_assumed_window(self._genesis)
        return id_check.renew_transfers(
            self._create_reader(), list(transfers), expires_at_ms, secret_keys, reuses_ids=reuse_ids
        )

    def write_receipts(self, file: TextIO, proofs: Iterable[Proof]) -> None:
        """Write and flush the receipts, then append their anchors, which keep them valid under later validator sets.

        An anchor exists 64 slots after its receipt. After an UnavailableError, the file has all receipts.
        """
        write_anchored_receipts(self._genesis, file, proofs, partial(fetch_anchors, self._pool))

    def _confirm_window(self, *, is_searched: bool) -> None:
        """Release 0.2.0 could upgrade a network from protocol version 1 to any window, which a search must know."""
        needs_window = self._genesis.assumed_window_ms or is_searched and time.monotonic() >= self._confirmed_until
        if needs_window and self._genesis.configuration.protocol_version == 1:
            self.fetch_configuration()
            if self._genesis.assumed_window_ms:
                confirm_protocol_version(self._pool)
            self._confirmed_until = time.monotonic() + CONFIRMATION_INTERVAL_S
        check_assumed_window(self._genesis)

    def _create_reader(self) -> id_check.ChainReader:
        pool = self._pool
        return id_check.ChainReader(
            self._genesis,
            self._look_up_claims,
            partial(self._look_up_claims, is_probe=True),
            partial(tip.find_tip, pool),
            partial(prove_absences, pool),
            pool.timeout_s,
            partial(hedge_search, pool),
        )

    def _look_up_claims(self, queries: list[bytes], *, is_probe: bool = False) -> list[MergedLookup]:
        """`queries` are keys, either all with or all without an expiry."""
        path = "/v1/lookups?deadlines=true&" if queries and len(queries[0]) > KEY_BYTES else "/v1/lookups?"
        look_up_chunk = partial(self._look_up_chunk, path + "receipts=true", is_probe, set[int]())
        if len(queries) <= CHUNK_SIZE:
            return look_up_chunk(queries)
        # A validator reads a whole block to build a receipt, so each request should cover few slots.
        fetch_slot_hints = partial(self._fetch_slot_hints, path + "receipts=false")
        sample = map_chunks(fetch_slot_hints, queries[::SAMPLE_INTERVAL], LOOKUP_THREAD_COUNT)
        if 2 * sum(slot == next_slot for slot, next_slot in pairwise(sample)) > len(sample):
            return map_chunks(look_up_chunk, queries, LOOKUP_THREAD_COUNT)
        slots = map_chunks(fetch_slot_hints, queries, LOOKUP_THREAD_COUNT)
        ordered = [queries[index] for index in sorted(range(len(queries)), key=slots.__getitem__)]
        results = dict(zip(ordered, map_chunks(look_up_chunk, ordered, LOOKUP_THREAD_COUNT), strict=True))
        return [results[query] for query in queries]

    def fetch_configuration(self) -> Configuration:
        """Ask every listed validator for later configurations, and return the latest that any proves."""
        follower.find_highest(self._pool, self._pool.update_configuration)
        store_proofs(self._genesis)
        return self._genesis.configuration

    def get_finalized_slot(self) -> int:
        """Return the highest slot that a listed validator proves.

        It waits for each validator's answer or timeout, unless one proves a block that is stamped after the call.
        """
        return tip.find_finalized_slot(self._pool)

    def follow_blocks(self, from_slot: int = 1, to_slot: int | None = None) -> Iterator[Block]:
        """Yield each block through `to_slot` once, in slot order, after a chain proof confirms it.

        After `timeout_s` without a block, it raises UnavailableError, or without `to_slot` logs a warning and waits.
        """
        check_first_slot(from_slot)
        return follower.follow_blocks(self._pool, self._genesis, from_slot, to_slot)

    def follow_statement(
        self, member: int, from_slot: int = 1, to_slot: int | None = None
    ) -> Iterator[statement.StatementPart]:
        """Yield the transfers that `member` sent or received through `to_slot`, in parts that are proved complete.

        It waits like `follow_blocks`, and raises LookupError for an unknown member or a slot of protocol version 1.
        """
        check_first_slot(from_slot)
        if type(member) is not int or not 0 <= member < 1 << 32:
            raise ValueError(f"member is {member!r}, expected an integer from 0 to 2**32 - 1")
        return statement.follow_statement(self._pool, member, from_slot, to_slot)

    def _submit_chunk(self, transfers: list[SignedTransfer]) -> list[Result]:
        # The unproved results of each item, by endpoint.
        refusals: defaultdict[int, dict[int, Result]] = defaultdict(dict)
        pool = self._pool

        def evaluate_answer(item: int, endpoint: int, answer: Answer) -> Result | None:
            result = verify_submission(self._genesis, answer, transfers[item])
            if result and result.status != Status.INDETERMINATE:
                if result.receipt and result.receipt.header.slot > pool.receipt_slots[endpoint]:
                    pool.preferred_endpoint, pool.receipt_slots[endpoint] = endpoint, result.receipt.header.slot
                return result
            if result or answer.receipt or answer.status in (Status.REJECTED, Status.INDETERMINATE):
                reason = transfers[item].find_defect(self._genesis) or answer.reason or "no proof decides its deadline"
                refusals[item][endpoint] = result or Result(Status.INDETERMINATE, reason=reason)
                if len(refusals[item]) >= min(self._genesis.max_faults + 1, len(pool.urls)):
                    return min(refusals[item].values(), key=lambda refusal: refusal.other_use is None)
            return None

        path = f"/v1/transfers?timeout_ms={1000 * POLL_TIMEOUT_S}"
        return resolve_items(pool, path, transfers, encode_transfers, evaluate_answer, Submission(pool, len(transfers)))

    def _fetch_slot_hints(self, path: str, queries: list[bytes]) -> list[int]:
        """Return the slot that one validator states for each query, unverified, or 0."""
        return resolve_items(self._pool, path, queries, b"".join, lambda _item, _endpoint, answer: answer.slot)

    def _look_up_chunk(
        self, path: str, is_probe: bool, hung_endpoints: set[int], queries: list[bytes]
    ) -> list[MergedLookup]:
        genesis, lookups = self._genesis, [MergedLookup() for _ in queries]

        def conclude_item(item: int) -> MergedLookup | None:
            return lookups[item] if lookups[item].endpoints else None

        def evaluate_answer(item: int, endpoint: int, answer: Answer) -> MergedLookup | None:
            if lookups[item].add_answer(genesis, queries[item], endpoint, answer):
                self._pool.preferred_endpoint = endpoint
                return lookups[item]
            # A validator that lags has no proof yet of a deadline that has passed, so all others are asked.
            deadline_ms = compute_claim_deadline_ms(genesis, queries[item])
            is_provable = deadline_ms is not None and deadline_ms < get_time_ms()
            is_open = is_provable or len(lookups[item].endpoints) <= genesis.max_faults
            return None if is_open else conclude_item(item)

        resolve_items(
            self._pool, path, queries, b"".join, evaluate_answer, conclude_item=conclude_item, is_probe=is_probe
        )
        add_late_answers(self._pool, path, queries, lookups, is_probe, hung_endpoints)
        return lookups
