"""P5 and P6: each result must follow from its proofs, and the whole chain must not contradict it."""

from ..batches import SignedBody
from ..encodings import KEY_BYTES, Json, Outcome, encode_key, encode_transfer_body
from ..execution import compute_deadline_ms, compute_fingerprint, compute_retention_ms
from .chain import Chain
from .ledger import Application
from .liveness import CLOCK_TOLERANCE_MS, could_include_transfer
from .proofs import ProofChecker
from .report import Report
from .timeline import Timeline

# Every `reason` that blames the member's queue contains this.
MEMBER_OVERLOAD_TEXT = "pending transfers"


class BodyHistory:
    """A body, and every application of its id in the chain."""

    def __init__(self, chain: Chain, transfer: Json) -> None:
        self.chain = chain
        self.body = encode_transfer_body(transfer)
        self.fingerprint = compute_fingerprint(self.body)
        self.deadline_ms = compute_deadline_ms(self.body, chain.ledger.window_ms)
        self.applications = chain.ledger.list_applications(self.body[:KEY_BYTES])
        # The slots in which exactly this body took effect.
        self.applied_slots = [
            application.slot
            for application in self.applications
            if (application.fingerprint, application.deadline_ms) == (self.fingerprint, self.deadline_ms)
        ]

    def is_covered_by(self, slot: int) -> bool:
        """Whether an entry created in `slot` is retained through the deadline without an extension."""
        timestamp_ms, window_ms = self.chain.get_timestamp_ms(slot), self.chain.ledger.window_ms
        return compute_retention_ms(self.body, timestamp_ms, window_ms) >= self.deadline_ms

    def list_deciding_applications(self) -> list[Application]:
        """Returns the applications whose index entry spans the deadline."""
        return [
            application
            for application in self.applications
            if self.chain.get_timestamp_ms(application.slot)
            <= self.deadline_ms
            <= application.retain_until_ms
        ]


