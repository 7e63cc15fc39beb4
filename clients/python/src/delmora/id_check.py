"""The check for other uses of an id, and new dates for expired transfers.

The ledger itself skips a body if its id took effect in the window before the body's deadline. Each earlier window is
covered by a probe: a lookup with an expiry at that window's end, whose proof of absence covers that window.

A payment is reported as unpaid only if every window through a current block has a proved answer.
"""

import math
import time
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace
from itertools import compress

from .deadline import check_deadline, compute_deadline_ms, get_time_ms
from .findings import Findings, MergedLookup
from .genesis import Genesis
from .payment import BodyState, Evidence, PaymentStatus
from .statement_absences import StatementQuery
from .tip import Tip
from .transfer import EncodedBody, SignedTransfer, Transfer, sign_transfers
from .verdict import KEY_BYTES, Result

# A deadline is at most one window ahead, so the probes reach this many windows back.
PROBED_WINDOW_COUNT = 3
# The windows beyond the horizon that one call searches, over all its ids.
MAX_OLD_WINDOW_COUNT = 10_000
# It starts no request after this time, so that a slow cold store delays no call for much longer.
OLD_SEARCH_TIMEOUT_S = 10
OLD_CHUNK_SIZE = 250
# A probe without a proof is repeated for this many slots, in which a block decides a pending transfer.
PROBE_RETRY_SLOTS = 8
# The chain counts as halted if a slot is this late.
HALT_TIMEOUT_S = 5
LookUpClaims = Callable[[list[bytes]], list[MergedLookup]]


@dataclass(frozen=True, slots=True)
class ChainReader:
    """The verified reads that a search needs."""

    genesis: Genesis
    look_up_claims: LookUpClaims
    look_up_probes: LookUpClaims
    # It receives its `retry_deadline`.
    find_tip: Callable[[float], Tip]
    prove_absences: Callable[[list[StatementQuery]], list[bool]]
    timeout_s: float
    hedge_search: Callable[[list[bytes]], AbstractContextManager[dict[bytes, MergedLookup]]]


def list_probe_expiries(genesis: Genesis, id: bytes, deadline_ms: int, end_ms: int) -> list[int]:
    """Cover the windows before the validity, all from `deadline_ms` through `end_ms`, and a UUIDv7's."""
    # Protocol version 1 forgets no id, but a validator can withhold the proof of the upgrade.
    window_ms = genesis.deduplication_window_ms
    expiries_ms = [deadline_ms - count * window_ms for count in range(1, PROBED_WINDOW_COUNT + 1)]
    if (implied_ms := compute_deadline_ms(genesis, id, 0)) and implied_ms < expiries_ms[-1]:
        expiries_ms.append(implied_ms)
    expiries_ms += range(end_ms, max(deadline_ms, genesis.genesis_time_ms - 1), -window_ms)
    return [expiry_ms for expiry_ms in expiries_ms if expiry_ms >= genesis.genesis_time_ms]


def list_claims(probes: list[tuple[Findings, int]]) -> list[bytes]:
    return [findings.claims[0][:KEY_BYTES] + end_ms.to_bytes(8) for findings, end_ms in probes]


def probe_windows(reader: ChainReader, probes: list[tuple[Findings, int]], retry_duration_s: float) -> None:
    """Add to the findings of each of `probes` the answer about the window that ends at its time.

    A probe without a proof is repeated: none exists before the chain has passed the window, or while the id is pending.
    """
    claims = list_claims(probes)
    lookups, slot_interval_s = reader.look_up_probes(claims), reader.genesis.slot_interval_ms / 1000
    retry_deadline = time.monotonic() + max(retry_duration_s, PROBE_RETRY_SLOTS * slot_interval_s)
    final_states = (BodyState.ABSENT, BodyState.INDETERMINATE)
    while time.monotonic() < retry_deadline:
        indices = [index for index, lookup in enumerate(lookups) if not (lookup.uses or lookup.state in final_states)]
        if not indices:
            break
        time.sleep(slot_interval_s)
        for index, lookup in zip(indices, reader.look_up_probes([claims[index] for index in indices]), strict=True):
            lookups[index] = lookup
    for (findings, end_ms), lookup in zip(probes, lookups, strict=True):
        findings.add_probe(end_ms, lookup)


