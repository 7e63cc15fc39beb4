"""P4 and P5: progress after the faults, and none without a quorum."""

from itertools import pairwise

from ..encodings import Json
from ..ranges import format_ranges
from .chain import Chain
from .report import Report
from .timeline import Timeline

CLOCK_TOLERANCE_MS = 250
MIN_STALL_MS = 2000
MAX_LISTED_STALLS = 10
# A validator is live while its newest block is at most this old.
MAX_LIVE_LAG_MS = 2000
# The number of statuses, one a second, for which a live validator may hold an accepted transfer.
MAX_LIVE_STATUS_COUNT = 10


def check_audit(timeline: Timeline, chain: Chain, report: Report) -> None:
    if timeline.audit_start is None or timeline.audit_end is None:
        return report.add_violation("incomplete", "the record does not end with an audit")
    highest_slot = timeline.audit_end["slot"]
    if len(chain.blocks) < highest_slot:
        message = f"responses name slot {highest_slot}, but no block {len(chain.blocks) + 1} was obtained"
        report.add_violation("incomplete", message)
    target_slot, validators = timeline.audit_start["target_slot"], set(timeline.audit_start["validators"])
    expected_slots = set(range(1, target_slot + 1))
    lagging = {index for index in validators if not expected_slots <= timeline.audited_summary_slots[index]}
    if lagging:
        report.add_violation("P4", f"validators {format_ranges(lagging)} did not serve slots 1-{target_slot}")
    if stuck := validators - lagging - timeline.audited_submitters:
        report.add_violation("P4", f"validators {format_ranges(stuck)} finalized no new transfer")
    if unfinished := validators - lagging - stuck - timeline.completed_audits:
        report.add_violation(
            "incomplete", f"lookups on validators {format_ranges(unfinished)} are unresolved"
        )
    report.counts["validators at the tip"] = len(validators - lagging)


def could_include_transfer(
    timeline: Timeline, chain: Chain, validator: int, accepted_ms: int, deadline_ms: int
) -> bool:
    """Whether a transfer that `validator` accepted must be in the recorded chain."""
    audit_end = timeline.audit_end
    if audit_end and validator in timeline.completed_audits and deadline_ms > audit_end["time_ms"]:
        return True
    live_status_count = sum(
        slot in chain.blocks and time_ms - chain.get_timestamp_ms(slot) <= MAX_LIVE_LAG_MS
        for time_ms, slot in timeline.ready_statuses[validator]
        if accepted_ms < time_ms < deadline_ms
    )
    return live_status_count > MAX_LIVE_STATUS_COUNT


def check_no_quorum_interval(
    timeline: Timeline, chain: Chain, start_ms: int, end_ms: int, report: Report
) -> None:
    """No block proposed after `start_ms` may be shown before `end_ms`. Earlier ones may still complete."""
    highest_slot = max((slot for time_ms, slot in timeline.tip_increases if time_ms < end_ms), default=0)
    premature = [
        slot
        for slot, block in chain.blocks.items()
        if slot <= highest_slot and block.header.timestamp_ms > start_ms + CLOCK_TOLERANCE_MS
    ]
    interval = f"{start_ms}:{end_ms}"
    if premature:
        report.add_violation(
            "P5", f"slots {format_ranges(premature)} were proposed and shown within {interval}"
        )
    pending_count = sum(start_ms <= time_ms < end_ms for time_ms in timeline.pending_times_ms)
    report.counts["submissions pending without a quorum"] += pending_count
    if pending_count == 0:
        report.add_violation(
            "incomplete", f"no validator answered a submission with pending within {interval}"
        )


def list_stalls(timeline: Timeline) -> list[Json]:
    """Returns the longest periods before the audit in which no response showed a new slot."""
    audit = timeline.audit_start
    increases = [item for item in timeline.tip_increases if audit is None or item[0] <= audit["time_ms"]]
    stalls = [
        {"after_slot": slot, "start_ms": start_ms, "duration_ms": end_ms - start_ms}
        for (start_ms, slot), (end_ms, _) in pairwise(increases)
        if end_ms - start_ms >= MIN_STALL_MS
    ]
    return sorted(stalls, key=lambda stall: -stall["duration_ms"])[:MAX_LISTED_STALLS]
