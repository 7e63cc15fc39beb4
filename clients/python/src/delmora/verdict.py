"""The definite results that follow from an answer's proofs, whatever status it states."""

from dataclasses import dataclass

from .codec import VerificationError, require
from .deadline import compute_deadline_ms, compute_retention_ms
from .execution import Outcome, ProofType, verify_attestations
from .genesis import Genesis
from .merkle import ABSENCE_TAG, apply_path, hash_absence_leaf
from .payment import PERMANENT_MS
from .receipt import Receipt
from .response import Answer, Status
from .transfer import SignedTransfer

KEY_BYTES = 20


@dataclass(frozen=True, slots=True)
class Result:
    """`transfer` and `receipt` are present, and verified, exactly if `status` is FINALIZED.

    `transfer` is the body that took effect. It has the submitted deadline, or an `expires_at_ms` of 0.
    `other_use` proves that the id took effect under another deadline. DUPLICATE has it, and CONFLICT and
    INDETERMINATE can.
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


def compute_excluded_deadlines_ms(genesis: Genesis, receipt: Receipt, key: bytes) -> tuple[int, int]:
    """Return the inclusive range of deadlines with which no other body of `key`, that of `receipt`, takes effect."""
    if receipt.execution_proof[0] == ProofType.ATTESTATION:
        return 0, PERMANENT_MS
    timestamp_ms = receipt.header.timestamp_ms
    # The window is unknown until the upgrade from version 1 has its proof.
    if genesis.configuration.protocol_version == 1:
        return timestamp_ms, timestamp_ms
    return timestamp_ms, compute_retention_ms(genesis, key[4:], timestamp_ms)


def build_conflict(applied: SignedTransfer, receipt: Receipt) -> Result:
    return Result(Status.CONFLICT, reason=f"slot {receipt.header.slot} applied {applied.decode_body()}")


def build_other_use(status: Status, applied: SignedTransfer, receipt: Receipt, detail: str = "") -> Result:
    reason = f"the id took effect under another deadline in slot {receipt.header.slot}{detail}"
    return Result(status, reason=reason, other_use=(applied, receipt))


def verify_claim(
    genesis: Genesis, answer: Answer, claim: bytes, submitted: SignedTransfer | None = None
) -> Result | None:
    """Return the result that no later block contradicts, or None if the proofs do not suffice for one.

    `claim` is a key with an optional expiry. A lookup has no `submitted`, and its caller compares the content and the
    deadline. INDETERMINATE means that a block skipped `submitted`, which may have taken effect before.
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
    if len(claim) == KEY_BYTES or applied.get_claim() == claim and not submitted:
        return Result(Status.FINALIZED, applied, receipt)
    # An id can take effect again after its retention, so `claim` may be the earlier or the later of two uses.
    first_ms, last_ms = compute_excluded_deadlines_ms(genesis, receipt, applied.get_key())
    deadline_ms = compute_deadline_ms(genesis, claim[4:KEY_BYTES], int.from_bytes(claim[KEY_BYTES:]))
    is_decided = deadline_ms is None or applied.get_claim() == claim or first_ms <= deadline_ms <= last_ms
    if not is_decided and verify_absence(genesis, answer, claim):
        return Result(Status.EXPIRED)
    if not submitted:
        return Result(Status.FINALIZED, applied, receipt) if is_decided else None
    repeat_outcome = None if is_decided else verify_repeat(genesis, answer, submitted)
    if not applied.is_same_payment(submitted):
        return build_conflict(applied, receipt) if is_decided or repeat_outcome == Outcome.CONFLICT else None
    if not is_decided and repeat_outcome is None:
        return None
    if applied.expires_at_ms in (0, deadline_ms):
        return Result(Status.FINALIZED, applied, receipt)
    # The replay of a paid body is skipped too, so the skip must be due to the entry of `receipt`.
    repeat = answer.repeat_receipt
    if is_decided or repeat and repeat.header.slot >= receipt.header.slot and repeat.header.timestamp_ms <= last_ms:
        return build_other_use(Status.DUPLICATE, applied, receipt)
    return build_other_use(Status.INDETERMINATE, applied, receipt, ", and a block skipped this transfer as a repeat")


def verify_submission(genesis: Genesis, answer: Answer, submitted: SignedTransfer) -> Result | None:
    return verify_claim(genesis, answer, submitted.get_claim(), submitted)
