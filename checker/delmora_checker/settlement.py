"""The formats of settlement: the terms in a genesis, the agent's records, changes of terms and accounts."""

from typing import NamedTuple

from .encodings import SIGNATURE_BYTES, Domain, Json, Reader, Signatures, compute_hash, read_signatures

CHANGE_TAG, EXPIRING_CHANGE_TAG, AGENT_RECORD_TAG = 0, 3, 4
ACTION_TYPES = ("set_caps", "close_cycle", "settle")
TOTALS_NAMES = ("sent_count", "sent_minor", "received_count", "received_minor")
# The fields of each operation of a change, by tag: a byte count, text, texts, or an option of a byte count.
OPERATION_FIELDS: list[tuple[int | str | tuple[int], ...]] = [
    (36,),
    (4,),
    (4,),
    (36,),
    (32, "text", "text"),
    (2,),
    (2, "text", "text"),
    (),
    (8,),
    (4, (8,)),
    ((4,), (8,), (8,)),
    (32,),
    (1,),
    ((16,),),
    (4,),
    ("texts",),
    (36, "texts"),
    (36,),
    (64,),
]
SET_AGENT_TAG, SET_ENFORCEMENT_TAG, SET_SCHEDULE_TAG = 11, 12, 13


def encode_le(value: int, length: int = 8) -> bytes:
    return value.to_bytes(length, "little")


def read_le(reader: Reader, length: int = 8) -> int:
    return int.from_bytes(reader.read_bytes(length), "little")


def encode_vector(items: list[bytes]) -> bytes:
    return encode_le(len(items), 4) + b"".join(items)


def encode_option(value: bytes | None) -> bytes:
    return b"\x00" if value is None else b"\x01" + value


def encode_cap(cap: Json) -> bytes:
    return str(cap["currency"]).encode() + encode_le(int(cap["cap_minor"]))


def compute_initial_settlement_hash(settlement: Json) -> bytes:
    terms = settlement["terms"]
    schedule = terms.get("schedule")
    return compute_hash(
        Domain.INITIAL_SETTLEMENT.tag
        + encode_option(bytes.fromhex(terms["agent_public_key"]))
        + bytes([terms["are_caps_enforced"]])
        + encode_option(schedule and encode_le(schedule["interval_ms"]) + encode_le(schedule["offset_ms"]))
        + encode_vector(list(map(encode_cap, settlement["caps"])))
    )


def mix_agent_records(salt: bytes, records: list[bytes]) -> bytes:
    for record in records:
        if record.startswith(bytes([AGENT_RECORD_TAG])):
            salt = compute_hash(Domain.RECORD_SALT.tag + salt + record)
    return salt


def encode_agent_record(record: Json) -> bytes:
    action = record["action"]
    if action["type"] == "set_caps":
        members = [cap["member"].to_bytes(4) if "member" in cap else None for cap in action["caps"]]
        caps = map(encode_cap, action["caps"])
        fields = encode_vector(
            [encode_option(member) + cap for member, cap in zip(members, caps, strict=True)]
        )
    else:
        fields = encode_le(action["cycle"])
    tag = bytes([ACTION_TYPES.index(action["type"])])
    return encode_le(record["number"]) + encode_le(record["expires_at_ms"]) + tag + fields


def decode_agent_record(data: bytes) -> tuple[Json, bytes]:
    """`data` follows the tag. Returns the record and its signature, or raises ValueError or IndexError."""
    reader = Reader(data)
    record: Json = {"number": read_le(reader), "expires_at_ms": read_le(reader)}
    action: Json = {"type": ACTION_TYPES[reader.read_integer(1)]}
    if action["type"] == "set_caps":
        action["caps"] = []
        for _ in range(read_le(reader, 4)):
            cap: Json = {"member": reader.read_integer(4)} if reader.read_integer(1) else {}
            cap |= {"currency": reader.read_bytes(3).decode("ascii"), "cap_minor": read_le(reader)}
            if not (cap["currency"].isalpha() and cap["currency"].isupper()):
                raise ValueError(f"the currency {cap['currency']!r} is not 3 capitals")
            action["caps"].append(cap)
    else:
        action["cycle"] = read_le(reader)
    record["action"], signature = action, reader.read_bytes(SIGNATURE_BYTES)
    if encode_agent_record(record) + signature != data:
        raise ValueError("the agent's record is not canonical")
    return record, signature


class Change(NamedTuple):
    number: int
    expires_at_ms: int | None
    # What `change_hash` covers after `network_id`.
    content: bytes
    # The fields of `terms` that it sets.
    terms: Json
    approvals: Signatures


def decode_change(data: bytes) -> Change:
    """`data` starts with the tag. A malformed record or an unknown operation raises ValueError."""
    reader = Reader(data)
    expires_at_ms = read_le(reader) if reader.read_integer(1) == EXPIRING_CHANGE_TAG else None
    start, number = reader.offset, read_le(reader)
    terms: Json = {}
    for _ in range(read_le(reader, 4)):
        tag, value = reader.read_integer(1), b""
        if tag >= len(OPERATION_FIELDS):
            raise ValueError(f"the operation tag {tag} is unknown")
        for field in OPERATION_FIELDS[tag]:
            if isinstance(field, tuple):
                value = reader.read_bytes(field[0] * reader.read_integer(1))
            elif field == "texts":
                value = b"".join(reader.read_bytes(read_le(reader, 4)) for _ in range(read_le(reader, 4)))
            else:
                value = reader.read_bytes(field if isinstance(field, int) else read_le(reader, 4))
        if tag == SET_AGENT_TAG:
            terms["agent_public_key"] = value.hex()
        elif tag == SET_ENFORCEMENT_TAG:
            terms["are_caps_enforced"] = value == b"\x01"
        elif tag == SET_SCHEDULE_TAG:
            times_ms = [int.from_bytes(half, "little") for half in (value[:8], value[8:])]
            terms["schedule"] = {"interval_ms": times_ms[0], "offset_ms": times_ms[1]} if value else None
    content = data[start : reader.offset] + (b"" if expires_at_ms is None else expires_at_ms.to_bytes(8))
    return Change(number, expires_at_ms, content, terms, read_signatures(reader))


def encode_totals(totals: Json) -> bytes:
    numbers = [int(totals[name]) for name in TOTALS_NAMES]
    digits = [number.to_bytes((number.bit_length() + 7) // 8) for number in numbers]
    return b"".join(bytes([len(item)]) + item for item in digits)


def encode_cycle(cycle: Json) -> bytes:
    last_slot = None if cycle["last_slot"] is None else cycle["last_slot"].to_bytes(8)
    first_slot: bytes = cycle["first_slot"].to_bytes(8)
    return encode_le(cycle["number"]) + first_slot + encode_option(last_slot) + bytes([cycle["is_settled"]])


def compute_account_hash(account: Json) -> bytes:
    base = account["member"].to_bytes(4) + bytes([account["are_caps_enforced"]])
    base += encode_vector(list(map(encode_cycle, account["cycles"])))
    open_totals = b""
    for book in account["currencies"]:
        *closed, last = map(encode_totals, book["cycle_totals"])
        base += book["currency"].encode() + book["first_slot"].to_bytes(8) + encode_le(int(book["cap_minor"]))
        base += encode_totals(book["earlier_totals"]) + encode_option(encode_vector(closed))
        open_totals += last
    return compute_hash(b"\x0f" + compute_hash(Domain.ACCOUNT.tag + base) + open_totals)
