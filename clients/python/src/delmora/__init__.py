"""A client of the Delmora Settlement Network that verifies every answer against genesis."""

from .block import Block
from .client import Client
from .codec import VerificationError
from .configuration import Configuration
from .deadline import compute_expiry_ms
from .execution import Outcome
from .genesis import Genesis
from .history import load_configurations, trust_configuration
from .network import Network
from .pool import AccessError, UnavailableError
from .receipt import Receipt
from .receipt_file import read_receipts, write_receipts
from .response import Status
from .statement import StatementPart, StatementSlot
from .transfer import EncodedBody, SignedTransfer, Transfer, derive_transfer_id, generate_transfer_id, sign_transfers
from .verdict import Result

__all__ = [
    "AccessError",
    "Block",
    "Client",
    "Configuration",
    "EncodedBody",
    "Genesis",
    "Network",
    "Outcome",
    "Receipt",
    "Result",
    "SignedTransfer",
    "StatementPart",
    "StatementSlot",
    "Status",
    "Transfer",
    "UnavailableError",
    "VerificationError",
    "compute_expiry_ms",
    "derive_transfer_id",
    "generate_transfer_id",
    "load_configurations",
    "read_receipts",
    "sign_transfers",
    "trust_configuration",
    "write_receipts",
]
