"""Proves that no unknown validator set is in force.

An absence certificate has no time, so f + 1 keys of an ended set can forge one. Only a quorum certifies a header.
"""

import json
import time
from contextlib import suppress

from .certificate import verify_chain_proof
from .codec import JSON_ERRORS, Reader, require
from .deadline import get_time_ms
from .execution import COMMITMENT_SIZE, CONFIGURATION_HASH, ProofType, compute_committed_hash, verify_slot_proof
from .follower import find_highest
from .json_form import CHAIN_PROOF
from .pool import SYNCHRONIZATION_INTERVAL_S, VALIDATOR_ERRORS, Pool, UnavailableError
from .receipt import read_slot_proof
from .response import Answer, Status
from .tip import fetch_stated_slot

UPGRADE_POLL_INTERVAL_S = 0.5
UNCONFIRMED_EXPIRY = (
    "a validator states the expiry, but proves no block of the last minute; "
    "the chain is halted, it lags, or this clock is ahead"
)


def fetch_confirmation(pool: Pool, endpoint: int, timeout_s: float) -> int:
    """Return a time at which `endpoint` proves that no configuration after the latest known one is in force."""
    genesis, slot = pool.genesis, fetch_stated_slot(pool, endpoint, timeout_s)
    if slot == 0:
        return genesis.genesis_time_ms
    # A configuration is in force over one window of slots after the block that schedules it.
    proved_slot = slot - genesis.window if slot > genesis.window else slot
    header, certificate, execution = read_slot_proof(
        Reader(pool.fetch_body(endpoint, f"/v1/slots/{proved_slot}/proof", timeout_s))
    )
    require(header.slot == proved_slot, f"expected the proof of slot {proved_slot}, found slot {header.slot}")
    if slot <= genesis.window:
        verify_slot_proof(genesis, header, certificate, execution)
        return header.timestamp_ms
    chain_hash, summary = compute_committed_hash(execution[1 : 1 + COMMITMENT_SIZE], header.compute_block_hash())
    if summary[CONFIGURATION_HASH] != genesis.configuration.hash:
        pool.update_configuration(endpoint)
    require(summary[CONFIGURATION_HASH] == genesis.configuration.hash, "the slot has another configuration")
    anchor = json.loads(pool.fetch_body(endpoint, f"/v1/checkpoints/{proved_slot}", timeout_s))
    link = verify_chain_proof(genesis, Reader(CHAIN_PROOF.encode_json(anchor)))
    require(anchor["type"] == "anchor" and link == (proved_slot, chain_hash), f"slot {proved_slot} has no anchor")
    return int(anchor["header"]["timestamp_ms"])


def remove_unconfirmed_absences(
    pool: Pool, endpoint: int, answers: list[Answer], open_status: Status, timeout_s: float
) -> list[Answer]:
    """Remove the absences unless the known configuration provably was in force within SYNCHRONIZATION_INTERVAL_S.

    EXPIRED becomes INDETERMINATE, or `open_status` after a failed request. Call it before `answers` are verified.
    """
    start_ms = get_time_ms() - 1000 * SYNCHRONIZATION_INTERVAL_S
    # A slot of protocol version 1 commits to no configuration.
    if pool.genesis.configuration.protocol_version == 1 or not any(answer.absence for answer in answers):
        return answers
    if pool.confirmed_at_ms < start_ms:
        with suppress(*VALIDATOR_ERRORS, *JSON_ERRORS):
            pool.confirmed_at_ms = max(fetch_confirmation(pool, endpoint, timeout_s), pool.confirmed_at_ms)
            open_status = Status.INDETERMINATE
    if pool.confirmed_at_ms >= start_ms:
        return answers
    return [
        answer._replace(
            absence=None, status=answer.status if answer.receipt else open_status, reason=UNCONFIRMED_EXPIRY
        )
        if answer.absence
        else answer
        for answer in answers
    ]


def confirm_protocol_version(pool: Pool) -> None:
    """Wait for a recent slot of protocol version 1 or the proof of a later one: a withheld upgrade hides the window.

    That proof follows the switch by one window of slots.
    """

    def fetch_version_1_time(endpoint: int) -> int:
        slot = fetch_stated_slot(pool, endpoint, pool.silence_timeout_s)
        if slot == 0:
            return pool.genesis.genesis_time_ms
        header, certificate, execution = read_slot_proof(Reader(pool.fetch_body(endpoint, f"/v1/slots/{slot}/proof")))
        verify_slot_proof(pool.genesis, header, certificate, execution)
        return header.timestamp_ms if execution[0] == ProofType.ATTESTATION else 0

    deadline = time.monotonic() + pool.timeout_s
    while pool.genesis.configuration.protocol_version == 1:
        if find_highest(pool, fetch_version_1_time) >= get_time_ms() - 1000 * SYNCHRONIZATION_INTERVAL_S:
            return
        if time.monotonic() >= deadline:
            raise UnavailableError("no validator proves an upgrade, or a slot of protocol version 1 in the last minute")
        time.sleep(UPGRADE_POLL_INTERVAL_S)
        find_highest(pool, pool.update_configuration)
