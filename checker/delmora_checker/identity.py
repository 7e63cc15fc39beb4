"""The kinds of ids and the markers of protocol version 4."""

import struct
import uuid
from enum import Enum
from typing import NamedTuple

from .encodings import KEY_BYTES, TRANSFER_PREFIX, Domain, compute_hash

# The `retain_until_ms` of a permanent index entry.
PERMANENT_MS = 2**64 - 1
# The `expires_at_ms` of a claim that a whole id is absent.
WHOLE_ID_MS = 2**64 - 2
DEFAULT_QUOTA = 32_000_000
IMPORT_ALLOWANCE = 32_000_000
MAX_IMPORTED_IDS = 50
RESERVED_PREFIX = bytes.fromhex("de104a04")
IMPORTED_ID = struct.Struct(">16sQ16s")
CURRENCY_OFFSET = 32

CANCEL, BATCH, IMPORT, PROGRESS, MIGRATED = "#CA", "#BA", "#IM", "#PR", "#MI"


class IdKind(Enum):
    DATED = "dated"
    RESERVED = "reserved"
    PERMANENT = "permanent"


class Marker(NamedTuple):
    code: str
    payload: bytes


def get_id_time_ms(key: bytes) -> int | None:
    """Returns the time of a UUIDv7 id. `key` may be a whole body, also in the functions below."""
    return int.from_bytes(key[4:10]) if key[10] >> 4 == 7 and key[12] >> 6 == 2 else None


def get_id_kind(key: bytes) -> IdKind:
    if get_id_time_ms(key) is not None:
        return IdKind.DATED
    is_reserved = key[4:8] == RESERVED_PREFIX and key[10] >> 4 == 8 and key[12] >> 6 == 2
    return IdKind.RESERVED if is_reserved else IdKind.PERMANENT


def compute_range_ms(key: bytes, window_ms: int) -> tuple[int, int]:
    """Returns the first and last block timestamp at which version 4 can use the id."""
    time_ms = get_id_time_ms(key)
    if time_ms is None:
        return 0, PERMANENT_MS
    return time_ms - window_ms // 8, time_ms + window_ms - window_ms // 8


def derive_reserved_id(domain: Domain, data: bytes = b"") -> uuid.UUID:
    id_bytes = bytearray(RESERVED_PREFIX + compute_hash(domain.tag + data)[4:16])
    id_bytes[6] = 0x80 | id_bytes[6] & 0x0F
    id_bytes[8] = 0x80 | id_bytes[8] & 0x3F
    return uuid.UUID(bytes=bytes(id_bytes))


MIGRATED_ID = derive_reserved_id(Domain.MIGRATED_ID)


def decode_marker(body: bytes) -> Marker | None:
    """Returns None for a payment. A malformed marker raises ValueError."""
    if body[CURRENCY_OFFSET] != ord("#"):
        return None
    debtor, id_bytes, creditor, amount, currency, _ = TRANSFER_PREFIX.unpack_from(body)
    texts, code, kind = body[TRANSFER_PREFIX.size :], currency.decode(), get_id_kind(body)
    payload = bytes.fromhex(texts[4:].decode())
    id_count, remainder = divmod(len(payload), IMPORTED_ID.size)
    has_valid_id_and_payload = {
        CANCEL: not payload,
        BATCH: kind == IdKind.RESERVED and len(payload) == 40,
        IMPORT: kind == IdKind.DATED and 1 <= id_count <= MAX_IMPORTED_IDS and not remainder,
        PROGRESS: kind == IdKind.RESERVED and len(payload) == 8,
        MIGRATED: id_bytes == MIGRATED_ID.bytes and not payload,
    }.get(code)
    is_canonical = (creditor, amount, texts[:2], texts[4:]) == (debtor, 0, bytes(2), payload.hex().encode())
    if not (has_valid_id_and_payload and is_canonical):
        raise ValueError(f"the {code} marker with the key {body[:KEY_BYTES].hex()} is malformed")
    return Marker(code, payload)


def format_marker(member: int, marker: Marker) -> dict[str, object]:
    """Returns the JSON fields of `marker`, except its id and deadline."""
    return {
        "debtor_member": member,
        "creditor_member": member,
        "amount_minor": "0",
        "currency": marker.code,
        "debtor_account": "",
        "creditor_account": "",
        "remittance": marker.payload.hex(),
    }
