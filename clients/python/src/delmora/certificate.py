"""Headers, commit certificates and chain proofs."""

from collections.abc import Set
from dataclasses import dataclass
from typing import Self

from .codec import Reader, SignerError, compute_domain_hash, encode_text, is_signature_valid, require
from .configuration import ValidatorSet
from .genesis import Genesis
from .verification_cache import cache_verification

MAX_BITMAP_BYTES = 8192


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


def read_signer_bitmap(reader: Reader) -> int:
    bitmap = reader.read_prefixed()
    require(len(bitmap) <= MAX_BITMAP_BYTES, f"a signer bitmap exceeds {MAX_BITMAP_BYTES} bytes")
    require(not bitmap.endswith(b"\0"), "the last byte of a signer bitmap is zero")
    return int.from_bytes(bitmap, "little")


def read_signed_statement(reader: Reader, statement_size: int) -> bytes:
    """Return a statement of `statement_size` bytes with the signature set that follows it."""
    start = reader.offset
    reader.read_bytes(statement_size)
    reader.read_bytes(64 * read_signer_bitmap(reader).bit_count())
    return reader.data[start : reader.offset]


def read_certificate(reader: Reader) -> bytes:
    return read_signed_statement(reader, 44)


def read_chain_proof(reader: Reader) -> bytes:
    """Return an anchor or a checkpoint, without its tag."""
    if reader.read_flag():
        return Header.read(reader).encoding + read_certificate(reader)
    return read_signed_statement(reader, 40)


def verify_signed_statement(
    signers: ValidatorSet, domain: str, data: bytes, statement_size: int, *, needs_quorum: bool = False
) -> Set[int]:
    """Require the signatures of f + 1 validators, or of a quorum, and return the signers."""
    reader, threshold = Reader(data), signers.quorum if needs_quorum else signers.max_faults + 1
    message = encode_text(domain) + signers.network_id + reader.read_bytes(statement_size)
    bitmap = read_signer_bitmap(reader)
    keys = {index: key for index, key in signers.keys.items() if bitmap & 1 << index}
    require(len(keys) == bitmap.bit_count(), "a signer is not in the known configuration", SignerError)
    require(len(keys) >= threshold, f"{len(keys)} signatures are fewer than {threshold}", SignerError)
    for index, key in keys.items():
        require(
            is_signature_valid(key, message, reader.read_bytes(64)), f"signature of {index} is invalid", SignerError
        )
    return keys.keys()


def verify_attested_statement(
    genesis: Genesis, signers: ValidatorSet, domain: str, data: bytes, statement_size: int
) -> None:
    """Require f + 1 signatures of `signers` that also count in the latest known set."""
    genesis.require_trusted_configuration()
    genesis.require_attesters(verify_signed_statement(signers, domain, data, statement_size))


def verify_commit(signers: ValidatorSet, header: Header, certificate: bytes) -> None:
    is_match = certificate[:8] == header.encoding[:8] and certificate[12:44] == header.compute_block_hash()
    require(is_match, f"the certificate is not for the header of slot {header.slot}")
    verify_signed_statement(signers, "delmora/v1/commit", certificate, 44, needs_quorum=True)


@cache_verification
def verify_certificate(genesis: Genesis, header: Header, certificate: bytes) -> None:
    """Raise unless `certificate` commits `header`. Only successes are cached."""
    genesis.require_trusted_configuration()
    verify_commit(genesis.get_signers(header.slot), header, certificate)


def verify_chain_proof(genesis: Genesis, reader: Reader) -> tuple[int, bytes]:
    """Return the slot and chain hash that the rest of `reader`, an anchor or a checkpoint, proves."""
    if reader.read_flag():
        header, certificate = Header.read(reader), read_certificate(reader)
        reader.require_end()
        verify_certificate(genesis, header, certificate)
        return max(header.slot - genesis.window, 0), header.anchor
    checkpoint = read_signed_statement(reader, 40)
    reader.require_end()
    slot = int.from_bytes(checkpoint[:8])
    genesis.require_trusted_configuration()
    signers = genesis.get_signers(slot)
    indexes = verify_signed_statement(signers, "delmora/v1/checkpoint", checkpoint, 40)
    # A quorum counts after its set has ended, as in an anchor.
    if len(indexes) < signers.quorum:
        genesis.require_attesters(indexes)
    return slot, checkpoint[8:40]
