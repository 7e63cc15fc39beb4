"""Converts proofs between their binary and JSON forms. Each layout is declared once."""

from collections.abc import Callable
from typing import Any, NamedTuple

from .certificate import read_signer_bitmap
from .codec import Reader, decode_hex, encode_text, require
from .execution import SUMMARY_FIELDS, Outcome

Json = dict[str, Any]
MAX_VALIDATOR_INDEX = 65_535


class Layout(NamedTuple):
    read_json: Callable[[Reader], Any]
    encode_json: Callable[[Any], bytes]

    def normalize_json(self, document: Any) -> Any:
        """Return `document` with only the fields that its binary form has."""
        return self.read_json(Reader(self.encode_json(document)))


def require_type(value: Any, expected: type) -> Any:
    """Return `value`. A subclass is refused, since `True` is an `int`."""
    require(type(value) is expected, f"expected a JSON {expected.__name__}, found {type(value).__name__}")
    return value


def check_fields(source: Any, parsed: Any) -> None:
    """Refuse a field of `source`, at any depth, that its verified content `parsed` lacks."""
    if source == parsed:
        return
    if isinstance(parsed, dict):
        for name, value in require_type(source, dict).items():
            if name in parsed:
                check_fields(value, parsed[name])
            else:
                # An optional field is not written if it is empty.
                require(value is None or value == [], f"the field {name!r} is not covered by any proof")
    elif isinstance(parsed, list):
        for item, parsed_item in zip(source, parsed, strict=True):
            check_fields(item, parsed_item)


def define_integer(size: int) -> Layout:
    return Layout(lambda reader: reader.read_integer(size), lambda value: require_type(value, int).to_bytes(size))


def define_hex(size: int) -> Layout:
    return Layout(lambda reader: reader.read_bytes(size).hex(), lambda text: decode_hex(text, size))


def define_list(item: Layout, count_size: int = 4) -> Layout:
    return Layout(
        lambda reader: [item.read_json(reader) for _ in range(reader.read_integer(count_size))],
        lambda items: len(require_type(items, list)).to_bytes(count_size) + b"".join(map(item.encode_json, items)),
    )


def define_object(**fields: Layout) -> Layout:
    return Layout(
        lambda reader: {name: field.read_json(reader) for name, field in fields.items()},
        lambda document: b"".join([field.encode_json(document[name]) for name, field in fields.items()]),
    )


def close_object(layout: Layout, names: set[str]) -> Layout:
    """Refuse a field that is not in `names`."""

    def encode_json(document: Json) -> bytes:
        require(document.keys() <= names, f"an object has a field other than {sorted(names)}")
        return layout.encode_json(document)

    return Layout(layout.read_json, encode_json)


def define_optional(name: str, item: Layout) -> Layout:
    """An object whose only field may be null or absent."""
    return Layout(
        lambda reader: {name: item.read_json(reader) if reader.read_flag() else None},
        lambda document: b"\0" if document.get(name) is None else b"\1" + item.encode_json(document[name]),
    )


def define_flag(name: str) -> Layout:
    """An object whose only field is absent unless it is true."""
    return Layout(
        lambda reader: {name: True} if reader.read_flag() else {},
        lambda document: bytes([require_type(document.get(name, False), bool)]),
    )


def define_union(**variants: Layout) -> Layout:
    """A tag byte selects the variant, which JSON names in `type`."""
    names = list(variants)

    def read_json(reader: Reader) -> Json:
        name = names[reader.read_byte()]
        return {"type": name, **variants[name].read_json(reader)}

    return Layout(
        read_json, lambda value: bytes([names.index(value["type"])]) + variants[value["type"]].encode_json(value)
    )


def define_tagged_hash(first_name: str, second_name: str) -> Layout:
    """A tag byte selects the name of a hash."""
    names = first_name, second_name

    def encode_json(value: Json) -> bytes:
        require((first_name in value) != (second_name in value), f"expected either {first_name} or {second_name}")
        tag = second_name in value
        return bytes([tag]) + decode_hex(value[names[tag]], 32)

    return Layout(lambda reader: {names[reader.read_flag()]: reader.read_bytes(32).hex()}, encode_json)


def join_objects(first: Layout, second: Layout) -> Layout:
    return Layout(
        lambda reader: first.read_json(reader) | second.read_json(reader),
        lambda document: first.encode_json(document) + second.encode_json(document),
    )


