"""What the chain did with one body and its id."""

from ..encodings import KEY_BYTES, Json, encode_transfer_body
from ..execution import compute_deadline_ms, compute_fingerprint, compute_retention_ms
from ..identity import compute_range_ms
from .chain import Chain
from .ledger import Application


class BodyHistory:
    """A body, and every application of its id in the chain."""

    def __init__(self, chain: Chain, transfer: Json) -> None:
        self.chain = chain
        self.body = encode_transfer_body(transfer)
        self.fingerprint = compute_fingerprint(self.body)
        self.deadline_ms = compute_deadline_ms(self.body, chain.ledger.window_ms)
        self.key = self.body[:KEY_BYTES]
        self.currency: str = transfer["currency"]
        self.is_marker = self.currency.startswith("#")
        self.range_start_ms, self.range_end_ms = compute_range_ms(self.key, chain.ledger.window_ms)
        self.applications = chain.ledger.list_applications(self.key)
        # A use in version 4 decides every attempt.
        self.version_4_slots = [
            item.slot for item in self.applications if item.slot >= chain.ledger.version_4_slot
        ]
        # The slots in which exactly this body took effect.
        self.applied_slots = [
            application.slot
            for application in self.applications
            if (application.fingerprint, application.deadline_ms) == (self.fingerprint, self.deadline_ms)
        ]

    def is_covered_by(self, slot: int) -> bool:
        """Whether an entry created in `slot` is retained through the deadline without an extension."""
        timestamp_ms, window_ms = self.chain.get_timestamp_ms(slot), self.chain.ledger.window_ms
        retention_ms = compute_retention_ms(self.body, timestamp_ms, window_ms, protocol_version=3)
        return slot in self.version_4_slots or retention_ms >= self.deadline_ms

    def list_deciding_applications(self) -> list[Application]:
        """Returns the applications whose index entry spans the deadline."""
        return [
            application
            for application in self.applications
            if self.chain.get_timestamp_ms(application.slot) <= self.deadline_ms
            and (self.deadline_ms <= application.retain_until_ms or application.slot in self.version_4_slots)
        ]
