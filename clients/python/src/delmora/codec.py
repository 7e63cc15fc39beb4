"""Primitives of docs/encodings.md."""

import json
from collections.abc import Callable
from hashlib import sha256
from typing import Any, TypeVar

from ed25519_zebra import ed_verify

T = TypeVar("T")
# What reading an untrusted JSON document can raise.
JSON_ERRORS = (ValueError, LookupError, TypeError, AttributeError, OverflowError, RecursionError)


class VerificationError(ValueError):
    """Data is malformed, or its proof does not verify."""


class SignerError(VerificationError):
    """Signatures are not those of the known validators, which a later configuration may explain."""


def require(condition: bool, reason: str, error_type: type[VerificationError] = VerificationError) -> None:
    if not condition:
        raise error_type(reason)


def compute_hash(data: bytes) -> bytes:
    return sha256(data).digest()


def encode_text(text: str, length_size: int = 1) -> bytes:
    """Return UTF-8 with a length prefix. A domain tag has the default prefix."""
    data = text.encode()
    return len(data).to_bytes(length_size) + data


def compute_domain_hash(domain: str, data: bytes) -> bytes:
    return compute_hash(encode_text(domain) + data)


def is_signature_valid(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Verify under the ZIP-215 rules. With stricter rules, one faulty signer could make a block unreadable."""
    return len(signature) == 64 and bool(ed_verify(signature, message, public_key))


def decode_hex(text: str, size: int) -> bytes:
    data = bytes.fromhex(text)
    # `fromhex` skips white space.
    require(2 * len(data) == len(text) == 2 * size, f"{text[:200]!r} is not {2 * size} hex digits")
    return data


def decode_json(data: bytes) -> Any:
    """Parse UTF-8, and refuse a repeated key, whose value depends on the parser."""

    def build_object(entries: list[tuple[str, Any]]) -> dict[str, Any]:
        require(len(document := dict(entries)) == len(entries), "a JSON object repeats a key")
        return document

    return json.loads(data.decode(), object_pairs_hook=build_object)


class Reader:
    """Decodes big-endian fields in order, and raises VerificationError past the end."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0
        # The bundles read so far by their run header, which later runs of one transfer extend.
        self.bundles: dict[bytes, Any] = {}

    def read_bytes(self, count: int) -> bytes:
        start = self.offset
        self.offset = start + count
        if self.offset > len(self.data):
            raise VerificationError(f"data ends at {len(self.data)} bytes, inside a field")
        return self.data[start : self.offset]

    def read_byte(self) -> int:
        offset = self.offset
        if offset >= len(self.data):
            raise VerificationError(f"data ends at {len(self.data)} bytes, before a field")
        self.offset = offset + 1
        return self.data[offset]

    def read_flag(self) -> bool:
        """Read a boolean, or the tag of an optional value or of one of two variants."""
        require((tag := self.read_byte()) <= 1, f"the tag {tag} is neither 0 nor 1")
        return tag == 1

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size))

    def read_prefixed(self, length_size: int = 4) -> bytes:
        return self.read_bytes(self.read_integer(length_size))

    def read_list(self, read_item: Callable[["Reader"], T]) -> list[T]:
        return [read_item(self) for _ in range(self.read_integer(4))]

    def is_finished(self) -> bool:
        return self.offset == len(self.data)

    def require_end(self) -> None:
        require(self.is_finished(), "data has trailing bytes")
