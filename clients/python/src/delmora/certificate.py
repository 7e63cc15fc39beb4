"""Headers, commit certificates and chain proofs."""

from dataclasses import dataclass
from functools import lru_cache
from typing import Self

from .codec import Reader, compute_domain_hash, encode_text, is_signature_valid, require
from .genesis import Genesis


@dataclass(frozen=True)
class Header:
    slot: int
    proposer: int
    timestamp_ms: int
    batches_root: bytes
    anchor: bytes
    encoding: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        fields = Reader(reader.read_bytes(82))
        slot, proposer, timestamp_ms = (fields.read_integer(size) for size in (8, 2, 8))
        return cls(slot, proposer, timestamp_ms, fields.read_bytes(32), fields.read_bytes(32), fields.data)

    def __hash__(self) -> int:
        return hash(self.encoding)

    def compute_block_hash(self) -> bytes:
        return compute_domain_hash("delmora/v1/header", self.encoding)


def read_signed_statement(reader: Reader, statement_size: int) -> bytes:
    """Return a statement of `statement_size` bytes with the signature set that follows it."""
    start = reader.offset
    reader.read_bytes(statement_size)
    reader.read_bytes(64 * int.from_bytes(reader.read_prefixed()).bit_count())
    return reader.data[start : reader.offset]


def read_certificate(reader: Reader) -> bytes:
    return read_signed_statement(reader, 44)


def read_chain_proof(reader: Reader) -> bytes:
    """Return an anchor or a checkpoint, without its tag."""
    tag = reader.read_byte()
    require(tag <= 1, f"chain proof type {tag} is unknown")
    return Header.read(reader).encoding + read_certificate(reader) if tag else read_signed_statement(reader, 40)


def verify_signed_statement(genesis: Genesis, domain: str, data: bytes, statement_size: int, threshold: int) -> None:
    reader = Reader(data)
    message = encode_text(domain) + genesis.network_id + reader.read_bytes(statement_size)
    bitmap = int.from_bytes(reader.read_prefixed(), "little")
    require(bitmap.bit_length() <= len(genesis.validator_keys), "a signer is not in the genesis")
    require(bitmap.bit_count() >= threshold, f"{bitmap.bit_count()} signatures are fewer than {threshold}")
    for index, key in enumerate(genesis.validator_keys):
        if bitmap >> index & 1:
            require(is_signature_valid(key, message, reader.read_bytes(64)), f"signature of {index} is invalid")


@lru_cache(maxsize=1024)
def verify_certificate(genesis: Genesis, header: Header, certificate: bytes) -> None:
    """Raise unless `certificate` commits `header`. Only successes are cached."""
    is_match = certificate[:8] == header.encoding[:8] and certificate[12:44] == header.compute_block_hash()
    require(is_match, f"the certificate is not for the header of slot {header.slot}")
    verify_signed_statement(genesis, "delmora/v1/commit", certificate, 44, genesis.quorum)


def verify_chain_proof(genesis: Genesis, reader: Reader) -> tuple[int, bytes]:
    """Return the slot and chain hash that an anchor or a checkpoint proves."""
    if reader.read_byte():
        header = Header.read(reader)
        verify_certificate(genesis, header, read_certificate(reader))
        return max(header.slot - genesis.window, 0), header.anchor
    checkpoint = read_signed_statement(reader, 40)
    verify_signed_statement(genesis, "delmora/v1/checkpoint", checkpoint, 40, genesis.max_faults + 1)
    return int.from_bytes(checkpoint[:8]), checkpoint[8:40]
