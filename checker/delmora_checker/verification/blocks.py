"""The checks that need only one block. They run in worker processes."""

import struct
from collections import defaultdict
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import NamedTuple

from ..batches import RECORD_BATCH_PREFIX, compute_batch_digest, split_batch
from ..configuration import Configuration, ConfigurationHistory
from ..encodings import (
    HEADER,
    KEY_BYTES,
    Domain,
    FinalizedBlock,
    Json,
    Outcome,
    compute_batches_root,
    compute_merkle_root,
)
from ..execution import (
    compute_block_salt,
    compute_chain_hash,
    compute_deadline_ms,
    compute_fingerprint,
    compute_outcomes_leaf,
    compute_retention_ms,
    encode_statement_step,
)
from ..identity import CURRENCY_OFFSET, Marker, decode_marker
from ..record import read_block_bytes

# The index update that a transfer causes if it is applied, followed by its deadline.
CANDIDATE = struct.Struct(">20sQ16sQQ")

# The fields of a body from `creditor_member` through `currency`.
PAYMENT_FIELDS = struct.Struct(">IQ3s")


class Payment(NamedTuple):
    debtor: int
    creditor: int
    amount_minor: int
    currency: str


@dataclass
class CheckedBlock:
    """`block` has no batches, and is None if undecodable. `candidates` holds one CANDIDATE per transfer."""

    block: FinalizedBlock | None = None
    candidates: bytes = b""
    # The PAYMENT_FIELDS of each transfer.
    payment_fields: bytes = b""
    records: list[bytes] = field(default_factory=list)
    # By index in the block.
    markers: dict[int, Marker] = field(default_factory=dict)
    statement_steps: dict[int, bytes] = field(default_factory=dict)
    # Empty before protocol version 3.
    salt: bytes = b""
    byte_size: int = 0
    verified_signature_count: int = 0
    violations: list[tuple[str, str]] = field(default_factory=list)

    def get_payment(self, index: int) -> Payment:
        debtor = int.from_bytes(self.candidates[index * CANDIDATE.size : index * CANDIDATE.size + 4])
        creditor, amount_minor, currency = PAYMENT_FIELDS.unpack_from(
            self.payment_fields, index * PAYMENT_FIELDS.size
        )
        return Payment(debtor, creditor, amount_minor, currency.decode("latin-1"))


def encode_candidate(body: bytes, slot: int, timestamp_ms: int, configuration: Configuration) -> bytes:
    window_ms = configuration.deduplication_window_ms
    retention_ms = compute_retention_ms(body, timestamp_ms, window_ms, configuration.protocol_version)
    deadline_ms = compute_deadline_ms(body, window_ms)
    return CANDIDATE.pack(body[:KEY_BYTES], slot, compute_fingerprint(body), retention_ms, deadline_ms)


def compute_outcomes_root(digests: list[bytes], transfer_counts: list[int], outcomes: bytes) -> bytes:
    leaves, start = [], 0
    for digest, count in zip(digests, transfer_counts, strict=True):
        skipped = [
            (index, outcome) for index, outcome in enumerate(outcomes[start : start + count]) if outcome
        ]
        leaves.append(compute_outcomes_leaf(digest, count, skipped))
        start += count
    return compute_merkle_root(leaves, b"\x06")


def compute_statement_steps(block: FinalizedBlock, bodies: list[bytes]) -> dict[int, bytes]:
    """Uses the block's own outcomes, which `Ledger` compares with the recomputed ones."""
    member_bodies: dict[bytes, list[bytes]] = defaultdict(list)
    for body, outcome in zip(bodies, block.outcomes, strict=False):
        if outcome == Outcome.APPLIED:
            for member in {body[:4], body[KEY_BYTES : KEY_BYTES + 4]}:
                member_bodies[member].append(body)
    return {
        int.from_bytes(member): encode_statement_step(block.slot, block.header.timestamp_ms, applied)
        for member, applied in member_bodies.items()
    }


def check_block(
    directory: Path, history: ConfigurationHistory, own_members: set[int], signature_stride: int, event: Json
) -> CheckedBlock:
    """Verifies every transfer signature of `own_members`, and one in `signature_stride` of the others."""
    try:
        block = FinalizedBlock.decode(read_block_bytes(directory, event))
        digests = [compute_batch_digest(batch) for batch in block.batches]
        batches = [list(split_batch(batch)) for batch in block.batches]
        decoded = (decode_marker(transfer.body) for transfers in batches for transfer in transfers)
        markers = {index: marker for index, marker in enumerate(decoded) if marker}
    except (ValueError, IndexError) as error:
        return CheckedBlock(violations=[("P3", f"is undecodable: {error}")])
    header, certificate = block.header, block.certificate
    configuration = history.get_configuration(block.slot)
    result = CheckedBlock(replace(block, batches=[]), byte_size=HEADER.size + sum(map(len, block.batches)))

    own_prefixes = tuple(member.to_bytes(4) for member in own_members)
    bodies: list[bytes] = []
    for transfers in batches:
        for transfer in transfers:
            if (len(bodies) + block.slot) % signature_stride == 0 or transfer.body.startswith(own_prefixes):
                result.verified_signature_count += 1
                if not configuration.is_signed_by_debtor(transfer):
                    result.violations.append(("P6", f"has a forged transfer at index {len(bodies)}"))
            bodies.append(transfer.body)
    result.markers = markers
    result.payment_fields = b"".join(body[KEY_BYTES : CURRENCY_OFFSET + 3] for body in bodies)
    record_batches = (batch for batch in block.batches if batch.startswith(RECORD_BATCH_PREFIX))
    result.records = [batch.removeprefix(RECORD_BATCH_PREFIX) for batch in record_batches]
    result.candidates = b"".join(
        encode_candidate(body, block.slot, header.timestamp_ms, configuration) for body in bodies
    )
    result.statement_steps = compute_statement_steps(block, bodies)
    if configuration.protocol_version >= 3:
        result.salt = compute_block_salt(transfer for transfers in batches for transfer in transfers)

    outcomes_root = compute_outcomes_root(digests, list(map(len, batches)), block.outcomes)
    chain_hash = compute_chain_hash(
        block.parent_chain_hash,
        header.compute_block_hash(),
        block.window_start_ms,
        block.summary.compute_root(),
    )
    signature_error = configuration.find_signature_error(
        Domain.COMMIT, certificate.encode_payload(), certificate.signatures
    )
    conditions = [
        ("P3", block.slot == header.slot == event["requested_slot"], f"is a block of slot {header.slot}"),
        ("P2", certificate.names_header(header), "has the certificate of another block"),
        ("P2", signature_error is None, f"has a certificate that {signature_error}"),
        ("P2", compute_batches_root(digests) == header.batches_root, "does not match its batches_root"),
        ("P6", outcomes_root == block.summary.outcomes_root, "does not match its outcomes_root"),
        ("P3", chain_hash == block.chain_hash, "does not match its chain_hash"),
        ("P6", not markers or configuration.protocol_version >= 4, "has a marker before version 4"),
        ("api", len(set(digests)) == len(digests), "repeats a batch"),
        ("api", result.byte_size <= configuration.max_block_bytes, f"has {result.byte_size} bytes"),
    ]
    result.violations += [(label, message) for label, holds, message in conditions if not holds]
    return result
