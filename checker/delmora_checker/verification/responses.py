"""The second pass over the events: compares every response with the chain."""

import struct

from ..configuration import Configuration, compute_network_id
from ..encodings import Json, Outcome
from ..record import get_claimed_slot
from .accounts import check_account
from .chain import Chain
from .proofs import ProofChecker
from .report import Report
from .results import ResultChecker
from .statements import check_statement
from .timeline import Timeline


class ResponseChecker:
    def __init__(self, chain: Chain, timeline: Timeline, proofs: ProofChecker, report: Report) -> None:
        self.chain = chain
        self.timeline = timeline
        self.proofs = proofs
        self.report = report
        self.results = ResultChecker(chain, timeline, proofs, report)

    def check_event(self, event: Json) -> None:
        kind = event["kind"]
        self.report.source = f"validator {event.get('validator')}, {kind} at {event['time_ms']}"
        if get_claimed_slot(event) > len(self.chain.blocks):
            # check_audit reports a chain that ends too early; the audit's last statuses always lie beyond it.
            self.report.counts["responses beyond the recorded chain"] += 1
            return
        if "sent_ms" in event and "validator" in event:
            self.proofs.set_event(event)
        try:
            match kind:
                case "status":
                    self._check_status(event)
                case "summary":
                    self._check_summary(event)
                case "proof":
                    self._check_proof(event)
                case "slot_proof":
                    self._check_slot_proof(event)
                case "results" | "lookup":
                    self.results.check_results(event)
                case "slot_lookup":
                    self.results.check_slot_lookup(event)
                case "statement":
                    check_statement(event, self.chain, self.proofs, self.report)
                case "account":
                    check_account(event, self.chain, self.proofs, self.report)
                case "configuration":
                    self._check_configuration(event)
                case "time_search":
                    self._check_time_search(event)
                case "absent_block":
                    is_lagging = event["requested_slot"] > self.timeline.get_guaranteed_slot(event)
                    self.report.check_condition(
                        is_lagging, "P3", f"404 for its finalized slot {event['requested_slot']}"
                    )
                case "error":
                    self.report.counts[f"request errors: {event['cause']}"] += 1
                case "malformed":
                    self.report.check_condition(False, "api", f"{event['path']}: {event['cause']}")
        except (ValueError, LookupError, TypeError, struct.error) as error:
            self.report.check_condition(False, "api", f"malformed response: {error!r}")

    def _check_status(self, event: Json) -> None:
        self.report.counts["statuses"] += 1
        status = event["body"]
        slot = status["finalized_slot"]
        self.report.check_condition(
            status["validator"] == event["validator"], "api", "answered by another validator"
        )
        if slot > 0:
            is_on_chain = status["chain_hash"] == self.chain.get_chain_hash(slot).hex()
            self.report.check_condition(is_on_chain, "P1", f"another chain_hash for slot {slot}")
        if status["state"] == "ready":
            earlier_slot = self.timeline.get_guaranteed_slot(event)
            self.report.check_condition(
                slot >= earlier_slot, "P5", f"finalized_slot fell from {earlier_slot} to {slot}"
            )

    def _check_summary(self, event: Json) -> None:
        self.report.counts["summaries"] += 1
        summary, slot = event["body"], event["requested_slot"]
        if summary["slot"] != slot:
            return self.report.check_condition(
                False, "P3", f"the stream delivered slot {summary['slot']}, expected {slot}"
            )
        block = self.chain.blocks[slot]
        expected = {
            "block_hash": block.certificate.block_hash.hex(),
            "chain_hash": block.chain_hash.hex(),
            "parent_chain_hash": block.parent_chain_hash.hex(),
            "timestamp_ms": block.header.timestamp_ms,
            "proposer": block.header.proposer,
            "byte_size": self.chain.byte_sizes[slot],
            "transfer_count": len(block.outcomes),
            "applied_count": block.outcomes.count(Outcome.APPLIED),
        }
        differences = [name for name, value in expected.items() if summary[name] != value]
        self.report.check_condition(
            not differences, "P1", f"slot {slot} differs from the block in {differences}"
        )

    def _check_proof(self, event: Json) -> None:
        proof = event["body"]
        self.report.counts[f"chain proofs: {proof['type']}"] += 1
        slot, _ = self.proofs.check_chain_proof(proof)
        self.report.check_condition(
            slot >= event["requested_slot"], "api", f"proves slot {slot}, below the requested one"
        )

    def _check_slot_proof(self, event: Json) -> None:
        self.report.counts["slot proof responses"] += 1
        slot, expected = self.proofs.check_slot_proof(event["body"]), event["requested_slot"]
        self.report.check_condition(slot == expected, "api", f"proves slot {slot}, expected {expected}")

    def _check_time_search(self, event: Json) -> None:
        self.report.counts["time searches"] += 1
        timestamp_ms, slot = event["requested_timestamp_ms"], event["body"]["slot"]
        blocks = self.chain.blocks.values()
        expected = next((block.slot for block in blocks if block.header.timestamp_ms >= timestamp_ms), None)
        self.report.check_condition(
            slot == expected, "api", f"slot {slot} for time {timestamp_ms}, expected {expected}"
        )

    def _check_configuration(self, event: Json) -> None:
        self.report.counts["configuration responses"] += 1
        served, history = Configuration(event["body"]), self.chain.history
        is_proved = served.compute_hash() == history.get_configuration(served.first_slot).compute_hash()
        if served.number == 0:
            is_proved &= compute_network_id(event["body"]) == served.network_id
        self.report.check_condition(
            is_proved, "configuration", f"no proof leads to its configuration {served.number}"
        )
        expected = history.get_configuration(self.timeline.get_guaranteed_slot(event)).number
        message = f"configuration {served.number} is in force, expected at least {expected}"
        self.report.check_condition(served.number >= expected, "configuration", message)
