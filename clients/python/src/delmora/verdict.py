"""The definite results that follow from an answer's proofs, whatever status it states."""

from dataclasses import dataclass

from .codec import VerificationError, require
from .deadline import compute_deadline_ms, compute_retention_ms
from .execution import Outcome, ProofType, verify_attestations
from .genesis import Genesis
from .merkle import ABSENCE_TAG, apply_path, hash_absence_leaf
from .receipt import Receipt
from .response import Answer, Status
from .transfer import SignedTransfer

KEY_BYTES = 20


@dataclass(frozen=True, slots=True)
class Result:
    """`transfer` and `receipt` are present, and verified, exactly if `status` is FINALIZED.

    `transfer` is the body that took effect, whose expiry can differ from the submitted one.
    An INDETERMINATE lookup has `other_use` if the id provably took effect under an earlier or later deadline.
    """

    status: Status
    transfer: SignedTransfer | None = None
    receipt: Receipt | None = None
    reason: str = ""
    other_use: tuple[SignedTransfer, Receipt] | None = None

    def get_proof(self) -> tuple[SignedTransfer, Receipt]:
        """Return the transfer and its receipt, or raise ValueError unless `status` is FINALIZED."""
        if self.transfer is None or self.receipt is None:
            raise ValueError(f"status is {self.status.name}, expected FINALIZED")
        return self.transfer, self.receipt


def verify_absence(genesis: Genesis, answer: Answer, claim: bytes) -> bool:
    """Return whether `answer` proves that no body with the key and expiry in `claim` ever takes effect."""
    if answer.absence is None or len(claim) == KEY_BYTES:
        return False
    path, signatures = answer.absence
    root = apply_path(hash_absence_leaf(claim), path, ABSENCE_TAG)
    verify_attestations(genesis, "delmora/v2/absences", root, signatures)
    return True


def verify_repeat(genesis: Genesis, answer: Answer, submitted: SignedTransfer) -> Outcome | None:
    if answer.repeat_receipt is None:
        return None
    outcome = answer.repeat_receipt.verify_outcome(genesis, submitted)
    require(outcome in (Outcome.DUPLICATE, Outcome.CONFLICT), f"a repeat receipt has the outcome {outcome.name}")
    return outcome


def compare_periods(genesis: Genesis, receipt: Receipt, claim: bytes) -> tuple[bool, bool]:
    """Return whether the id of `receipt` is retained through the deadline of `claim`, and whether it precedes it."""
    deadline_ms = compute_deadline_ms(genesis, claim[4:KEY_BYTES], int.from_bytes(claim[KEY_BYTES:]))
    if deadline_ms is None or receipt.execution_proof[0] == ProofType.ATTESTATION:
        return True, True
    timestamp_ms = receipt.header.timestamp_ms
    # The window is unknown until the upgrade from version 1 has its proof.
    is_window_known = genesis.configuration.protocol_version > 1
    is_covered = is_window_known and deadline_ms <= compute_retention_ms(genesis, claim[4:KEY_BYTES], timestamp_ms)
    return is_covered, timestamp_ms <= deadline_ms


def is_claim_decided(genesis: Genesis, applied: SignedTransfer, receipt: Receipt, claim: bytes) -> bool:
    """Return whether `applied` is the only body that can take effect in the validity of `claim`."""
    return applied.get_claim().startswith(claim) or all(compare_periods(genesis, receipt, claim))


def build_conflict(applied: SignedTransfer, receipt: Receipt) -> Result:
    return Result(Status.CONFLICT, reason=f"slot {receipt.header.slot} applied {applied.decode_body()}")


def build_other_use(applied: SignedTransfer, receipt: Receipt) -> Result:
    reason = f"the id took effect under another deadline in slot {receipt.header.slot}"
    return Result(Status.INDETERMINATE, reason=reason, other_use=(applied, receipt))


def verify_claim(
    genesis: Genesis, answer: Answer, claim: bytes, submitted: SignedTransfer | None = None
) -> Result | None:
    """Return the result that no later block contradicts, or None if the proofs do not suffice for one.

    `claim` is a key with an optional expiry. A lookup has no `submitted`, and its caller compares the content.
    """
    receipt, applied = answer.receipt, answer.transfer or submitted
    if receipt is None:
        return Result(Status.EXPIRED) if verify_absence(genesis, answer, claim) else None
    if applied is None or not claim.startswith(applied.get_key()):
        raise VerificationError("a validator returned the receipt of another id")
    receipt.verify(genesis, applied)
    if submitted and applied.body == submitted.body:
        return Result(Status.FINALIZED, submitted, receipt)
    require(receipt.get_signature() == applied.signature, "the applied signature is not the receipt's")
    # An id can take effect again after its retention, so `claim` may be the earlier or the later of two uses.
    is_definite = is_claim_decided(genesis, applied, receipt, claim)
    if submitted and not applied.is_same_payment(submitted):
        is_definite = (
            is_definite
            or verify_repeat(genesis, answer, submitted) == Outcome.CONFLICT
            or verify_absence(genesis, answer, claim)
        )
        return build_conflict(applied, receipt) if is_definite else None
    if submitted and not is_definite:
        is_covered, _ = compare_periods(genesis, receipt, claim)
        is_definite = is_covered or verify_repeat(genesis, answer, submitted) is not None
    return Result(Status.FINALIZED, applied, receipt) if is_definite else None


def verify_submission(genesis: Genesis, answer: Answer, submitted: SignedTransfer) -> Result | None:
    return verify_claim(genesis, answer, submitted.get_claim(), submitted)
