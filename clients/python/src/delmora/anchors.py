"""Anchors for saved receipts. Unlike f + 1 signatures, they stay valid after their validator set has ended."""

import json
import time
from collections.abc import Iterable, Iterator

from .certificate import verify_chain_proof
from .codec import JSON_ERRORS, Reader, require
from .json_form import CHAIN_PROOF, Json
from .pool import VALIDATOR_ERRORS, FailureLog, Pool, UnavailableError
from .tip import find_finalized_slot


def wait_for_slot(pool: Pool, slot: int) -> None:
    """Raise UnavailableError if the chain stands still for `timeout_s` before `slot`."""
    highest_slot, advanced_at = 0, time.monotonic()
    while (finalized_slot := find_finalized_slot(pool)) < slot:
        if finalized_slot > highest_slot:
            highest_slot, advanced_at = finalized_slot, time.monotonic()
        if time.monotonic() - advanced_at > pool.timeout_s:
            raise UnavailableError(f"the anchors need slot {slot}, but the chain stands at slot {highest_slot}")
        time.sleep(pool.genesis.slot_interval_ms / 1000)


def fetch_anchor(pool: Pool, slot: int) -> Json:
    failures, endpoint = FailureLog(pool), pool.preferred_endpoint
    while True:
        known_number = pool.genesis.configuration.number
        try:
            encoding = CHAIN_PROOF.encode_json(json.loads(pool.fetch_body(endpoint, f"/v1/checkpoints/{slot}")))
            proved_slot, _ = verify_chain_proof(pool.genesis, Reader(encoding))
            # Decoding drops the fields that no signature covers.
            anchor: Json = CHAIN_PROOF.read_json(Reader(encoding))
            require(anchor["type"] == "anchor" and proved_slot == slot, f"no anchor of slot {slot}")
            pool.preferred_endpoint = endpoint
            return anchor
        except (*VALIDATOR_ERRORS, *JSON_ERRORS) as error:
            if pool.explain_failure(endpoint, error, known_number):
                continue
            failures.record_failure(endpoint, error)
        failures.check_timeout()
        endpoint = pool.get_next_endpoint(endpoint)
        failures.wait_for_retry(endpoint)


def fetch_anchors(pool: Pool, slots: Iterable[int]) -> Iterator[Json]:
    """Yield the verified anchor of each of `slots`, which is the certified header one window later."""
    if slots := sorted(slots):
        wait_for_slot(pool, slots[-1] + pool.genesis.window)
    for slot in slots:
        yield fetch_anchor(pool, slot)
