"""The check for other uses of an id, and new dates for expired transfers.

The ledger itself skips a body if its id took effect in the window before the body's deadline. Each earlier window is
covered by a probe: a lookup with an expiry at that window's end, whose proof of absence covers that window.
"""

import time
from collections.abc import Callable, Mapping
from dataclasses import replace

from .deadline import check_deadline, compute_deadline_ms, get_time_ms
from .findings import Findings, MergedLookup
from .genesis import Genesis
from .payment import BodyState, PaymentStatus, decide_status
from .tip import Tip
from .transfer import EncodedBody, SignedTransfer, Transfer, sign_transfers
from .verdict import KEY_BYTES, Result

# A deadline is at most one window ahead, so the probes reach this many windows back.
PROBED_WINDOW_COUNT = 3
# A probe without a proof is repeated for this many slots, in which a block decides a pending transfer.
PROBE_RETRY_SLOTS = 8
# The chain counts as halted if a slot is this late.
HALT_TIMEOUT_S = 5
LookUpClaims = Callable[[list[bytes]], list[MergedLookup]]


def list_probe_expiries(genesis: Genesis, id: bytes, deadline_ms: int, now_ms: int) -> list[int]:
    """Cover the windows before the validity, all from `deadline_ms` until a window before `now_ms`, and a UUIDv7's."""
    # Protocol version 1 forgets no id, but a validator can withhold the proof of the upgrade.
    window_ms = genesis.deduplication_window_ms
    expiries_ms = [deadline_ms - count * window_ms for count in range(1, PROBED_WINDOW_COUNT + 1)]
    if (implied_ms := compute_deadline_ms(genesis, id, 0)) and implied_ms < expiries_ms[-1]:
        expiries_ms.append(implied_ms)
    expiries_ms += range(now_ms - window_ms, max(deadline_ms, genesis.genesis_time_ms - 1), -window_ms)
    return [expiry_ms for expiry_ms in expiries_ms if expiry_ms >= genesis.genesis_time_ms]


def look_up_probes(genesis: Genesis, look_up_claims: LookUpClaims, claims: list[bytes]) -> list[MergedLookup]:
    """Repeat each probe that gets no proof: a validator proves no absence of an id that another process has pending."""
    lookups, slot_interval_s = look_up_claims(claims), genesis.slot_interval_ms / 1000
    retry_deadline = time.monotonic() + PROBE_RETRY_SLOTS * slot_interval_s
    final_states = (BodyState.ABSENT, BodyState.INDETERMINATE)
    while time.monotonic() < retry_deadline:
        indices = [index for index, lookup in enumerate(lookups) if not (lookup.uses or lookup.state in final_states)]
        if not indices:
            break
        time.sleep(slot_interval_s)
        for index, lookup in zip(indices, look_up_claims([claims[index] for index in indices]), strict=True):
            lookups[index] = lookup
    return lookups


def wait_for_retry_slots(genesis: Genesis, find_tip: Callable[[float], Tip], timeout_s: float) -> bool:
    """Wait for a slot that is stamped after the call, and for PROBE_RETRY_SLOTS further ones.

    Return False if the chain is halted, or the listed validators lag by more than `timeout_s`.
    `find_tip` receives its `retry_deadline`.
    """
    slot_interval_s, started_at, start_ms = genesis.slot_interval_ms / 1000, time.monotonic(), get_time_ms()
    highest_slot, advanced_at, last_slot = 0, started_at, None
    while True:
        tip, now = find_tip(advanced_at + timeout_s), time.monotonic()
        if tip.slot > highest_slot:
            highest_slot, advanced_at = tip.slot, now
        if last_slot is None and tip.timestamp_ms > start_ms:
            last_slot = tip.slot + PROBE_RETRY_SLOTS
        if last_slot is not None and highest_slot >= last_slot:
            return True
        is_lagging = last_slot is None and now - started_at >= max(timeout_s, HALT_TIMEOUT_S)
        if is_lagging or now - advanced_at >= slot_interval_s + HALT_TIMEOUT_S:
            return False
        time.sleep(slot_interval_s)


