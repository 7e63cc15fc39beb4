"""Merges the validators' answers to lookups, and collects them as the evidence about one payment."""

from dataclasses import dataclass, field

from .deadline import compute_deadline_ms
from .genesis import Genesis
from .payment import BodyEvidence, BodyState, Evidence, IdUse, PaymentStatus, decide_status
from .receipt import Receipt
from .response import Answer, Status
from .statement_absences import StatementQuery
from .transfer import EncodedBody, SignedTransfer
from .verdict import KEY_BYTES, Result, build_conflict, build_other_use, compute_excluded_deadlines_ms, verify_claim

Use = tuple[SignedTransfer, Receipt]

STATE_PRECEDENCE = tuple(BodyState)
UNPROVED_STATES = {
    Status.PENDING: BodyState.PENDING,
    Status.INDETERMINATE: BodyState.INDETERMINATE,
    Status.UNKNOWN: BodyState.UNKNOWN,
}
STATUSES_WITHOUT_USE = {
    PaymentStatus.EXPIRED: Status.EXPIRED,
    PaymentStatus.PENDING: Status.PENDING,
    PaymentStatus.RENEWAL_PENDING: Status.PENDING,
    PaymentStatus.INDETERMINATE: Status.INDETERMINATE,
}


def compute_claim_deadline_ms(genesis: Genesis, claim: bytes) -> int | None:
    if len(claim) == KEY_BYTES:
        return None
    return compute_deadline_ms(genesis, claim[4:KEY_BYTES], int.from_bytes(claim[KEY_BYTES:]))


@dataclass(slots=True)
class MergedLookup:
    """What validators prove and state about one claim, which is a key with an optional expiry."""

    state: BodyState = BodyState.UNKNOWN
    # The uses of the id, in distinct slots.
    uses: list[Use] = field(default_factory=list)
    # A validator's explanation of INDETERMINATE.
    reason: str = ""
    # The endpoints that answered.
    endpoints: set[int] = field(default_factory=set)

    def add_answer(self, genesis: Genesis, claim: bytes, endpoint: int, answer: Answer) -> bool:
        """Verify and merge `answer`. Return whether a receipt or an absence certificate decides `claim`."""
        result = verify_claim(genesis, answer, claim)
        state = UNPROVED_STATES.get(answer.status)
        if answer.receipt and answer.transfer:
            state, slot = BodyState.UNKNOWN, answer.receipt.header.slot
            if all(receipt.header.slot != slot for _, receipt in self.uses):
                self.uses.append((answer.transfer, answer.receipt))
        if result and result.status == Status.EXPIRED:
            state = BodyState.ABSENT
        if state:
            self.endpoints.add(endpoint)
            if STATE_PRECEDENCE.index(state) > STATE_PRECEDENCE.index(self.state):
                self.state, self.reason = state, answer.reason
        return result is not None


