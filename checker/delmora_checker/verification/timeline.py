"""The first pass over the events: who reported which slot when, and where the blocks are."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable

from ..configuration import Configuration
from ..encodings import Json
from ..ranges import format_ranges
from ..record import get_claimed_slot
from .report import Report


class Timeline:
    def __init__(self, genesis: Configuration, report: Report, events: Iterable[Json]) -> None:
        self.genesis = genesis
        self.report = report
        self.block_events: list[Json] = []
        self.own_members: set[int] = set()
        # (time_ms, slot) for each increase of the highest slot in any response.
        self.tip_increases: list[tuple[int, int]] = []
        # (time_ms, slot) for each increase of the highest slot in one validator's responses.
        self.validator_tips: dict[int, list[tuple[int, int]]] = defaultdict(list)
        # When each validator last showed a new signing floor, which follows a loss of state.
        self.state_loss_times_ms: dict[int, int] = {}
        self.signing_floors: dict[int, int] = {}
        self.pending_times_ms: list[int] = []
        self.audit_start: Json | None = None
        self.audit_end: Json | None = None
        self.audited_summary_slots: dict[int, set[int]] = defaultdict(set)
        self.audited_submitters: set[int] = set()
        self.completed_audits: set[int] = set()
        # (time_ms, finalized_slot) of each status in which a validator was ready.
        self.ready_statuses: dict[int, list[tuple[int, int]]] = defaultdict(list)
        self.configuration_proof_events: list[Json] = []
        for event in events:
            self._add_event(event)

    def _add_event(self, event: Json) -> None:
        time_ms, validator = event["time_ms"], event.get("validator", -1)
        match event["kind"]:
            case "block":
                self.block_events.append(event)
            case "workload":
                self.own_members.add(event["member"])
            case "submission":
                self.audit_end = None
            case "status":
                self._add_status(validator, time_ms, event["body"])
            case "configuration_proofs":
                self.configuration_proof_events.append(event)
            case "validator_audited":
                self.completed_audits.add(validator)
            case "summary":
                self.audited_summary_slots[validator].add(event["requested_slot"])
            case "results":
                statuses = {result["status"] for result in event["results"]}
                if "pending" in statuses:
                    self.pending_times_ms.append(time_ms)
                if "finalized" in statuses:
                    self.audited_submitters.add(validator)
            case "audit_start":
                self.audit_start, self.audit_end = event, None
                self.audited_summary_slots.clear()
                self.audited_submitters.clear()
                self.completed_audits.clear()
            case "audit_end":
                self.audit_end = event
        slot = get_claimed_slot(event)
        if slot > (self.tip_increases[-1][1] if self.tip_increases else 0):
            self.tip_increases.append((time_ms, slot))
        tips = self.validator_tips[validator]
        # A chain proof may come from a certificate above the validator's own finalized slot.
        if event["kind"] != "proof" and slot > (tips[-1][1] if tips else 0):
            tips.append((time_ms, slot))

    def _add_status(self, validator: int, time_ms: int, status: Json) -> None:
        if status["signing_floor"] > self.signing_floors.get(validator, 0):
            self.signing_floors[validator] = status["signing_floor"]
            self.state_loss_times_ms[validator] = time_ms
        if status["state"] == "ready":
            self.ready_statuses[validator].append((time_ms, status["finalized_slot"]))

    def loses_state_after(self, validator: int, time_ms: int) -> bool:
        return self.state_loss_times_ms.get(validator, 0) >= time_ms

    def get_guaranteed_slot(self, event: Json) -> int:
        """Returns a slot that a ready validator must have when it answers the request of `event`.

        That is the highest slot it had shown. After a loss of state it rejoins at its peers' slot,
        which is at most one window lower.
        """
        validator = event["validator"]
        tips = self.validator_tips[validator]
        index = bisect_left(tips, (event["sent_ms"], 0))
        if index == 0:
            return 0
        shown_ms, slot = tips[index - 1]
        return slot - self.genesis.window if self.loses_state_after(validator, shown_ms) else slot

    def check_lost_disks(self, declared: frozenset[int] | None) -> None:
        observed = set(self.signing_floors)
        self.report.notes["validators_with_signing_floor"] = format_ranges(observed)
        if declared is None:
            return
        if undeclared := observed - declared:
            message = f"validators {format_ranges(undeclared)} lost state although their disks were intact"
            self.report.add_violation("P2", message)
        live = set(self.audit_start["validators"] if self.audit_start else ())
        if unnoticed := (declared & live) - observed:
            message = f"validators {format_ranges(unnoticed)} lost their disks but set no signing floor"
            self.report.add_violation("P1", message)