def look_up_renewals(
    look_up_claims: LookUpClaims, wait_for_slots: Callable[[], bool], keys: list[bytes]
) -> list[MergedLookup]:
    """Look up the ids of expired payments, once the chain has had the blocks to decide another machine's renewal.

    That may be at a validator that is unlisted or down, so in a halt each id is PENDING. A stated PENDING has no proof.
    """
    state = BodyState.UNKNOWN if wait_for_slots() else BodyState.PENDING
    return [replace(lookup, state=state) for lookup in look_up_claims(keys)]


def collect_findings(
    genesis: Genesis, look_up_claims: LookUpClaims, payments: list[tuple[Transfer, ...]]
) -> list[Findings]:
    """Look up the bodies of each payment, starting with that of its first date, and search its id's other uses."""
    all_findings = []
    for transfers in payments:
        bodies = [EncodedBody(transfer.encode()) for transfer in transfers]
        for transfer in transfers:
            transfer.require_deadline_ms(genesis)
        all_findings.append(Findings(genesis, [body.get_claim() for body in bodies], bodies[0]))
    open_findings = all_findings
    for index in range(max(map(len, payments), default=0)):
        lookups = look_up_claims([findings.claims[index] for findings in open_findings])
        for findings, lookup in zip(open_findings, lookups, strict=True):
            # Before the deadline no history is read, so this status must not stop a payment.
            deadline_ms = findings.evidence.list_bodies()[index].deadline_ms or 0
            if lookup.state == BodyState.INDETERMINATE and deadline_ms > get_time_ms():
                lookup.state = BodyState.UNKNOWN
            findings.add_body_lookup(index, lookup)
        open_findings = [item for item in open_findings if decide_status(item.evidence)[0] != PaymentStatus.FINALIZED]

    # After a use under another deadline the search goes on, since a further one may be this payment.
    open_findings = [item for item in open_findings if decide_status(item.evidence)[0] != PaymentStatus.CONFLICT]
    # A proof of absence ends a lookup, so one validator could hide a renewal in the current window, which has none yet.
    expired = [findings for findings in open_findings if findings.evidence.own.state == BodyState.ABSENT]
    for findings, lookup in zip(expired, look_up_claims([item.claims[0][:KEY_BYTES] for item in expired]), strict=True):
        findings.add_uses(lookup)
        findings.evidence.has_undecided_body = lookup.state == BodyState.PENDING
    now_ms, probes = get_time_ms(), list[tuple[Findings, bytes]]()
    for findings in open_findings:
        key, deadlines_ms = (
            findings.claims[0][:KEY_BYTES],
            [body.deadline_ms or 0 for body in findings.evidence.list_bodies()],
        )
        expiries_ms = list_probe_expiries(genesis, key[4:], deadlines_ms[0], max(now_ms, deadlines_ms[-1]))
        probes += [(findings, key + expiry_ms.to_bytes(8)) for expiry_ms in expiries_ms]
    probe_lookups = look_up_probes(genesis, look_up_claims, [claim for _, claim in probes])
    for (findings, _), lookup in zip(probes, probe_lookups, strict=True):
        findings.add_uses(lookup)
        if lookup.state != BodyState.ABSENT:
            findings.add_uncleared_window(lookup.reason or "the validators gave no proof")
    return all_findings


def check_transfers(genesis: Genesis, look_up_claims: LookUpClaims, transfers: list[Transfer]) -> list[Result]:
    """Implements `Client.check_transfers`."""
    all_findings = collect_findings(genesis, look_up_claims, [(transfer,) for transfer in transfers])
    return [findings.build_result() for findings in all_findings]


def renew_transfers(
    genesis: Genesis,
    look_up_claims: LookUpClaims,
    transfers: list[Transfer],
    expires_at_ms: int,
    secret_keys: Mapping[int, bytes],
) -> list[SignedTransfer | Result]:
    """Implements `Client.renew_transfers`."""
    check_deadline(genesis, expires_at_ms)
    renewed = [replace(transfer, expires_at_ms=expires_at_ms) for transfer in transfers]
    all_findings = collect_findings(genesis, look_up_claims, list(zip(transfers, renewed, strict=True)))
    results: list[SignedTransfer | Result] = [findings.build_result() for findings in all_findings]
    payable = {
        index: renewed[index]
        for index, findings in enumerate(all_findings)
        if decide_status(findings.evidence)[0] in (PaymentStatus.UNKNOWN, PaymentStatus.PENDING)
    }
    for index, signed in zip(payable, sign_transfers(genesis, payable.values(), secret_keys), strict=True):
        results[index] = signed
    return results
