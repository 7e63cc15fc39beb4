"""The check for other uses of an id, and new dates for expired transfers.

The ledger itself skips a body if its id took effect in the window before the body's deadline. Each earlier window is
covered by a probe: a lookup with an expiry at that window's end, whose proof of absence covers that window.
"""

import time
from collections.abc import Callable, Mapping
from dataclasses import replace

from .deadline import check_deadline, compute_deadline_ms, get_time_ms
from .genesis import Genesis
from .receipt import Receipt
from .response import Status
from .transfer import EncodedBody, SignedTransfer, Transfer, sign_transfers
from .verdict import Result, build_conflict, build_other_use, is_claim_decided

# A deadline is at most one window ahead, so the probes reach this many windows back.
PROBED_WINDOW_COUNT = 3
# A probe without a proof is repeated for this many slots, in which a block decides a pending transfer.
PROBE_RETRY_SLOTS = 8
LookUpClaims = Callable[[list[bytes]], list[Result]]


def list_probe_expiries(genesis: Genesis, id: bytes, deadline_ms: int, now_ms: int) -> list[int]:
    """Cover the windows before the validity, all since an old deadline that left the index, and that of a UUIDv7."""
    # Protocol version 1 forgets no id, but a validator can withhold the proof of the upgrade.
    window_ms = genesis.deduplication_window_ms
    expiries_ms = [deadline_ms - count * window_ms for count in range(1, PROBED_WINDOW_COUNT + 1)]
    if (implied_ms := compute_deadline_ms(genesis, id, 0)) and implied_ms < expiries_ms[-1]:
        expiries_ms.append(implied_ms)
    expiries_ms += range(now_ms - window_ms, max(deadline_ms, genesis.genesis_time_ms - 1), -window_ms)
    return [expiry_ms for expiry_ms in expiries_ms if expiry_ms >= genesis.genesis_time_ms]


def look_up_probes(genesis: Genesis, look_up_claims: LookUpClaims, claims: list[bytes]) -> list[Result]:
    """Repeat each probe that gets no proof: a validator proves no absence of an id that another process has pending."""
    results, slot_interval_s = look_up_claims(claims), genesis.slot_interval_ms / 1000
    retry_deadline = time.monotonic() + PROBE_RETRY_SLOTS * slot_interval_s
    while time.monotonic() < retry_deadline:
        indices = [index for index, result in enumerate(results) if result.status in (Status.PENDING, Status.UNKNOWN)]
        if not indices:
            break
        time.sleep(slot_interval_s)
        for index, result in zip(indices, look_up_claims([claims[index] for index in indices]), strict=True):
            results[index] = result
    return results


def get_use(result: Result) -> tuple[SignedTransfer, Receipt] | None:
    return result.get_proof() if result.status == Status.FINALIZED else result.other_use


def classify_use(genesis: Genesis, body: EncodedBody, applied: SignedTransfer, receipt: Receipt) -> Result:
    if not is_claim_decided(genesis, applied, receipt, body.get_claim()):
        return build_other_use(applied, receipt)
    if not body.is_same_payment(applied):
        return build_conflict(applied, receipt)
    return Result(Status.FINALIZED, applied, receipt)


def check_transfers(genesis: Genesis, look_up_claims: LookUpClaims, transfers: list[Transfer]) -> list[Result]:
    """Implements `Client.check_transfers`."""
    bodies = [EncodedBody(transfer.encode()) for transfer in transfers]
    deadlines_ms = [transfer.require_deadline_ms(genesis) for transfer in transfers]
    results, now_ms = look_up_claims([body.get_claim() for body in bodies]), get_time_ms()
    uses = [get_use(result) for result in results]
    # A proof of absence ends a lookup, so one validator could hide a renewal in the current window, which has none yet.
    expired_indices = [index for index, result in enumerate(results) if result.status == Status.EXPIRED]
    recent_results = look_up_claims([bodies[index].get_key() for index in expired_indices])
    for index, result in zip(expired_indices, recent_results, strict=True):
        uses[index] = get_use(result)
    probes = [
        (index, body.get_key() + expiry_ms.to_bytes(8))
        for index, body in enumerate(bodies)
        if uses[index] is None
        for expiry_ms in list_probe_expiries(genesis, transfers[index].id.bytes, deadlines_ms[index], now_ms)
    ]
    probe_results = look_up_probes(genesis, look_up_claims, [claim for _, claim in probes])
    for (index, _), probe in zip(probes, probe_results, strict=True):
        uses[index] = uses[index] or get_use(probe)
        if probe.status != Status.EXPIRED:
            cause = probe.reason or "the validators gave no proof"
            reason = f"cannot tell whether the id was used under another date: {cause}"
            results[index] = Result(Status.INDETERMINATE, reason=reason)
    return [
        classify_use(genesis, body, *use) if use else result
        for body, use, result in zip(bodies, uses, results, strict=True)
    ]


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
    previous_results = check_transfers(genesis, look_up_claims, transfers)
    results: list[SignedTransfer | Result] = []
    payable: dict[int, Transfer] = {}
    for index, result in enumerate(check_transfers(genesis, look_up_claims, renewed)):
        is_expired = previous_results[index].status == Status.EXPIRED
        if is_expired and result.status in (Status.UNKNOWN, Status.PENDING):
            payable[index] = renewed[index]
        results.append(result if is_expired or result.status == Status.FINALIZED else previous_results[index])
    for index, signed in zip(payable, sign_transfers(genesis, payable.values(), secret_keys), strict=True):
        results[index] = signed
    return results
