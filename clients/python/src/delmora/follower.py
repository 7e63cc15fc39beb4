"""Follows the chain across validator failures, releasing only blocks whose outcomes are proved."""

import json
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import httpx

from .backoff import Backoff
from .block import Block
from .certificate import verify_chain_proof
from .codec import JSON_ERRORS, Reader, VerificationError, require
from .deadline import get_time_ms
from .genesis import Genesis
from .json_form import CHAIN_PROOF
from .lag import LagMonitor
from .pool import (
    MAX_RESPONSE_BYTES,
    SILENCE_TIMEOUT_S,
    VALIDATOR_ERRORS,
    FailureLog,
    Pool,
    UnavailableError,
    logger,
)

T = TypeVar("T")
# Given a response's chunks, its credit and its first slot, yields each proved item with its last slot and the
# timestamp of the proved block.
StreamReader = Callable[[Iterator[bytes], float, int], Iterator[tuple[int, int, T]]]

# The credit added for each proved slot, in slot intervals, and for each received byte.
CREDIT_PER_SLOT = 1.5
CREDIT_PER_BYTE_S = 1e-7
# Exceeds the credit that a proof's bytes add, so that repeated proofs cannot postpone the timeout.
REDUNDANT_PROOF_COST_S = 0.1
MAX_CREDIT_S = 64
CHECKPOINT_TIMEOUT_MS = 1000


class FrameStream:
    """One validator's stream. Waiting spends `credit_s`, so a validator that is slower than the chain is replaced."""

    def __init__(self, genesis: Genesis, chunks: Iterator[bytes], max_credit_s: float) -> None:
        self._genesis, self._chunks, self._buffer = genesis, chunks, bytearray()
        self._credit_s = self._max_credit_s = max_credit_s

    def _add_credit(self, credit_s: float) -> None:
        self._credit_s = min(self._credit_s + credit_s, self._max_credit_s)

    def _read_frame(self) -> Reader:
        while True:
            require(self._credit_s > 0, "the stream is slower than the chain")
            if len(self._buffer) >= (end := 4 + int.from_bytes(self._buffer[:4])):
                frame = Reader(bytes(self._buffer[4:end]))
                del self._buffer[:end]
                return frame
            require(len(self._buffer) <= MAX_RESPONSE_BYTES, f"a frame exceeds {MAX_RESPONSE_BYTES} bytes")
            started_at = time.monotonic()
            chunk = next(self._chunks, None)
            if chunk is None:
                raise VerificationError("the stream ended early")
            self._add_credit(CREDIT_PER_BYTE_S * len(chunk) - (time.monotonic() - started_at))
            self._buffer += chunk


class BlockStream(FrameStream):
    def read_blocks(self, from_slot: int) -> Iterator[Block]:
        """Yield proved blocks until the stream fails."""
        unproved: list[Block] = []
        while True:
            frame = self._read_frame()
            if not frame.read_byte():
                block = Block.read_certified(self._genesis, frame)
                require(block.header.slot == from_slot + len(unproved), "a block is out of order")
                require(not unproved or block.parent_chain_hash == unproved[-1].chain_hash, "the chain forks")
                require(len(unproved) < 2 * self._genesis.window + 16, "chain proofs are missing")
                unproved.append(block)
                continue
            slot, chain_hash = verify_chain_proof(self._genesis, frame)
            if not 0 < (count := slot + 1 - from_slot) <= len(unproved):
                self._add_credit(-REDUNDANT_PROOF_COST_S)
                continue
            require(unproved[count - 1].chain_hash == chain_hash, f"outcomes through slot {slot} are false")
            self._add_credit(count * CREDIT_PER_SLOT * self._genesis.slot_interval_ms / 1000)
            for block in unproved[:count]:
                if block.configuration_hash:
                    self._genesis.record_commitment(block.header.slot, block.configuration_hash)
                yield block
            del unproved[:count]
            from_slot = slot + 1


def follow_blocks(pool: Pool, genesis: Genesis, from_slot: int, to_slot: int | None) -> Iterator[Block]:
    def read_stream(chunks: Iterator[bytes], max_credit_s: float, from_slot: int) -> Iterator[tuple[int, int, Block]]:
        blocks = BlockStream(genesis, chunks, max_credit_s).read_blocks(from_slot)
        return ((block.header.slot, block.header.timestamp_ms, block) for block in blocks)

    return follow_stream(pool, "/v1/blocks?proofs=true&", read_stream, from_slot, to_slot)