class Findings:
    """The answers about one payment so far. `claims` are those of its first date and, in a renewal, of the new one.

    Without `content`, every use of the id counts as having the payment's content.
    """

    __slots__ = ("_content", "_genesis", "_reason", "_unproved_windows", "_uses", "claims", "evidence")

    def __init__(self, genesis: Genesis, claims: list[bytes], content: EncodedBody | None = None) -> None:
        self._genesis, self.claims, self._content, self._reason, self._uses = genesis, claims, content, "", list[Use]()
        bodies = [BodyEvidence(compute_claim_deadline_ms(genesis, claim)) for claim in claims]
        self.evidence = Evidence(bodies[-1], bodies[0] if len(bodies) > 1 else None)
        self._unproved_windows = list[BodyEvidence]()

    def add_body_lookup(self, index: int, lookup: MergedLookup) -> None:
        """Add the answer about `claims[index]`."""
        self.evidence.list_bodies()[index].state = lookup.state
        if lookup.state == BodyState.INDETERMINATE:
            self._reason = lookup.reason
        self.add_uses(lookup)

    def add_uses(self, lookup: MergedLookup) -> None:
        for applied, receipt in lookup.uses:
            excluded_ms = compute_excluded_deadlines_ms(self._genesis, receipt, applied.get_key())
            has_same_content = self._content is None or self._content.is_same_payment(applied)
            self.evidence.uses.append(IdUse(applied.expires_at_ms or None, excluded_ms, has_same_content))
        self._uses += lookup.uses

    def add_probe(self, end_ms: int, lookup: MergedLookup) -> None:
        """Add the answer about the window that ends at `end_ms`."""
        self.add_uses(lookup)
        if self.evidence.is_body_open(window := BodyEvidence(end_ms, lookup.state)):
            self._unproved_windows.append(window)
            cause = lookup.reason or "the validators gave no proof"
            self._reason = f"cannot tell whether the id was used under another date: {cause}"

    def list_statement_queries(self, now_ms: int, tip_ms: int | None) -> list[StatementQuery]:
        """Return a query for each open body and window that ends before `now_ms` and after a use of the id.

        The window that ends at `tip_ms` is the current one.
        """
        bodies, queries = self.evidence.list_bodies(), []
        for body in filter(self.evidence.is_body_open, bodies + self._unproved_windows):
            end_ms = body.deadline_ms or 0
            is_current = end_ms == tip_ms and all(own.deadline_ms != tip_ms for own in bodies)
            headers = [receipt.header for _, receipt in self._uses if receipt.header.timestamp_ms < end_ms]
            if headers and (is_current or end_ms < now_ms):
                slot, time_ms = max((header.slot, header.timestamp_ms) for header in headers)
                queries.append(StatementQuery(slot, time_ms, self.claims[0][:KEY_BYTES], end_ms, is_current))
        return queries

    def add_absence(self, deadline_ms: int) -> None:
        """Record that the id has no use in the window that ends at `deadline_ms`."""
        for body in self.evidence.list_bodies() + self._unproved_windows:
            if body.deadline_ms == deadline_ms:
                body.state = BodyState.ABSENT

    def decide_status(self) -> tuple[PaymentStatus, int | None]:
        self.evidence.has_uncleared_window = any(map(self.evidence.is_body_open, self._unproved_windows))
        return decide_status(self.evidence)

    def build_refusal(self) -> Result | None:
        """Return a result if the own body can take effect although its id may have another use."""
        if not self.evidence.is_body_open(self.evidence.own):
            return None
        if self._uses:
            detail = ", so this call did not send it; pass reuse_ids=True only if it is a separate payment"
            return build_other_use(Status.INDETERMINATE, *self._uses[self.decide_status()[1] or 0], detail)
        return Result(Status.INDETERMINATE, reason=self._reason) if self._unproved_windows else None

    def build_result(self) -> Result:
        status, index = self.decide_status()
        if index is None:
            reason = self._reason if status == PaymentStatus.INDETERMINATE else ""
            return Result(STATUSES_WITHOUT_USE.get(status, Status.UNKNOWN), reason=reason)
        applied, receipt = self._uses[index]
        if status == PaymentStatus.FINALIZED:
            return Result(Status.FINALIZED, applied, receipt)
        if status == PaymentStatus.CONFLICT:
            return build_conflict(applied, receipt)
        is_open = status == PaymentStatus.INDETERMINATE
        detail = ", and nothing proves yet that this transfer does not take effect too" if is_open else ""
        if other_slots := sorted({other.header.slot for _, other in self._uses} - {receipt.header.slot}):
            detail += f"; the id also took effect in the slots {other_slots}"
        if is_open or self._content is None:
            return build_other_use(Status.INDETERMINATE, applied, receipt, detail)
        refusal = Status.CONFLICT if status == PaymentStatus.ID_IN_USE else Status.DUPLICATE
        return build_other_use(refusal, applied, receipt, detail)


def convert_lookup(genesis: Genesis, claim: bytes, lookup: MergedLookup) -> Result:
    """Return the result of a plain lookup, which searches no other window."""
    findings = Findings(genesis, [claim])
    findings.add_body_lookup(0, lookup)
    return findings.build_result()
