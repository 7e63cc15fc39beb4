"""Replays the execution of every block: outcomes, index updates, quotas, caps and statement heads."""

import struct
from bisect import bisect_right
from collections import Counter, defaultdict
from typing import NamedTuple

from ..configuration import Configuration, ConfigurationHistory, is_valid_signature
from ..encodings import INDEX_UPDATE, KEY_BYTES, Domain, FinalizedBlock, Outcome, compute_hash
from ..execution import EMPTY_STATEMENT_HEAD, advance_statement_head, compute_statements_root
from ..identity import (
    IMPORT,
    IMPORT_ALLOWANCE,
    IMPORTED_ID,
    MIGRATED,
    PERMANENT_MS,
    IdKind,
    Marker,
    compute_range_ms,
    get_id_kind,
    get_id_time_ms,
)
from .blocks import CANDIDATE, CheckedBlock, Payment
from .report import Report
from .settlement import Settlement

APPLICATION = struct.Struct(">Q16sQQ")
POST_DATED_TAG = b"\x05"
# A slot above every real one.
NO_SLOT = 2**64
# What the index has in place of the fingerprint of a payment that was over its cap.
REFUSED_FINGERPRINT = b"\xff" * 16


class Application(NamedTuple):
    """A body that used its id. `retain_until_ms` includes the extensions of its index entry."""

    slot: int
    fingerprint: bytes
    retain_until_ms: int
    deadline_ms: int


class StatementEntry(NamedTuple):
    slot: int
    step: bytes
    head: bytes


class IndexUpdates(NamedTuple):
    new_entries: list[bytes]
    extensions: list[bytes]


