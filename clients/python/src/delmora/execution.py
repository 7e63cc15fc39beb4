"""What a slot's execution commits to, and the proofs of it."""

from enum import IntEnum

from .certificate import (
    Header,
    read_chain_proof,
    read_signed_statement,
    verify_attested_statement,
    verify_certificate,
    verify_chain_proof,
)
from .codec import Reader, VerificationError, compute_domain_hash, require
from .genesis import Genesis
from .verification_cache import cache_verification

SUMMARY_FIELDS = {
    "outcomes_root": 32,
    "statements_root": 32,
    "index_hash": 32,
    "index_retain_until_ms": 8,
    "configuration_hash": 32,
    "schedule_hash": 32,
    "next_start_ms": 8,
}
SUMMARY_SIZE = sum(SUMMARY_FIELDS.values())
# The parent chain hash and window start precede the summary.
COMMITMENT_SIZE = 40 + SUMMARY_SIZE
CONFIGURATION_HASH = slice(104, 136)
CHAIN_STEP_SIZE = 73
CHAIN_DOMAINS = ("delmora/v1/chain", "delmora/v2/chain")


class Outcome(IntEnum):
    APPLIED = 0
    DUPLICATE = 1
    CONFLICT = 2
    EXPIRED = 3
    EARLY = 4


class ProofType(IntEnum):
    VOTES = 0
    CHAIN = 1
    # Only for slots of protocol version 1.
    ATTESTATION = 2


def encode_step_result(summary: bytes) -> bytes:
    """Return the last field of a version 2 chain step."""
    return b"\1" + compute_domain_hash("delmora/v2/execution-root", summary)


def compute_chain_hash(parent_chain_hash: bytes, step: bytes) -> bytes:
    """`step` holds the block hash, the window start, an index in CHAIN_DOMAINS and the hash of the result."""
    return compute_domain_hash(CHAIN_DOMAINS[step[40]], parent_chain_hash + step[:40] + step[41:])


def compute_committed_hash(commitment: bytes, block_hash: bytes) -> tuple[bytes, bytes]:
    """Return the chain hash of the slot with `commitment` and `block_hash`, and its summary."""
    parent_chain_hash, window_start, summary = commitment[:32], commitment[32:40], commitment[40:]
    return compute_chain_hash(parent_chain_hash, block_hash + window_start + encode_step_result(summary)), summary


def read_execution_proof(reader: Reader) -> bytes:
    start = reader.offset
    match reader.read_byte():
        case ProofType.VOTES:
            read_signed_statement(reader, COMMITMENT_SIZE)
        case ProofType.CHAIN:
            reader.read_bytes(COMMITMENT_SIZE)
            versions = reader.read_bytes(CHAIN_STEP_SIZE * reader.read_integer(4))[40::CHAIN_STEP_SIZE]
            require(max(versions, default=0) < len(CHAIN_DOMAINS), "a chain step has an unknown version")
            read_chain_proof(reader)
        case ProofType.ATTESTATION:
            read_signed_statement(reader, 32)
        case proof_type:
            raise VerificationError(f"execution proof type {proof_type} is unknown")
    return reader.data[start : reader.offset]


@cache_verification
def verify_attestations(genesis: Genesis, domain: str, assertion: bytes, signatures: bytes) -> None:
    """An attestation does not name its set, so this takes the latest that has all its signers."""
    bitmap = int.from_bytes(Reader(signatures).read_prefixed(), "little")
    sets = (signers for signers in reversed(genesis.validator_sets) if not bitmap & ~sum(1 << i for i in signers.keys))
    data = compute_domain_hash(domain, assertion) + signatures
    verify_attested_statement(genesis, next(sets, genesis.validator_sets[-1]), "delmora/v2/attestation", data, 32)


@cache_verification
def verify_slot_proof(genesis: Genesis, header: Header, certificate: bytes, execution_proof: bytes) -> bytes:
    """Return the proved summary of the block of `header`: in a version 1 slot, only its outcomes root."""
    verify_certificate(genesis, header, certificate)
    reader, slot, block_hash = Reader(execution_proof), header.encoding[:8], header.compute_block_hash()
    proof_type = reader.read_byte()
    if proof_type == ProofType.ATTESTATION:
        require(genesis.configuration.is_version_1_slot(header.slot), "the slot did not run protocol version 1")
        outcomes_root = reader.read_bytes(32)
        verify_attestations(genesis, "delmora/v2/outcomes", slot + outcomes_root, read_signed_statement(reader, 0))
        return outcomes_root
    chain_hash, summary = compute_committed_hash(reader.read_bytes(COMMITMENT_SIZE), block_hash)
    if proof_type == ProofType.VOTES:
        votes = slot + block_hash + chain_hash + read_signed_statement(reader, 0)
        verify_attested_statement(genesis, genesis.get_signers(header.slot), "delmora/v2/execution", votes, 72)
    else:
        step_count = reader.read_integer(4)
        for _ in range(step_count):
            chain_hash = compute_chain_hash(chain_hash, reader.read_bytes(CHAIN_STEP_SIZE))
        is_linked = verify_chain_proof(genesis, reader) == (header.slot + step_count, chain_hash)
        require(is_linked, f"the chain proof does not cover slot {header.slot}")
    genesis.record_commitment(header.slot, summary[CONFIGURATION_HASH])
    return summary
