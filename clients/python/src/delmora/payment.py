"""The one rule that turns the evidence about an id into the status of a payment.

A payment is its id and its named deadlines. The ledger ignores deadlines when it compares a repeat, so the receipt of a
body with any other deadline belongs to another payment. `crates/client/tests/verdict_cases.json` specifies the rule.
"""

from dataclasses import dataclass, field
from enum import StrEnum, auto

PERMANENT_MS = 2**64 - 1


class BodyState(StrEnum):
    """What the validators show about the body with one deadline, in ascending precedence."""

    # No validator that answered has a record of it. Those may lag, and any other may hold it.
    UNKNOWN = auto()
    # A validator states that it lacks the history.
    INDETERMINATE = auto()
    PENDING = auto()
    # An absence certificate proves that it expired.
    ABSENT = auto()


class PaymentStatus(StrEnum):
    FINALIZED = auto()
    CONFLICT = auto()
    PAID_BEFORE_DATE = auto()
    PAID_AFTER_DATE = auto()
    ID_IN_USE = auto()
    INDETERMINATE = auto()
    # It expired under the given date, and a renewal may still take effect.
    RENEWAL_PENDING = auto()
    EXPIRED = auto()
    # Nothing proves that it expired under the previous date.
    NOT_RENEWABLE = auto()
    # Only in these two states is the payment safe to send.
    PENDING = auto()
    UNKNOWN = auto()


@dataclass(slots=True)
class BodyEvidence:
    # None in a lookup without a date.
    deadline_ms: int | None
    state: BodyState = BodyState.UNKNOWN


@dataclass(slots=True)
class IdUse:
    """A body that provably took effect with the payment's id."""

    # None if its expires_at_ms is 0, as in release 0.1 or with a UUIDv7.
    deadline_ms: int | None
    # No other body with a deadline in this inclusive range takes effect.
    excluded_deadlines_ms: tuple[int, int]
    has_same_content: bool

    def excludes_body(self, body: BodyEvidence) -> bool:
        first_ms, last_ms = self.excluded_deadlines_ms
        return last_ms == PERMANENT_MS if body.deadline_ms is None else first_ms <= body.deadline_ms <= last_ms


@dataclass(slots=True)
class Evidence:
    own: BodyEvidence
    # The body under the first date, if `own` renews it.
    previous: BodyEvidence | None = None
    uses: list[IdUse] = field(default_factory=list)
    # Whether a searched window may have a use that is not in `uses`.
    has_uncleared_window: bool = False
    # Whether the id may be pending under a later deadline, as in a halt.
    has_undecided_body: bool = False
    # Whether uses before the validity of the first date are ignored.
    reuses_ids: bool = False

    def list_bodies(self) -> list[BodyEvidence]:
        """Return the bodies, starting with that of the first date."""
        return [self.previous, self.own] if self.previous else [self.own]

    def is_body_open(self, body: BodyEvidence) -> bool:
        """Return whether `body` may still take effect, or may have done so without being in `uses`."""
        return body.state != BodyState.ABSENT and not any(use.excludes_body(body) for use in self.uses)


def decide_status(evidence: Evidence) -> tuple[PaymentStatus, int | None]:
    """Return the status, and the index of the use on which it rests. No unproved state outranks a receipt."""
    own, bodies = evidence.own, evidence.list_bodies()
    start_ms = (bodies[0].deadline_ms or 0) if evidence.reuses_ids else 0
    uses = {index: use for index, use in enumerate(evidence.uses) if use.excluded_deadlines_ms[1] >= start_ms}
    named_ms = [None, *(body.deadline_ms for body in bodies)]
    if named := [index for index, use in uses.items() if own.deadline_ms is None or use.deadline_ms in named_ms]:
        index = min(named, key=lambda i: (uses[i].deadline_ms != own.deadline_ms, not uses[i].has_same_content))
        if uses[index].has_same_content:
            return PaymentStatus.FINALIZED, index
        is_conflict = own.deadline_ms is not None or uses[index].excludes_body(own)
        return PaymentStatus.CONFLICT if is_conflict else PaymentStatus.INDETERMINATE, index

    if uses:
        # The use that is most likely this payment under another date.
        _, deadline_ms, index = max((use.has_same_content, use.deadline_ms or 0, i) for i, use in uses.items())
        if evidence.has_undecided_body or evidence.has_uncleared_window or any(map(evidence.is_body_open, bodies)):
            return PaymentStatus.INDETERMINATE, index
        if not uses[index].has_same_content:
            return PaymentStatus.ID_IN_USE, index
        is_earlier = deadline_ms < (bodies[0].deadline_ms or 0)
        return PaymentStatus.PAID_BEFORE_DATE if is_earlier else PaymentStatus.PAID_AFTER_DATE, index

    if evidence.has_uncleared_window or any(body.state == BodyState.INDETERMINATE for body in bodies):
        return PaymentStatus.INDETERMINATE, None
    if evidence.previous and evidence.previous.state != BodyState.ABSENT:
        return PaymentStatus.NOT_RENEWABLE, None
    if own.state == BodyState.ABSENT and evidence.has_undecided_body:
        return PaymentStatus.RENEWAL_PENDING, None
    statuses = {BodyState.ABSENT: PaymentStatus.EXPIRED, BodyState.PENDING: PaymentStatus.PENDING}
    return statuses.get(own.state, PaymentStatus.UNKNOWN), None