class Ledger:
    def __init__(self, history: ConfigurationHistory, report: Report) -> None:
        self.window_ms = history.genesis.deduplication_window_ms
        self.quota = history.genesis.permanent_id_quota
        self.version_4_slot = next(
            (item.first_slot for item in history.configurations if item.protocol_version >= 4), NO_SLOT
        )
        self.report = report
        # key -> each APPLICATION, oldest first; one bytes object per key bounds the memory for millions.
        self.applications: dict[bytes, bytes] = {}
        self.imported_entries: dict[bytes, Application] = {}
        self.settlement = Settlement(history.genesis, report)
        self.refused_keys: set[bytes] = set()
        self.marker_codes: dict[bytes, str] = {}
        # These three are keyed by the first four bytes of a key.
        self.id_counts: Counter[bytes] = Counter()
        self.import_counts: Counter[bytes] = Counter()
        # For each member that needs a migration, the slot of its #MI or NO_SLOT.
        self.migration_slots: dict[bytes, int] = {}
        # For each member, the latest time of a UUIDv7 that was paid over a window before that time.
        self.post_dated_times_ms: dict[bytes, int] = {}
        # The validators that have reported each list of such times, and whether f + 1 have reported one.
        self.post_dated_reporters: dict[bytes, set[int]] = defaultdict(set)
        self.has_post_dated_rule = False
        self.statements: dict[int, list[StatementEntry]] = defaultdict(list)
        self.salt_seed: bytes | None = None

    def list_applications(self, key: bytes) -> list[Application]:
        return list(map(Application._make, APPLICATION.iter_unpack(self.applications.get(key, b""))))

    def get_statement_head(self, member: int, slot: int) -> bytes:
        entries = self.statements[member]
        index = bisect_right(entries, slot, key=lambda entry: entry.slot)
        return entries[index - 1].head if index else EMPTY_STATEMENT_HEAD

    def needs_migration(self, key: bytes, slot: int) -> bool:
        """Whether the id of `key` can be refused as `unmigrated` after the replayed transfers of `slot`."""
        if self.migration_slots.get(key[:4], 0) <= slot:
            return False
        if (time_ms := get_id_time_ms(key)) is None:
            return get_id_kind(key) == IdKind.PERMANENT
        return time_ms <= self.post_dated_times_ms.get(key[:4], -1)

    def count_post_dated_reports(self, slot: int, records: list[bytes], configuration: Configuration) -> None:
        """Follows the transfers of `slot`, which runs under `configuration`."""
        for record in records:
            if record[:1] != POST_DATED_TAG or slot < self.version_4_slot:
                continue
            validator, times, signature = int.from_bytes(record[1:3]), record[3:-64], record[-64:]
            keys, all_reporters = configuration.validator_keys, self.post_dated_reporters
            message = configuration.encode_signed_message(Domain.POST_DATED_TIMES, times)
            is_first = all(validator not in reporters for reporters in all_reporters.values())
            if is_first and is_valid_signature(keys.get(validator), message, signature):
                all_reporters[times].add(validator)
                self.has_post_dated_rule |= len(all_reporters[times] & keys.keys()) > (len(keys) - 1) // 3

    def is_over_quota(self, key: bytes, *, is_marker: bool) -> bool:
        """Uses the count after all replayed transfers, which never falls."""
        limit = self.quota if is_marker else self.quota - self.quota // 8
        return self.id_counts[key[:4]] >= limit and get_id_kind(key) != IdKind.DATED

    def _find_entry(self, key: bytes, start_ms: int) -> Application | None:
        """Returns the index entry that counts in a slot that starts at `start_ms`."""
        if key not in self.applications or key in self.imported_entries:
            return self.imported_entries.get(key)
        entry = self.list_applications(key)[-1]
        if key in self.refused_keys:
            entry = entry._replace(fingerprint=REFUSED_FINGERPRINT)
        return entry if entry.retain_until_ms >= start_ms else None

    def apply_transfers(self, block: FinalizedBlock, checked: CheckedBlock, start_ms: int) -> None:
        """Recomputes the outcomes and index updates of `block`, whose slot starts at `start_ms`."""
        if block.slot == self.version_4_slot:
            members = [member for member, entries in self.statements.items() if entries]
            self.migration_slots = {member.to_bytes(4): NO_SLOT for member in members}
        outcomes, updates = bytearray(), IndexUpdates([], [])
        for index, offset in enumerate(range(0, len(checked.candidates), CANDIDATE.size)):
            candidate, marker = (
                checked.candidates[offset : offset + CANDIDATE.size],
                checked.markers.get(index),
            )
            payment = checked.get_payment(index) if self.settlement.cycles and not marker else None
            outcome = self._apply_transfer(block, start_ms, candidate, marker, updates)
            if payment and outcome == Outcome.APPLIED:
                outcome = self._apply_cap(block, index, payment, updates)
            outcomes.append(outcome)
            if marker and marker.code == MIGRATED and outcome in (Outcome.MARKED, Outcome.CONFLICT):
                member = candidate[:4]
                self.migration_slots[member] = min(self.migration_slots.get(member, 0), block.slot)
        self._check_outcomes(block, outcomes)
        self._check_index_updates(block, updates, checked.salt)

    def _apply_transfer(
        self,
        block: FinalizedBlock,
        start_ms: int,
        candidate: bytes,
        marker: Marker | None,
        updates: IndexUpdates,
    ) -> Outcome:
        """Follows the table "Outcomes" of docs/encodings.md."""
        key, slot, fingerprint, retain_until_ms, deadline_ms = CANDIDATE.unpack(candidate)
        first_ms, last_ms = deadline_ms - self.window_ms, deadline_ms
        if slot >= self.version_4_slot:
            range_start_ms, range_end_ms = compute_range_ms(key, self.window_ms)
            first_ms, last_ms = max(first_ms, range_start_ms), min(last_ms, range_end_ms)
        if last_ms < block.header.timestamp_ms:
            return Outcome.EXPIRED
        if first_ms > block.header.timestamp_ms:
            return Outcome.EARLY
        if entry := self._find_entry(key, start_ms):
            if last_ms > entry.retain_until_ms:
                extended = APPLICATION.pack(
                    *self.list_applications(key)[-1]._replace(retain_until_ms=last_ms)
                )
                self.applications[key] = self.applications[key][: -APPLICATION.size] + extended
                updates.extensions.append(INDEX_UPDATE.pack(key, entry.slot, entry.fingerprint, last_ms))
            return Outcome.DUPLICATE if entry.fingerprint == fingerprint else Outcome.CONFLICT
        if slot >= self.version_4_slot:
            is_import = marker is not None and marker.code == IMPORT
            is_exempt = get_id_kind(key) == IdKind.DATED and (is_import or not self.has_post_dated_rule)
            if self.needs_migration(key, slot) and not is_exempt:
                return Outcome.UNMIGRATED
            if self.is_over_quota(key, is_marker=marker is not None):
                return Outcome.OVER_QUOTA
            if marker and marker.code == IMPORT and not self._import_ids(key, marker, start_ms, updates):
                return Outcome.OVER_QUOTA
            self.id_counts[key[:4]] += retain_until_ms == PERMANENT_MS
        elif (time_ms := get_id_time_ms(key)) is not None and time_ms > retain_until_ms:
            self.post_dated_times_ms[key[:4]] = max(time_ms, self.post_dated_times_ms.get(key[:4], 0))
        self._add_application(key, slot, candidate[KEY_BYTES:])
        updates.new_entries.append(candidate[: INDEX_UPDATE.size])
        if marker:
            self.marker_codes[key] = marker.code
            self.report.counts[f"markers {marker.code}"] += 1
        return Outcome.MARKED if marker else Outcome.APPLIED

    def _apply_cap(
        self, block: FinalizedBlock, index: int, payment: Payment, updates: IndexUpdates
    ) -> Outcome:
        """`payment`, at `index` of `block`, has just used its id."""
        if not self.settlement.is_over_cap(payment):
            self.settlement.add_payment(payment)
            return Outcome.APPLIED
        if block.outcomes[index : index + 1] == bytes([Outcome.APPLIED]):
            self.report.add_violation("settlement", f"slot {block.slot}: {payment} exceeds its debtor's cap")
        key, slot, _, retain_until_ms = INDEX_UPDATE.unpack(updates.new_entries[-1])
        updates.new_entries[-1] = INDEX_UPDATE.pack(key, slot, REFUSED_FINGERPRINT, retain_until_ms)
        self.refused_keys.add(key)
        return Outcome.LIMIT_EXCEEDED

    def _add_application(self, key: bytes, slot: int, application: bytes) -> None:
        if key in self.applications and slot >= self.version_4_slot:
            message = f"key {key.hex()} takes effect again after slot {self.list_applications(key)[-1].slot}"
            self.report.add_violation("P6", f"slot {slot}: {message}")
        elif key in self.applications:
            self.report.counts["ids applied again after their retention"] += 1
        self.applications[key] = self.applications.get(key, b"") + application

    def _import_ids(self, own_key: bytes, marker: Marker, start_ms: int, updates: IndexUpdates) -> bool:
        """Returns False, and changes nothing, if the import exceeds the member's allowance."""
        member = own_key[:4]
        if self.migration_slots.get(member) != NO_SLOT:
            return True
        entries: dict[bytes, Application] = {}
        extensions = []
        for id_bytes, slot, fingerprint in IMPORTED_ID.iter_unpack(marker.payload):
            key = member + id_bytes
            if key == own_key or not 0 < slot < self.version_4_slot:
                continue
            old = entries.get(key) or self._find_entry(key, start_ms)
            new = old if old and old.slot >= slot else Application(slot, fingerprint, 0, 0)
            if (new := new._replace(retain_until_ms=PERMANENT_MS)) != old:
                entries[key] = new
                extensions.append(INDEX_UPDATE.pack(key, new.slot, new.fingerprint, PERMANENT_MS))
        if self.import_counts[member] + len(extensions) > IMPORT_ALLOWANCE:
            return False
        self.import_counts[member] += len(extensions)
        self.report.counts["imported ids"] += len(extensions)
        self.imported_entries |= entries
        updates.extensions.extend(extensions)
        return True

    def append_statement_steps(
        self, block: FinalizedBlock, steps: dict[int, bytes], members: list[int], salt: bytes
    ) -> None:
        slot = block.slot
        for member, step in steps.items():
            head = advance_statement_head(self.get_statement_head(member, slot), step)
            self.statements[member].append(StatementEntry(slot, step, head))
        if salt:
            self.salt_seed = compute_hash(Domain.SALT_SEED.tag + (self.salt_seed or bytes(32)) + salt)
        heads = {member: self.get_statement_head(member, slot) for member in members}
        account_hashes = self.settlement.slot_hashes.get(slot)
        if compute_statements_root(heads, self.salt_seed, account_hashes) != block.summary.statements_root:
            subject = "the transfers, or the caps, totals and cycles" if account_hashes else "the transfers"
            self.report.add_violation("statement", f"slot {slot}: statements_root contradicts {subject}")

    def _check_outcomes(self, block: FinalizedBlock, expected: bytearray) -> None:
        for outcome in Outcome:
            self.report.counts[f"transfers {outcome.name.lower()}"] += expected.count(outcome)
        if len(block.outcomes) != len(expected):
            message = f"{len(block.outcomes)} outcomes for {len(expected)} transfers"
            self.report.add_violation("P6", f"slot {block.slot}: {message}")
        elif block.outcomes != expected:
            index = next(index for index, outcome in enumerate(expected) if outcome != block.outcomes[index])
            message = f"has outcome {block.outcomes[index]}, expected {Outcome(expected[index]).name.lower()}"
            self.report.add_violation("P6", f"slot {block.slot}: transfer {index} {message}")

    def _check_index_updates(self, block: FinalizedBlock, updates: IndexUpdates, salt: bytes) -> None:
        extensions, encodings = updates.extensions, updates.new_entries + updates.extensions
        self.report.counts["index extensions"] += len(extensions)
        index_hash = compute_hash(len(encodings).to_bytes(4) + b"".join(encodings) + salt)
        retentions_ms = {int.from_bytes(encoding[-8:]) for encoding in encodings}
        retain_until_ms = max(retentions_ms - {PERMANENT_MS}, default=0)
        for name, holds in [
            ("index_hash", index_hash == block.summary.index_hash),
            ("index_retain_until_ms", retain_until_ms == block.summary.index_retain_until_ms),
            ("extensions", extensions == block.extensions),
        ]:
            if not holds:
                self.report.add_violation("P6", f"slot {block.slot}: {name} contradicts the transfers")
