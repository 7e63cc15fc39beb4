"""A client of the Delmora Settlement Network that verifies every answer against genesis."""

from ._native import VERSION as __version__
from ._native import EncodedBody, Pkcs11Key, Receipt, SignedTransfer, derive_transfer_id, generate_transfer_id
from .async_client import AsyncClient, TlsFiles
from .client import Client
from .errors import AccessError, SigningError, UnavailableError, VerificationError
from .genesis import Configuration, Genesis, load_configurations, trust_configuration
from .network import Network
from .receipt_file import read_receipts, write_receipts
from .records import Block, Header, Outcome, Result, StatementPart, StatementSlot, Status
from .transfer import Transfer, compute_expiry_ms, make_dated_id, sign_transfers

__all__ = [
    "AccessError",
    "AsyncClient",
    "Block",
    "Client",
    "Configuration",
    "EncodedBody",
    "Genesis",
    "Header",
    "Network",
    "Outcome",
    "Pkcs11Key",
    "Receipt",
    "Result",
    "SignedTransfer",
    "SigningError",
    "StatementPart",
    "StatementSlot",
    "Status",
    "TlsFiles",
    "Transfer",
    "UnavailableError",
    "VerificationError",
    "__version__",
    "compute_expiry_ms",
    "derive_transfer_id",
    "generate_transfer_id",
    "load_configurations",
    "make_dated_id",
    "read_receipts",
    "sign_transfers",
    "trust_configuration",
    "write_receipts",
]
