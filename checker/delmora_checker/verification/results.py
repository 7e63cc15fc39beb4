"""P5 and P6: each result must follow from its proofs, and the whole chain must not contradict it."""

from ..batches import SignedBody
from ..encodings import Json, Outcome, encode_key
from ..identity import CANCEL, IMPORT, IdKind, get_id_kind
from .body_history import BodyHistory
from .chain import Chain
from .liveness import CLOCK_TOLERANCE_MS, could_include_transfer
from .proofs import ProofChecker
from .report import Report
from .timeline import Timeline

# Every `reason` that blames the member's queue contains this.
MEMBER_OVERLOAD_TEXT = "pending transfers"
# How far the start of the next slot may be ahead of the recorder's clock.
MAX_CLOCK_LEAD_MS = 2500
# The answers to a lookup of a used id.
USED_STATUSES = ("finalized", "cancelled", "limit_exceeded")


class ResultChecker:
    def __init__(self, chain: Chain, timeline: Timeline, proofs: ProofChecker, report: Report) -> None:
        self.chain = chain
        self.timeline = timeline
        self.proofs = proofs
        self.report = report
        # When a validator first answered `pending` to a submission, by validator and signature.
        self.acceptance_times_ms: dict[tuple[int, str], int] = {}

    def check_slot_lookup(self, event: Json) -> None:
        for key, result in zip(event["keys"], event["results"], strict=True):
            status = result["status"]
            self.report.counts[f"slot lookups {status}"] += 1
            ledger, key_bytes = self.chain.ledger, bytes.fromhex(key)
            slots = [application.slot for application in ledger.list_applications(key_bytes)]
            if status in USED_STATUSES:
                is_cancelled = ledger.marker_codes.get(key_bytes) == CANCEL
                is_correct = result["slot"] in slots and is_cancelled == (status == "cancelled")
                is_correct &= (key_bytes in ledger.refused_keys) == (status == "limit_exceeded")
            elif status == "expired":
                is_correct = not slots and get_id_kind(key_bytes) == IdKind.DATED
            elif status == "unknown":
                is_correct = not slots or slots[0] > self.timeline.get_guaranteed_slot(event)
            elif status in ("pending", "indeterminate"):
                is_correct = not any(self._is_in_index(event, key_bytes, slot) for slot in slots)
            else:
                is_correct = status == "overloaded"
            self.report.check_condition(
                is_correct, "P6", f"key {key} is {result}, but the chain has it in {slots}"
            )

    def check_results(self, event: Json) -> None:
        source, is_lookup = self.report.source, event["kind"] == "lookup"
        for transfer, result in zip(event["transfers"], event["results"], strict=True):
            status, history = result["status"], BodyHistory(self.chain, transfer)
            self.report.source = f"{source}, transfer {transfer['id']} is {status}"
            self.report.counts[f"{'lookups' if is_lookup else 'submissions'} {status}"] += 1
            self.report.check_condition(
                encode_key(result) == encode_key(transfer), "api", "it names another key"
            )
            # A validator checks its limits before the signature.
            if event.get("forged") and status not in ("over_quota", "unmigrated"):
                self.report.check_condition(
                    status in ("rejected", "overloaded"), "P6", "its signature is forged"
                )
            elif status in USED_STATUSES and is_lookup:
                self._check_applied_body(history, BodyHistory(self.chain, result["transfer"]), result)
                if result.get("absence"):
                    self._check_absence(event, history, result)
            elif status in (*USED_STATUSES, "conflict"):
                self._check_definite_answer(event, history, transfer, result)
            elif status == "expired":
                self._check_absence(event, history, result)
            elif status in ("over_quota", "unmigrated"):
                self._check_id_refusal(event, history, status)
            elif status == "rejected":
                self._check_rejection(event, history, SignedBody.from_json(transfer))
            elif status in ("pending", "unknown", "indeterminate"):
                self._check_unresolved(event, history, status)
            elif status == "overloaded":
                self._check_overload(event, history, transfer, result.get("reason") or "")
            else:
                self.report.check_condition(False, "api", "the status is undocumented")
            if status == "pending" and not is_lookup:
                key = (event["validator"], transfer["signature"])
                self.acceptance_times_ms.setdefault(key, event["time_ms"])

    def _check_overload(self, event: Json, history: BodyHistory, transfer: Json, reason: str) -> None:
        """A validator never refuses a copy of a transfer that it still holds."""
        if MEMBER_OVERLOAD_TEXT not in reason:
            return
        self.report.counts["submissions refused for their member's overload"] += 1
        validator, latest_ms = event["validator"], event["time_ms"] + CLOCK_TOLERANCE_MS
        accepted_ms = self.acceptance_times_ms.get((validator, transfer["signature"]))
        is_held = (
            accepted_ms is not None
            and accepted_ms < event["sent_ms"]
            and latest_ms < self._get_last_valid_ms(history)
            and not self._may_be_refused(history)
            and all(self.chain.get_timestamp_ms(item.slot) > latest_ms for item in history.applications)
            and not self.timeline.loses_state_after(validator, accepted_ms)
        )
        self.report.check_condition(not is_held, "api", f"it is pending there since {accepted_ms}")

    def _is_in_index(self, event: Json, key: bytes, slot: int) -> bool:
        """Whether the validator's index must hold the entry of `key` from `slot` when it answers `event`."""
        retention_ms = self.chain.get_timestamp_ms(slot) + self.chain.ledger.window_ms
        is_permanent = slot >= self.chain.ledger.version_4_slot and get_id_kind(key) != IdKind.DATED
        is_retained: bool = is_permanent or (
            retention_ms > event["time_ms"] + CLOCK_TOLERANCE_MS + self.chain.genesis.slot_interval_ms
        )
        return is_retained and slot <= self.timeline.get_guaranteed_slot(event)

    def _check_applied_body(self, submitted: BodyHistory, applied: BodyHistory, result: Json) -> None:
        slot, outcome = self.proofs.check_receipt(applied.body, result["receipt"])
        expected_outcome = Outcome.MARKED if applied.is_marker else Outcome.APPLIED
        if result["status"] == "limit_exceeded":
            expected_outcome = Outcome.LIMIT_EXCEEDED
        later_slots = [other for other in submitted.version_4_slots if other != slot]
        for holds, message in [
            (applied.key == submitted.key, "the receipt is for another key"),
            (outcome == expected_outcome, f"the receipt is for a body skipped as {outcome.name.lower()}"),
            (
                (applied.currency == CANCEL) == (result["status"] == "cancelled"),
                "the marker implies another status",
            ),
            (not later_slots, f"this final answer changed: its id was also used in {later_slots}"),
            (slot == result["slot"], f"the receipt is for slot {slot}, expected {result['slot']}"),
            (
                applied.applied_slots == [slot],
                f"in slot {slot}, but the chain has it in {applied.applied_slots}",
            ),
        ]:
            self.report.check_condition(holds, "P6", message)

    def _check_definite_answer(
        self, event: Json, submitted: BodyHistory, transfer: Json, result: Json
    ) -> None:
        """Follows the table "Definite answers" of docs/encodings.md."""
        applied = BodyHistory(self.chain, result.get("transfer") or transfer)
        self._check_applied_body(submitted, applied, result)
        is_conflict = applied.fingerprint != submitted.fingerprint and applied.currency != CANCEL
        is_conflict &= applied.key not in self.chain.ledger.refused_keys
        self.report.check_condition(
            is_conflict == (result["status"] == "conflict"), "P6", "the bodies imply another status"
        )
        if applied.body == submitted.body or self._may_follow_switch(event):
            return
        own_slots, slot, deadline_ms = submitted.applied_slots, result["slot"], submitted.deadline_ms
        self.report.check_condition(
            not own_slots, "P6", f"by slot {slot}, but its own body took effect in {own_slots}"
        )
        is_stamped_in_time = not deadline_ms or self.chain.get_timestamp_ms(slot) <= deadline_ms
        is_definite = submitted.is_covered_by(slot) and is_stamped_in_time
        if repeat_receipt := result.get("repeat_receipt"):
            self.report.counts["repeat receipts"] += 1
            _, outcome = self.proofs.check_receipt(submitted.body, repeat_receipt)
            is_definite |= outcome == Outcome.CONFLICT or (outcome == Outcome.DUPLICATE and not is_conflict)
        if result.get("absence"):
            self._check_absence(event, submitted, result)
            is_definite |= is_conflict
        self.report.check_condition(is_definite, "P6", f"no proof covers its deadline {deadline_ms}")

    def _may_follow_switch(self, event: Json) -> bool:
        """Whether the validator can have answered `event` by the rules of version 4."""
        last_slot = self.chain.ledger.version_4_slot - 1
        if last_slot not in self.chain.blocks:
            return last_slot == 0
        return bool(self.chain.get_timestamp_ms(last_slot) <= event["time_ms"] + CLOCK_TOLERANCE_MS)

    def _get_last_valid_ms(self, history: BodyHistory) -> int:
        """Returns the end of the body's validity. A range limits it from the switch to version 4 on."""
        first_block = self.chain.blocks.get(self.chain.ledger.version_4_slot)
        if first_block is None:
            return history.deadline_ms
        return min(history.deadline_ms, max(history.range_end_ms, first_block.header.timestamp_ms))

    def _may_be_refused(self, history: BodyHistory, slot: int = 0) -> bool:
        """Whether a block after `slot` can skip the body as `unmigrated` or `over_quota`."""
        ledger, key = self.chain.ledger, history.key
        return ledger.needs_migration(key, slot) or ledger.is_over_quota(key, is_marker=history.is_marker)

    def _check_id_refusal(self, event: Json, history: BodyHistory, status: str) -> None:
        ledger, guaranteed_slot = self.chain.ledger, self.timeline.get_guaranteed_slot(event)
        if status == "unmigrated":
            is_justified = ledger.needs_migration(history.key, guaranteed_slot)
        else:
            is_justified = history.currency == IMPORT and ledger.import_counts[history.key[:4]] > 0
            is_justified |= ledger.is_over_quota(history.key, is_marker=history.is_marker)
        self.report.check_condition(is_justified, "P6", "the chain gives no cause for that refusal")
        shown = [slot for slot in history.version_4_slots if slot <= guaranteed_slot]
        self.report.check_condition(
            not shown, "P6", f"its id was used in {shown}, which the validator had shown"
        )

    def _check_absence(self, event: Json, history: BodyHistory, result: Json) -> None:
        if result.get("absence") is None:
            return self.report.check_condition(False, "P6", "it has no absence certificate")
        is_whole_id = result.get("is_whole_id", False)
        self.proofs.check_absence(history.body, result["absence"], is_whole_id=is_whole_id)
        if is_whole_id:
            self.report.counts["absences of a whole id"] += 1
            has_ended = history.range_end_ms < event["time_ms"] + MAX_CLOCK_LEAD_MS
            self.report.check_condition(has_ended, "P6", "its id has no range that has ended")
        applications = history.applications if is_whole_id else history.list_deciding_applications()
        slots = [application.slot for application in applications]
        self.report.check_condition(
            not slots, "P6", f"despite its absence certificate, its id took effect in {slots}"
        )

    def _check_rejection(self, event: Json, history: BodyHistory, transfer: SignedBody) -> None:
        max_deadline_ms = event["sent_ms"] + self.chain.ledger.window_ms - CLOCK_TOLERANCE_MS
        is_valid = 0 < history.deadline_ms <= max_deadline_ms and all(
            configuration.is_signed_by_debtor(transfer) for configuration in self.chain.history.configurations
        )
        if self._may_follow_switch(event):
            is_valid &= history.range_start_ms <= event["sent_ms"] - CLOCK_TOLERANCE_MS
        if history.is_marker:
            is_valid &= self.timeline.get_guaranteed_slot(event) + 1 >= self.chain.ledger.version_4_slot
        self.report.check_condition(not is_valid, "P6", "it is valid")

    def _check_unresolved(self, event: Json, history: BodyHistory, status: str) -> None:
        guaranteed_slot = self.timeline.get_guaranteed_slot(event)
        deciding = history.list_deciding_applications()
        if event.get("has_deadline", True):
            slots = [application.slot for application in deciding if history.is_covered_by(application.slot)]
            slots = sorted({*slots, *history.version_4_slots})
        else:
            slots = [application.slot for application in history.applications]
        # History may be unavailable, and a lookup may find another pending body with a reused id.
        if status == "indeterminate" or (status == "pending" and event["kind"] == "lookup"):
            slots = [slot for slot in slots if self._is_in_index(event, history.key, slot)]
        shown = [slot for slot in slots if slot <= guaranteed_slot]
        self.report.check_condition(
            not shown, "P6", f"its id took effect in {shown}, which the validator had shown"
        )
        if status == "pending" and event["kind"] == "results":
            is_decided = bool(deciding) or self._may_be_refused(history, guaranteed_slot)
            self._check_acceptance(event, self._get_last_valid_ms(history), is_decided=is_decided)

    def _check_acceptance(self, event: Json, deadline_ms: int, *, is_decided: bool) -> None:
        validator, time_ms = event["validator"], event["time_ms"]
        if is_decided:
            self.report.counts["accepted transfers decided by a block"] += 1
        elif self.timeline.loses_state_after(validator, time_ms):
            self.report.counts["accepted transfers lost with their validator's disk"] += 1
        elif could_include_transfer(self.timeline, self.chain, validator, time_ms, deadline_ms):
            self.report.check_condition(False, "P5", "it never took effect")
        else:
            self.report.counts["accepted transfers whose validator was not live until their deadline"] += 1