def wait_for_retry_slots(genesis: Genesis, find_tip: Callable[[float], Tip], timeout_s: float) -> int | None:
    """Wait for a slot that is stamped after the call and PROBE_RETRY_SLOTS further ones. Return their latest timestamp.

    Return None if the chain is halted, or the listed validators lag by more than `timeout_s`.
    """
    slot_interval_s, started_at, start_ms = genesis.slot_interval_ms / 1000, time.monotonic(), get_time_ms()
    highest_slot, advanced_at, last_slot, latest_ms = 0, started_at, None, 0
    while True:
        tip, now = find_tip(advanced_at + timeout_s), time.monotonic()
        if tip.slot > highest_slot:
            highest_slot, advanced_at = tip.slot, now
        latest_ms = max(latest_ms, tip.timestamp_ms)
        if last_slot is None and tip.timestamp_ms > start_ms:
            last_slot = tip.slot + PROBE_RETRY_SLOTS
        if last_slot is not None and highest_slot >= last_slot:
            return latest_ms
        is_lagging = last_slot is None and now - started_at >= max(timeout_s, HALT_TIMEOUT_S)
        if is_lagging or now - advanced_at >= slot_interval_s + HALT_TIMEOUT_S:
            return None
        time.sleep(slot_interval_s)


def search_old_windows(
    reader: ChainReader, open_findings: list[Findings], required_probes: list[tuple[Findings, int]]
) -> None:
    """Search from the horizon back to genesis, for as many evenly spaced payments as MAX_OLD_WINDOW_COUNT admits.

    These windows need no proof, so that a gap in old history stops no payment. Those for which only the hedge
    finds a use join `required_probes`, because it does not rule out the receipts of an ended validator set.
    """
    window_ms, now_ms = reader.genesis.deduplication_window_ms, get_time_ms()

    def list_ends(evidence: Evidence) -> range:
        first_ms = 0 if evidence.reuses_ids else evidence.list_bodies()[0].deadline_ms or 0
        last_ms = min(first_ms - (PROBED_WINDOW_COUNT + 1) * window_ms, now_ms)
        return range(last_ms, reader.genesis.genesis_time_ms - 1, -window_ms)[:MAX_OLD_WINDOW_COUNT]

    step = math.ceil(sum(len(list_ends(item.evidence)) for item in open_findings) / MAX_OLD_WINDOW_COUNT) or 1
    probes = [(findings, end_ms) for findings in open_findings[::step] for end_ms in list_ends(findings.evidence)]
    deadline = time.monotonic() + OLD_SEARCH_TIMEOUT_S
    with reader.hedge_search(claims := list_claims(probes)) as uses:
        for start in range(0, len(probes), OLD_CHUNK_SIZE):
            if time.monotonic() >= deadline:
                break
            for index, lookup in enumerate(reader.look_up_probes(claims[start : start + OLD_CHUNK_SIZE]), start):
                probes[index][0].add_uses(lookup)
    for probe, claim in zip(probes, claims, strict=True):
        if claim in uses and not probe[0].evidence.uses:
            required_probes.append(probe)


