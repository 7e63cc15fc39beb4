"""Transfers, their ids and deadlines, and signing."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, fields
from datetime import UTC, date, datetime, timedelta
from uuid import UUID

from . import _native
from ._native import Pkcs11Key, SignedTransfer
from .daemon_threads import convert_id, select_keys
from .genesis import Genesis

UNIX_EPOCH = datetime.fromtimestamp(0, UTC)


@dataclass(frozen=True, kw_only=True, slots=True)
class Transfer:
    """The body of a transfer. A debtor's `id` takes effect at most once."""

    # `EncodedBody.decode_body` depends on the order of the fields.
    debtor_member: int
    creditor_member: int
    amount_minor: int
    currency: str
    id: UUID = field(default_factory=_native.generate_transfer_id)
    expires_at_ms: int = 0
    debtor_account: str = ""
    creditor_account: str = ""
    remittance: str = ""

    def encode(self) -> bytes:
        """Return the signed form of the body, or raise ValueError that names the invalid field."""
        return _native.encode_body(convert_transfers([self])[0])

    def sign(self, genesis: Genesis, secret_key: bytes | Pkcs11Key) -> SignedTransfer:
        """Sign with the debtor's 32-byte Ed25519 seed or token. The transfer needs `expires_at_ms` or a UUIDv7 id."""
        return sign_transfers(genesis, [self], {self.debtor_member: secret_key})[0]


def convert_transfers(transfers: Iterable[Transfer]) -> list[Transfer]:
    """Return `transfers` as plain `Transfer`s, so that no bytecode of a subclass runs below a native frame."""

    def copy_transfer(transfer: Transfer) -> Transfer:
        values = {item.name: getattr(transfer, item.name) for item in fields(Transfer)}
        values["id"] = convert_id(values["id"])
        return Transfer(**values)

    return [item if type(item) is Transfer and type(item.id) is UUID else copy_transfer(item) for item in transfers]


def sign_transfers(
    genesis: Genesis, transfers: Iterable[Transfer], secret_keys: Mapping[int, bytes | Pkcs11Key]
) -> list[SignedTransfer]:
    """Like `Transfer.sign` for each transfer, with one signature for up to 128 transfers of a debtor."""
    transfers = convert_transfers(transfers)
    keys = select_keys(secret_keys, (transfer.debtor_member for transfer in transfers))
    return _native.sign_transfers(genesis, transfers, keys)


def convert_date(value_date: date | datetime) -> int:
    """Return the Unix time of `value_date` in milliseconds. A date means its start in UTC."""
    if not isinstance(value_date, datetime):
        value_date = datetime(value_date.year, value_date.month, value_date.day, tzinfo=UTC)
    if value_date.utcoffset() is None or value_date < UNIX_EPOCH:
        raise ValueError(f"value_date is {value_date}, expected a time since 1970 with a UTC offset")
    return (value_date - UNIX_EPOCH) // timedelta(milliseconds=1)


def compute_expiry_ms(genesis: Genesis, value_date: date | datetime) -> int:
    """Return the `expires_at_ms` that `delmora transfer submit --date` signs. A date means its start in UTC.

    Take `value_date` from the payment's record. One in the future raises ValueError, because a signed transfer can
    take effect at once.
    """
    if (date_ms := convert_date(value_date)) > convert_date(datetime.now(UTC)):
        raise ValueError(f"value_date {value_date} is in the future; sign the transfer at or after that time")
    return _native.compute_expiry_ms(genesis, date_ms)


def make_dated_id(value_date: date | datetime, reference: str) -> UUID:
    """Return the dated id of `reference`, which does not count against the debtor's quota of permanent ids.

    Another date gives another id, which is paid again. So take `value_date` from the payment's record.
    """
    return _native.make_dated_id(convert_date(value_date), reference)
