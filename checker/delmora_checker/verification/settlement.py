"""Replays the rules N1 to N4 of docs/protocol.md. It keeps every cycle, and sums each position anew."""

from collections import defaultdict
from contextlib import suppress

from ..configuration import Configuration, is_valid_signature
from ..encodings import Domain, FinalizedBlock, Json, compute_hash
from ..settlement import (
    AGENT_RECORD_TAG,
    CHANGE_TAG,
    EXPIRING_CHANGE_TAG,
    TOTALS_NAMES,
    Change,
    compute_account_hash,
    decode_agent_record,
    decode_change,
    encode_agent_record,
)
from .blocks import Payment
from .report import Report

MAX_CURRENCY_COUNT = 16
MAX_CLOSED_CYCLE_COUNT = 16
MIN_RETAINED_SLOT_COUNT = 64


class Settlement:
    """`cycles` is empty until the network has terms of settlement."""

    def __init__(self, genesis: Configuration, report: Report) -> None:
        self.report = report
        self.terms: Json = {"agent_public_key": None, "are_caps_enforced": False, "schedule": None}
        self.cycles: list[Json] = []
        self.dropped_count = self.record_count = self.change_count = 0
        self.first_slots: dict[str, int] = {}
        # By currency and member; the member None has the default.
        self.caps: dict[tuple[str, int | None], int] = {}
        # By currency, member and cycle number: the four TOTALS_NAMES.
        self.totals: dict[tuple[str, int, int], list[int]] = defaultdict(lambda: [0] * 4)
        self.account_hashes: dict[int, bytes] = {}
        # For each slot, the hash of each member's account after it.
        self.slot_hashes: dict[int, dict[int, bytes]] = {}
        if initial := genesis.document["parameters"].get("settlement"):
            self.terms |= initial["terms"]
            self._open_cycle(1)
            self._set_caps(initial["caps"], 0, [])

    def get_cap_minor(self, currency: str, member: int) -> int:
        return self.caps.get((currency, member), self.caps.get((currency, None), 0))

    def compute_net_debit_minor(self, currency: str, member: int) -> int:
        unsettled = (cycle for cycle in self.cycles[self.dropped_count :] if not cycle["is_settled"])
        all_totals = (self.totals[currency, member, cycle["number"]] for cycle in unsettled)
        return sum(sent_minor - received_minor for _, sent_minor, _, received_minor in all_totals)

    def is_over_cap(self, payment: Payment) -> bool:
        debtor, creditor, amount_minor, currency = payment
        if not self.terms["are_caps_enforced"]:
            return False
        if currency not in self.first_slots:
            return True
        net_debit_minor = self.compute_net_debit_minor(currency, debtor) + amount_minor
        raises_net_debit = amount_minor > 0 and debtor != creditor
        return raises_net_debit and net_debit_minor > self.get_cap_minor(currency, debtor)

    def add_payment(self, payment: Payment) -> None:
        debtor, creditor, amount_minor, currency = payment
        if currency not in self.first_slots:
            return
        self.report.counts["payments in cycles"] += 1
        for member, offset in ((debtor, 0), (creditor, 2)):
            totals = self.totals[currency, member, len(self.cycles)]
            totals[offset] += 1
            totals[offset + 1] += amount_minor
            self.account_hashes.pop(member, None)

    def end_slot(
        self,
        block: FinalizedBlock,
        records: list[bytes],
        configurations: tuple[Configuration, Configuration],
        start_ms: int,
    ) -> None:
        """`configurations` are the latest before and after the block, whose slot starts at `start_ms`."""
        previous, latest = configurations
        schedule, state = self.terms["schedule"], (dict(self.terms), self.record_count, len(self.cycles))
        for data in records:
            with suppress(ValueError, IndexError):
                if data[0] == AGENT_RECORD_TAG:
                    self._execute_record(block, *decode_agent_record(data[1:]), latest)
        for data in records:
            if data and data[0] in (CHANGE_TAG, EXPIRING_CHANGE_TAG):
                try:
                    self._execute_change(block, decode_change(data), previous)
                except ValueError as error:
                    # The validators may have executed it, so the numbers of later changes are unknown.
                    self.report.add_violation("incomplete", f"slot {block.slot}: undecodable change: {error}")
        if schedule:
            times_ms = (start_ms, block.summary.next_start_ms)
            if (
                len({(time_ms - schedule["offset_ms"]) // schedule["interval_ms"] for time_ms in times_ms})
                > 1
            ):
                self.report.counts["scheduled closes"] += self._close_cycle(len(self.cycles), block.slot)
        if state != (self.terms, self.record_count, len(self.cycles)):
            self.account_hashes.clear()
        if self.cycles:
            for member in set(latest.members) - self.account_hashes.keys():
                self.account_hashes[member] = compute_account_hash(self._build_account(member))
            self.slot_hashes[block.slot] = dict(self.account_hashes)

    def _execute_change(self, block: FinalizedBlock, change: Change, approvers: Configuration) -> None:
        """It takes the operations of an approved change to be valid, as validators admit no others."""
        domain = Domain.CHANGE if change.expires_at_ms is None else Domain.EXPIRING_CHANGE
        message = Domain.APPROVAL.tag + compute_hash(domain.tag + approvers.network_id + change.content)
        keys = approvers.approval_keys
        if (
            change.number == self.change_count + 1
            and block.header.timestamp_ms <= (change.expires_at_ms or block.header.timestamp_ms)
            and len(change.approvals) >= approvers.quorum
            and all(is_valid_signature(keys.get(index), message, item) for index, item in change.approvals)
        ):
            self.change_count += 1
            self.terms |= change.terms
            if change.terms and not self.cycles:
                self._open_cycle(block.slot + 1)

    def _execute_record(
        self, block: FinalizedBlock, record: Json, signature: bytes, latest: Configuration
    ) -> None:
        message = latest.encode_signed_message(Domain.AGENT_RECORD, encode_agent_record(record))
        key, action = self.terms["agent_public_key"], record["action"]
        if (
            record["number"] != self.record_count + 1
            or record["expires_at_ms"] < block.header.timestamp_ms
            or not is_valid_signature(key and bytes.fromhex(key), message, signature)
        ):
            return
        match action["type"]:
            case "set_caps":
                is_valid = self._set_caps(action["caps"], block.slot, latest.members)
            case "close_cycle":
                is_valid = self._close_cycle(action["cycle"], block.slot)
            case _:
                oldest = next(cycle for cycle in self.cycles if not cycle["is_settled"])
                is_valid = oldest["number"] == action["cycle"] and oldest["last_slot"] is not None
                oldest["is_settled"] = is_valid
        self.record_count += is_valid
        self.report.counts[f"agent records {action['type']}"] += is_valid

    def _set_caps(self, caps: list[Json], slot: int, members: list[int]) -> bool:
        first_slots = {cap["currency"]: slot + 1 for cap in caps} | self.first_slots
        if len(first_slots) > MAX_CURRENCY_COUNT or any(
            c.get("member") not in [None, *members] for c in caps
        ):
            return False
        self.first_slots = first_slots
        self.caps |= {(cap["currency"], cap.get("member")): int(cap["cap_minor"]) for cap in caps}
        return bool(caps)

    def _open_cycle(self, first_slot: int) -> None:
        number = len(self.cycles) + 1
        self.cycles.append(
            {"number": number, "first_slot": first_slot, "last_slot": None, "is_settled": False}
        )

    def _close_cycle(self, number: int, slot: int) -> bool:
        dropped_count = sum(
            cycle["is_settled"] and cycle["last_slot"] + MIN_RETAINED_SLOT_COUNT <= slot
            for cycle in self.cycles
        )
        is_open = number == len(self.cycles) and self.cycles[-1]["first_slot"] <= slot
        if not is_open or len(self.cycles) - dropped_count > MAX_CLOSED_CYCLE_COUNT:
            return False
        self.cycles[-1]["last_slot"], self.dropped_count = slot, dropped_count
        self._open_cycle(slot + 1)
        return True

    def sum_totals(self, currency: str, member: int, cycles: list[Json]) -> Json:
        all_totals = [self.totals[currency, member, cycle["number"]] for cycle in cycles]
        return {name: sum(totals[index] for totals in all_totals) for index, name in enumerate(TOTALS_NAMES)}

    def _build_account(self, member: int) -> Json:
        dropped, cycles = self.cycles[: self.dropped_count], self.cycles[self.dropped_count :]
        currencies = [
            {
                "currency": currency,
                "first_slot": first_slot,
                "cap_minor": self.get_cap_minor(currency, member),
                "earlier_totals": self.sum_totals(currency, member, dropped),
                "cycle_totals": [self.sum_totals(currency, member, [cycle]) for cycle in cycles],
            }
            for currency, first_slot in sorted(self.first_slots.items())
        ]
        is_enforced = self.terms["are_caps_enforced"]
        return {
            "member": member,
            "are_caps_enforced": is_enforced,
            "cycles": cycles,
            "currencies": currencies,
        }
