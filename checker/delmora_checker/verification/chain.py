"""Links the recorded blocks from slot 1 and replays their execution."""

from functools import partial
from multiprocessing.pool import Pool
from pathlib import Path

from ..configuration import ConfigurationHistory
from ..encodings import FinalizedBlock
from ..settlement import mix_agent_records
from .blocks import CheckedBlock, check_block
from .ledger import Ledger
from .report import Report
from .timeline import Timeline

# The view of a commit certificate that follows the decision of a full coin view.
DECISION_VIEW = 0xFFFFFFFF


def get_view_kind(view: int, backup_views: int) -> str:
    if view <= backup_views:
        return "backup" if view else "fast"
    return "full coin" if view == DECISION_VIEW else "sampled coin"


class Chain:
    """The first recorded block of each slot, without gaps. Every other response is compared with it."""

    def __init__(self, history: ConfigurationHistory, report: Report) -> None:
        self.history = history
        self.genesis = history.genesis
        self.report = report
        self.blocks: dict[int, FinalizedBlock] = {}
        self.byte_sizes: dict[int, int] = {}
        self.ledger = Ledger(history, report)

    def get_chain_hash(self, slot: int) -> bytes:
        return self.blocks[slot].chain_hash if slot > 0 else self.genesis.network_id

    def get_window_start_ms(self, slot: int) -> int:
        """Returns the start time of slot `slot + window`."""
        if slot > 0:
            return self.blocks[slot].window_start_ms
        return self.genesis.genesis_time_ms + (slot + self.genesis.window - 1) * self.genesis.slot_interval_ms

    def get_timestamp_ms(self, slot: int) -> int:
        return self.blocks[slot].header.timestamp_ms

    def append_block(self, block: FinalizedBlock, checked: CheckedBlock) -> None:
        slot, header = block.slot, block.header
        anchor_slot = slot - self.genesis.window
        start_ms, summary = self.get_window_start_ms(anchor_slot), block.summary
        min_window_start_ms = self.get_window_start_ms(slot - 1) + self.genesis.slot_interval_ms
        latest = self.history.get_latest_configuration(slot)
        conditions = [
            ("P1", block.parent_chain_hash == self.get_chain_hash(slot - 1), "parent_chain_hash"),
            ("P1", header.anchor == self.get_chain_hash(anchor_slot), "anchor"),
            ("api", header.timestamp_ms >= start_ms, "timestamp_ms"),
            (
                "api",
                block.window_start_ms == max(min_window_start_ms, header.timestamp_ms),
                "window_start_ms",
            ),
            ("api", summary.next_start_ms == self.get_window_start_ms(anchor_slot + 1), "next_start_ms"),
            ("configuration", summary.configuration_hash == latest.compute_hash(), "configuration_hash"),
        ]
        for label, holds, name in conditions:
            if not holds:
                self.report.add_violation(
                    label, f"slot {slot}: {name} contradicts the earlier blocks or proofs"
                )
        self.ledger.apply_transfers(block, checked, start_ms)
        self.ledger.count_post_dated_reports(slot, checked.records, self.history.get_configuration(slot))
        configurations = (self.history.get_latest_configuration(slot - 1), latest)
        self.ledger.settlement.end_slot(block, checked.records, configurations, start_ms)
        salt = mix_agent_records(checked.salt, checked.records if self.genesis.salts_agent_records else [])
        self.ledger.append_statement_steps(block, checked.statement_steps, latest.members, salt)
        self.blocks[slot] = block
        self.byte_sizes[slot] = checked.byte_size
        view_kind = get_view_kind(block.certificate.view, self.genesis.backup_views)
        self.report.counts[f"slots decided in {view_kind} views"] += 1


def build_chain(
    pool: Pool,
    directory: Path,
    history: ConfigurationHistory,
    timeline: Timeline,
    signature_stride: int,
    report: Report,
) -> Chain:
    chain = Chain(history, report)
    events = sorted(timeline.block_events, key=lambda event: event["requested_slot"])
    check = partial(check_block, directory, history, timeline.own_members, signature_stride)
    for event, checked in zip(events, pool.imap(check, events, chunksize=4), strict=True):
        source = f"validator {event['validator']}: the response for slot {event['requested_slot']}"
        for label, message in checked.violations:
            report.add_violation(label, f"{source} {message}")
        report.counts["block responses"] += 1
        report.counts["transfer signatures verified"] += checked.verified_signature_count
        block = checked.block
        if block is None or block.slot != event["requested_slot"]:
            continue
        if block.slot == len(chain.blocks) + 1:
            chain.append_block(block, checked)
        elif block.slot in chain.blocks and block.chain_hash != chain.get_chain_hash(block.slot):
            report.add_violation("P1", f"{source} differs from an earlier response")
    report.counts["slots"] = len(chain.blocks)
    return chain