class ResultChecker:
    def __init__(self, chain: Chain, timeline: Timeline, proofs: ProofChecker, report: Report) -> None:
        self.chain = chain
        self.timeline = timeline
        self.proofs = proofs
        self.report = report
        # When a validator first answered `pending` to a submission, by validator and signature.
        self.acceptance_times_ms: dict[tuple[int, str], int] = {}

    def check_old_media_type(self, event: Json) -> None:
        http_status, slots = event["http_status"], BodyHistory(self.chain, event["transfer"]).applied_slots
        self.report.counts[f"submissions for the old media type: HTTP {http_status}"] += 1
        self.report.check_condition(
            http_status in (406, 429, 503), "api", f"HTTP status {http_status}, expected 406"
        )
        self.report.check_condition(not slots, "P6", f"the refused transfer took effect in {slots}")

    def check_slot_lookup(self, event: Json) -> None:
        for key, result in zip(event["keys"], event["results"], strict=True):
            status = result["status"]
            self.report.counts[f"slot lookups {status}"] += 1
            slots = [
                application.slot for application in self.chain.ledger.list_applications(bytes.fromhex(key))
            ]
            if status == "finalized":
                is_correct = result["slot"] in slots
            elif status == "unknown":
                is_correct = not slots or slots[0] > self.timeline.get_guaranteed_slot(event)
            elif status in ("pending", "indeterminate"):
                is_correct = not any(self._is_in_index(event, slot) for slot in slots)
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
            if event.get("forged"):
                self.report.check_condition(
                    status in ("rejected", "overloaded"), "P6", "its signature is forged"
                )
            elif status == "finalized" and is_lookup:
                self._check_applied_body(history, BodyHistory(self.chain, result["transfer"]), result)
                if absence := result.get("absence"):
                    self._check_absence(history, absence)
            elif status in ("finalized", "conflict"):
                self._check_definite_answer(history, transfer, result)
            elif status == "expired":
                self._check_absence(history, result.get("absence"))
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
            and latest_ms < history.deadline_ms
            and all(self.chain.get_timestamp_ms(item.slot) > latest_ms for item in history.applications)
            and not self.timeline.loses_state_after(validator, accepted_ms)
        )
        self.report.check_condition(not is_held, "api", f"it is pending there since {accepted_ms}")

    def _is_in_index(self, event: Json, slot: int) -> bool:
        """Whether the validator's index must hold the entries of `slot` when it answers `event`."""
        retention_ms = self.chain.get_timestamp_ms(slot) + self.chain.ledger.window_ms
        is_retained: bool = (
            retention_ms > event["time_ms"] + CLOCK_TOLERANCE_MS + self.chain.genesis.slot_interval_ms
        )
        return is_retained and slot <= self.timeline.get_guaranteed_slot(event)

    def _check_applied_body(self, submitted: BodyHistory, applied: BodyHistory, result: Json) -> None:
        slot, outcome = self.proofs.check_receipt(applied.body, result["receipt"])
        for holds, message in [
            (applied.body[:KEY_BYTES] == submitted.body[:KEY_BYTES], "the receipt is for another key"),
            (outcome == Outcome.APPLIED, f"the receipt is for a body skipped as {outcome.name.lower()}"),
            (slot == result["slot"], f"the receipt is for slot {slot}, expected {result['slot']}"),
            (
                applied.applied_slots == [slot],
                f"in slot {slot}, but the chain has it in {applied.applied_slots}",
            ),
        ]:
            self.report.check_condition(holds, "P6", message)

    def _check_definite_answer(self, submitted: BodyHistory, transfer: Json, result: Json) -> None:
        """Follows the table "Definite answers" of docs/encodings.md."""
        applied = BodyHistory(self.chain, result.get("transfer") or transfer)
        self._check_applied_body(submitted, applied, result)
        is_conflict = applied.fingerprint != submitted.fingerprint
        self.report.check_condition(
            is_conflict == (result["status"] == "conflict"), "P6", "the bodies imply another status"
        )
        if applied.body == submitted.body:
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
        if absence := result.get("absence"):
            self._check_absence(submitted, absence)
            is_definite |= is_conflict
        self.report.check_condition(is_definite, "P6", f"no proof covers its deadline {deadline_ms}")

    def _check_absence(self, history: BodyHistory, absence: Json | None) -> None:
        if absence is None:
            return self.report.check_condition(False, "P6", "it has no absence certificate")
        self.proofs.check_absence(history.body, absence)
        slots = [application.slot for application in history.list_deciding_applications()]
        self.report.check_condition(
            not slots, "P6", f"despite its absence certificate, its id took effect in {slots}"
        )

    def _check_rejection(self, event: Json, history: BodyHistory, transfer: SignedBody) -> None:
        max_deadline_ms = event["sent_ms"] + self.chain.ledger.window_ms - CLOCK_TOLERANCE_MS
        is_valid = 0 < history.deadline_ms <= max_deadline_ms and all(
            configuration.is_signed_by_debtor(transfer) for configuration in self.chain.history.configurations
        )
        self.report.check_condition(not is_valid, "P6", "it is valid")

    def _check_unresolved(self, event: Json, history: BodyHistory, status: str) -> None:
        guaranteed_slot = self.timeline.get_guaranteed_slot(event)
        deciding = history.list_deciding_applications()
        if event.get("has_deadline", True):
            slots = [application.slot for application in deciding if history.is_covered_by(application.slot)]
        else:
            slots = [application.slot for application in history.applications]
        # History may be unavailable, and a lookup may find another pending body with a reused id.
        if status == "indeterminate" or (status == "pending" and event["kind"] == "lookup"):
            slots = [slot for slot in slots if self._is_in_index(event, slot)]
        shown = [slot for slot in slots if slot <= guaranteed_slot]
        self.report.check_condition(
            not shown, "P6", f"its id took effect in {shown}, which the validator had shown"
        )
        if status == "pending" and event["kind"] == "results":
            self._check_acceptance(event, history.deadline_ms, is_decided=bool(deciding))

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
