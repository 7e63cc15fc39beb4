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


@dataclass(frozen=True, slots=True)
class Result:
    """`transfer` and `receipt` are present, and verified, exactly if `status` is FINALIZED.

    `transfer` is the body that took effect, whose expiry can differ from the submitted one.
    """

    status: Status
    transfer: SignedTransfer | None = None
    receipt: Receipt | None = None
    reason: str = ""

    def get_proof(self) -> tuple[SignedTransfer, Receipt]:
        """Return the transfer and its receipt, or raise ValueError unless `status` is FINALIZED."""
        if self.transfer is None or self.receipt is None:
            raise ValueError(f"status is {self.status.name}, expected FINALIZED")
        return self.transfer, self.receipt


def verify_absence(genesis: Genesis, answer: Answer, claim: bytes) -> bool:
    """Return whether `answer` proves that no body with the key and expiry in `claim` ever takes effect."""
    if answer.absence is None:
        return False
    path, signatures = answer.absence
    root = apply_path(hash_absence_leaf(claim), path, ABSENCE_TAG)
    deadline_ms = compute_deadline_ms(genesis, claim[4:20], int.from_bytes(claim[20:]))
    # The earliest time with the same attesters, so that the claims of one response share a cached verification.
    time_ms = genesis.list_attesters(deadline_ms or 2**64)[0].previous_start_ms
    verify_attestations(genesis, "delmora/v2/absences", root, signatures, time_ms)
    return True


def verify_repeat(genesis: Genesis, answer: Answer, submitted: SignedTransfer) -> Outcome | None:
    if answer.repeat_receipt is None:
        return None
    outcome = answer.repeat_receipt.verify_outcome(genesis, submitted)
    require(outcome in (Outcome.DUPLICATE, Outcome.CONFLICT), f"a repeat receipt has the outcome {outcome.name}")
    return outcome


def verify_submission(genesis: Genesis, answer: Answer, submitted: SignedTransfer) -> Result | None:
    """Return the result that no later block contradicts, or None if the proofs do not suffice for one."""
    receipt, applied = answer.receipt, answer.transfer or submitted
    if receipt is None:
        return Result(Status.EXPIRED) if verify_absence(genesis, answer, submitted.get_claim()) else None
    receipt.verify(genesis, applied)
    if applied.body == submitted.body:
        return Result(Status.FINALIZED, submitted, receipt)
    require(applied.get_key() == submitted.get_key(), "a submission returned a transfer with another id")
    deadline_ms, timestamp_ms = submitted.get_deadline_ms(genesis), receipt.header.timestamp_ms
    # An id can take effect again after its retention, so the receipt excludes only deadlines within it.
    is_covered = is_earlier = True
    if deadline_ms is not None and receipt.execution_proof[0] != ProofType.ATTESTATION:
        # The window is unknown until the upgrade from version 1 has its proof.
        is_window_known = genesis.configuration.protocol_version > 1
        is_covered = is_window_known and deadline_ms <= compute_retention_ms(genesis, applied.id.bytes, timestamp_ms)
        is_earlier = timestamp_ms <= deadline_ms
    if applied.is_same_payment(submitted):
        if is_covered or verify_repeat(genesis, answer, submitted) is not None:
            require(receipt.get_signature() == applied.signature, "the applied signature is not the receipt's")
            return Result(Status.FINALIZED, applied, receipt)
    elif (
        (is_covered and is_earlier)
        or verify_repeat(genesis, answer, submitted) == Outcome.CONFLICT
        or verify_absence(genesis, answer, submitted.get_claim())
    ):
        return Result(Status.CONFLICT, reason=f"slot {receipt.header.slot} applied {applied.decode_body()}")
    return None


def verify_lookup(genesis: Genesis, answer: Answer, query: bytes) -> Result | None:
    """Return the proved result of `query`, a key with an optional expiry."""
    receipt, transfer = answer.receipt, answer.transfer
    if receipt is None:
        return Result(Status.EXPIRED) if verify_absence(genesis, answer, query) else None
    if transfer is None or not query.startswith(transfer.get_key()):
        raise VerificationError("a lookup returned another transfer")
    require(receipt.get_signature() == transfer.signature, "a lookup returned a signature that is not the receipt's")
    receipt.verify(genesis, transfer)
    return Result(Status.FINALIZED, transfer, receipt)