def search_other_uses(reader: ChainReader, open_findings: list[Findings]) -> None:
    genesis, now_ms, tip_ms = reader.genesis, get_time_ms(), None

    def needs_tip(evidence: Evidence) -> bool:
        return (evidence.own.deadline_ms or 0) < now_ms or not evidence.is_body_open(evidence.own)

    # A payment that cannot take effect may have been sent under a new date, by another machine and to any validator.
    # Nothing proves that it has not, so the chain must first have had the blocks to decide it.
    if any(needs_tip(findings.evidence) for findings in open_findings):
        tip_ms = wait_for_retry_slots(genesis, reader.find_tip, reader.timeout_s)
    probes = []
    for findings in open_findings:
        evidence, key = findings.evidence, findings.claims[0][:KEY_BYTES]
        first_ms, end_ms = evidence.list_bodies()[0].deadline_ms or 0, tip_ms if needs_tip(evidence) else None
        evidence.has_undecided_body = end_ms is None
        # The ledger skips an open body for a use in the last window.
        end_ms = end_ms or max(now_ms, evidence.own.deadline_ms or 0) - genesis.deduplication_window_ms
        expiries_ms = list_probe_expiries(genesis, key[4:], first_ms, end_ms)
        probes += [(findings, time_ms) for time_ms in expiries_ms if time_ms > first_ms or not evidence.reuses_ids]
    search_old_windows(reader, open_findings, probes)
    # The chain advances, so it passes `tip_ms`, although its slots may start late.
    probe_windows(reader, probes, reader.timeout_s if tip_ms else 0)

    queries = [(item, query) for item in open_findings for query in item.list_statement_queries(now_ms, tip_ms)]
    for findings, query in compress(queries, reader.prove_absences([query for _, query in queries])):
        findings.add_absence(query.deadline_ms)


def collect_findings(reader: ChainReader, payments: list[tuple[Transfer, ...]], *, reuses_ids: bool) -> list[Findings]:
    """Look up the bodies of each payment, starting with that of its first date, and search its id's other uses."""
    genesis, all_findings = reader.genesis, []
    for transfers in payments:
        bodies = [EncodedBody(transfer.encode()) for transfer in transfers]
        for transfer in transfers:
            transfer.require_deadline_ms(genesis)
        all_findings.append(Findings(genesis, [body.get_claim() for body in bodies], bodies[0]))
        all_findings[-1].evidence.reuses_ids = reuses_ids
    open_findings = all_findings
    for index in range(max(map(len, payments), default=0)):
        lookups = reader.look_up_claims([findings.claims[index] for findings in open_findings])
        for findings, lookup in zip(open_findings, lookups, strict=True):
            # Before the deadline no history is read, so this status must not stop a payment.
            deadline_ms = findings.evidence.list_bodies()[index].deadline_ms or 0
            if lookup.state == BodyState.INDETERMINATE and deadline_ms > get_time_ms():
                lookup.state = BodyState.UNKNOWN
            findings.add_body_lookup(index, lookup)
        open_findings = [item for item in open_findings if item.decide_status()[0] != PaymentStatus.FINALIZED]

    # After a use under another deadline the search goes on, since a further one may be this payment.
    search_other_uses(reader, [item for item in open_findings if item.decide_status()[0] != PaymentStatus.CONFLICT])
    return all_findings


def check_transfers(reader: ChainReader, transfers: list[Transfer]) -> list[Result]:
    """Implements `Client.check_transfers`."""
    all_findings = collect_findings(reader, [(transfer,) for transfer in transfers], reuses_ids=False)
    return [findings.build_result() for findings in all_findings]


def renew_transfers(
    reader: ChainReader,
    transfers: list[Transfer],
    expires_at_ms: int,
    secret_keys: Mapping[int, bytes],
    *,
    reuses_ids: bool,
) -> list[SignedTransfer | Result]:
    """Implements `Client.renew_transfers`."""
    genesis = reader.genesis
    check_deadline(genesis, expires_at_ms)
    renewed = [replace(transfer, expires_at_ms=expires_at_ms) for transfer in transfers]
    all_findings = collect_findings(reader, list(zip(transfers, renewed, strict=True)), reuses_ids=reuses_ids)
    results: list[SignedTransfer | Result] = [findings.build_result() for findings in all_findings]
    payable = {
        index: renewed[index]
        for index, findings in enumerate(all_findings)
        if findings.decide_status()[0] in (PaymentStatus.UNKNOWN, PaymentStatus.PENDING)
    }
    for index, signed in zip(payable, sign_transfers(genesis, payable.values(), secret_keys), strict=True):
        results[index] = signed
    return results