def read_signatures(reader: Reader) -> list[Json]:
    bitmap = read_signer_bitmap(reader)
    signers = (index for index in range(bitmap.bit_length()) if bitmap >> index & 1)
    return [{"validator": index, "signature": reader.read_bytes(64).hex()} for index in signers]


def encode_signatures(entries: list[Json]) -> bytes:
    signatures = {require_type(entry["validator"], int): entry["signature"] for entry in entries}
    require(len(signatures) == len(entries), "a validator is listed twice")
    require(max(signatures) <= MAX_VALIDATOR_INDEX, f"a signer exceeds {MAX_VALIDATOR_INDEX}")
    bitmap = sum(1 << index for index in signatures).to_bytes(max(signatures) // 8 + 1, "little")
    return (
        len(bitmap).to_bytes(4) + bitmap + b"".join(decode_hex(signatures[index], 64) for index in sorted(signatures))
    )


U16, U32, U64, HASH = define_integer(2), define_integer(4), define_integer(8), define_hex(32)
OUTCOMES = {outcome.name.lower(): outcome for outcome in Outcome}
SIGNATURES = Layout(read_signatures, encode_signatures)
OUTCOME = Layout(lambda reader: Outcome(reader.read_byte()).name.lower(), lambda name: bytes([OUTCOMES[name]]))
PATH = define_list(define_tagged_hash("left", "right"), 1)
HEADER = define_object(slot=U64, proposer=U16, timestamp_ms=U64, batches_root=HASH, anchor=HASH)
CERTIFICATE = define_object(slot=U64, view=U32, block_hash=HASH, signatures=SIGNATURES)
CHAIN_PROOF = define_union(
    checkpoint=define_object(slot=U64, chain_hash=HASH, signatures=SIGNATURES),
    anchor=define_object(header=HEADER, certificate=CERTIFICATE),
)
CHAIN_STEP = join_objects(
    define_object(block_hash=HASH, window_start_ms=U64), define_tagged_hash("outcomes_hash", "execution_root")
)
SUMMARY = define_object(**{name: HASH if size == 32 else U64 for name, size in SUMMARY_FIELDS.items()})
COMMITMENT = define_object(parent_chain_hash=HASH, window_start_ms=U64, summary=SUMMARY)
EXECUTION_PROOF = define_union(
    votes=define_object(commitment=COMMITMENT, signatures=SIGNATURES),
    chain=define_object(commitment=COMMITMENT, steps=define_list(CHAIN_STEP), proof=CHAIN_PROOF),
    attestation=define_object(outcomes_root=HASH, signatures=SIGNATURES),
)
SLOT_PROOF = define_object(header=HEADER, certificate=CERTIFICATE, execution=EXECUTION_PROOF)
INCLUSION_PATHS = define_object(signature=define_hex(64), transfer_path=PATH, batch_path=PATH)
INCLUSION_RECEIPT = join_objects(INCLUSION_PATHS, define_object(header=HEADER, certificate=CERTIFICATE))
OUTCOME_PROOF = define_object(
    transfer_count=U32, skipped=define_list(define_object(index=U32, reason=OUTCOME)), path=PATH
)
RECEIPT_PATHS = join_objects(INCLUSION_PATHS, define_object(outcome=OUTCOME_PROOF))
RECEIPT = join_objects(RECEIPT_PATHS, SLOT_PROOF)
TEXT = Layout(lambda reader: reader.read_prefixed(1).decode(), encode_text)
MEMBER = close_object(
    join_objects(define_object(id=U32, public_key=HASH), define_flag("is_suspended")),
    {"id", "public_key", "is_suspended"},
)
VALIDATOR_FIELDS = {
    "index": U16,
    "public_key": HASH,
    "region": TEXT,
    "address": TEXT,
    "coin_public_share": define_hex(96),
}
VALIDATOR = close_object(define_object(**VALIDATOR_FIELDS), set(VALIDATOR_FIELDS))
AMENDMENT = join_objects(
    define_object(
        first_slot=U64,
        protocol_version=U32,
        max_block_bytes=U64,
        deduplication_window_ms=U64,
        members=define_list(MEMBER),
    ),
    define_optional("validator_set", define_object(coin_public_key=define_hex(96), validators=define_list(VALIDATOR))),
)
CONFIGURATION_PROOF = define_object(
    amendment=AMENDMENT, block_hash=HASH, commitment=COMMITMENT, header=HEADER, certificate=CERTIFICATE
)