def follow_stream(
    pool: Pool, path_prefix: str, read_stream: StreamReader[T], from_slot: int, to_slot: int | None
) -> Iterator[T]:
    """Yield the items of one stream after another, each continuing after the last proved slot."""
    genesis = pool.genesis
    endpoint, failure_count = pool.preferred_endpoint, 0
    failures, lag = FailureLog(pool), LagMonitor()
    first_credit_s = SILENCE_TIMEOUT_S + genesis.slot_interval_ms / 1000
    credit_backoff = Backoff(first_credit_s, max(first_credit_s, MAX_CREDIT_S))
    while to_slot is None or from_slot <= to_slot:
        path = f"{path_prefix}from={from_slot}" + (f"&to={to_slot}" if to_slot else "")
        # Each round of failures doubles the credit, which admits a slow link.
        max_credit_s = credit_backoff.get_delay_s(failure_count // len(pool.urls))
        # Silence at the tip is a halt, which must not lengthen the timeout.
        timeout_s = max(failures.get_timeout_s(), 0 if lag.is_current else max_credit_s - first_credit_s)
        timeout_s = min(timeout_s, failures.get_remaining_s())
        max_credit_s = min(max(max_credit_s, timeout_s), max(failures.get_remaining_s(), first_credit_s))
        known_number = genesis.configuration.number
        try:
            with pool.open_stream(endpoint, path, timeout_s) as chunks:
                try:
                    for last_slot, timestamp_ms, item in read_stream(
                        lag.measure_waits(chunks), max_credit_s, from_slot
                    ):
                        is_lagging = lag.record_proof(get_time_ms(), timestamp_ms) and len(pool.urls) > 1
                        yield item
                        if last_slot == to_slot:
                            pool.preferred_endpoint = endpoint
                            return
                        from_slot, failure_count, failures = last_slot + 1, 0, FailureLog(pool)
                        pool.update_if_outdated(endpoint)
                        require(not is_lagging, "the stream lags behind the chain")
                except httpx.TimeoutException as error:
                    raise VerificationError(f"the stream is silent for {timeout_s} s") from error
        except VALIDATOR_ERRORS as error:
            if pool.explain_failure(endpoint, error, known_number):
                continue
            failures.record_failure(endpoint, error)
        failures.check_existence()
        try:
            failures.check_timeout()
        except UnavailableError as error:
            if to_slot is not None:
                raise
            logger.warning("still waiting for slot %d: %s", from_slot, error)
            failures = FailureLog(pool)
        endpoint, failure_count = pool.get_next_endpoint(endpoint), failure_count + 1
        failures.wait_for_retry(endpoint)


def fetch_chain_proof(
    pool: Pool, genesis: Genesis, endpoint: int, slot: int, timeout_s: float | None = None
) -> tuple[int, int]:
    """Return the highest slot that the chain proof for `slot` shows to be decided, and its timestamp or 0."""
    proof = json.loads(
        pool.fetch_body(endpoint, f"/v1/checkpoints/{slot}?timeout_ms={CHECKPOINT_TIMEOUT_MS}", timeout_s)
    )
    proved_slot, _ = verify_chain_proof(genesis, Reader(CHAIN_PROOF.encode_json(proof)))
    if proof["type"] != "anchor":
        return proved_slot, 0
    return int(proof["header"]["slot"]), int(proof["header"]["timestamp_ms"])


def find_highest(pool: Pool, fetch_number: Callable[[int], int]) -> int:
    """Return the highest result of `fetch_number` among all endpoints that answer."""

    def ask_endpoint(endpoint: int) -> int | Exception:
        known_number = pool.genesis.configuration.number
        try:
            return fetch_number(endpoint)
        except (*VALIDATOR_ERRORS, *JSON_ERRORS) as error:
            return ask_endpoint(endpoint) if pool.explain_failure(endpoint, error, known_number) else error

    failures, numbers = FailureLog(pool), list[int]()
    while True:
        with ThreadPoolExecutor(len(pool.urls)) as executor:
            for endpoint, answer in enumerate(executor.map(ask_endpoint, range(len(pool.urls)))):
                if isinstance(answer, Exception):
                    failures.record_failure(endpoint, answer)
                else:
                    numbers.append(answer)
        if numbers:
            return max(numbers)
        failures.check_timeout()
        failures.wait_for_retry(pool.preferred_endpoint)
