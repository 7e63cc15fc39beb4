"""Proves that no unknown validator set is in force.

An absence certificate has no time, so f + 1 keys of an ended set can forge one. Only a quorum certifies a header.
"""

import json
from contextlib import suppress

from .certificate import verify_chain_proof
from .codec import JSON_ERRORS, Reader, require
from .deadline import get_time_ms
from .execution import COMMITMENT_SIZE, CONFIGURATION_HASH, compute_committed_hash, verify_slot_proof
from .json_form import CHAIN_PROOF
from .pool import SYNCHRONIZATION_INTERVAL_S, VALIDATOR_ERRORS, Pool
from .receipt import read_slot_proof
from .response import Answer, Status
from .tip import fetch_stated_slot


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

    EXPIRED becomes `open_status`. Call it before `answers` are verified.
    """
    start_ms = get_time_ms() - 1000 * SYNCHRONIZATION_INTERVAL_S
    # A slot of protocol version 1 commits to no configuration.
    if pool.genesis.configuration.protocol_version == 1 or not any(answer.absence for answer in answers):
        return answers
    if pool.confirmed_at_ms < start_ms:
        with suppress(*VALIDATOR_ERRORS, *JSON_ERRORS):
            pool.confirmed_at_ms = max(fetch_confirmation(pool, endpoint, timeout_s), pool.confirmed_at_ms)
    if pool.confirmed_at_ms >= start_ms:
        return answers
    return [
        answer._replace(absence=None, status=answer.status if answer.receipt else open_status)
        if answer.absence
        else answer
        for answer in answers
    ]
