"""What the calls return. The native module sets the fields of these classes in order, without `__init__`."""

from dataclasses import dataclass
from enum import Enum, IntEnum

from ._native import EncodedBody, Receipt, SignedTransfer

Proof = tuple[SignedTransfer, Receipt]


class Status(Enum):
    """The state of a transfer. No call returns REJECTED or OVERLOADED, which only validators state."""

    FINALIZED = 0
    CONFLICT = 1
    EXPIRED = 2
    REJECTED = 3
    PENDING = 4
    OVERLOADED = 5
    UNKNOWN = 6
    INDETERMINATE = 7
    DUPLICATE = 8
    CANCELLED = 9
    OVER_QUOTA = 10
    UNMIGRATED = 11
    LIMIT_EXCEEDED = 12


class Outcome(IntEnum):
    """The result of one transfer in a block."""

    APPLIED = 0
    DUPLICATE = 1
    CONFLICT = 2
    EXPIRED = 3
    EARLY = 4
    MARKED = 5
    OVER_QUOTA = 6
    UNMIGRATED = 7
    LIMIT_EXCEEDED = 8


OUTCOMES = tuple(Outcome)


@dataclass(frozen=True, slots=True)
class Result:
    """`transfer` and `receipt` are present, and verified, exactly if `status` is FINALIZED.

    `transfer` is the body that took effect, which may have another deadline than the submitted one. For DUPLICATE,
    CONFLICT, CANCELLED and LIMIT_EXCEEDED, `other_use` is the body that used the id, with its receipt.
    Unless `is_final`, the payment may still take effect, and `reason` may say what prevents that now.
    """

    status: Status
    transfer: SignedTransfer | None = None
    receipt: Receipt | None = None
    reason: str = ""
    other_use: Proof | None = None
    is_final: bool = False

    def get_proof(self) -> Proof:
        """Return the transfer and its receipt, or raise ValueError unless `status` is FINALIZED."""
        if self.transfer is None or self.receipt is None:
            raise ValueError(f"status is {self.status.name}, expected FINALIZED")
        return self.transfer, self.receipt


@dataclass(frozen=True, slots=True)
class Header:
    """The certified header of a block."""

    slot: int
    proposer: int
    timestamp_ms: int
    batches_root: bytes
    anchor: bytes


@dataclass(frozen=True, slots=True)
class Block:
    """`transfers` holds only the payments that took effect. Markers are in `skipped`."""

    header: Header
    parent_chain_hash: bytes
    chain_hash: bytes
    transfers: list[SignedTransfer]
    skipped: list[tuple[SignedTransfer, Outcome]]


@dataclass(frozen=True, slots=True)
class StatementSlot:
    """The applied transfers that a member sent or received in one slot. Its transfers count from 1, without gaps."""

    slot: int
    timestamp_ms: int
    first_number: int
    transfers: list[EncodedBody]


@dataclass(frozen=True, slots=True)
class StatementPart:
    """The slots with transfers. The statement is complete through `last_slot`, and resumes at the next."""

    slots: list[StatementSlot]
    last_slot: int
    # No later block is stamped before this time.
    next_start_ms: int = 0
