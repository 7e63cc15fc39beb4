"""Compares a member's statement with the blocks, and verifies its proofs."""

from ..encodings import Json, apply_merkle_path, encode_transfer_body
from ..execution import (
    STATEMENT_HEAD,
    STATEMENT_STEP,
    advance_statement_head,
    compute_statement_leaf,
    encode_statement_step,
)
from .chain import Chain
from .proofs import ProofChecker
from .report import Report


def check_statement(event: Json, chain: Chain, proofs: ProofChecker, report: Report) -> None:
    member, from_slot, to_slot = event["member"], event["from_slot"], event["to_slot"]
    first, *frames, last = event["frames"]
    start = first["start"]
    count, last_slot, head_hash = (start["head"][name] for name in ("count", "last_slot", "hash"))
    head = STATEMENT_HEAD.pack(count, last_slot, bytes.fromhex(head_hash))
    conditions = [
        (start["range"] == {"member": member, "from": from_slot, "to": to_slot}, "names another range"),
        (head == chain.ledger.get_statement_head(member, from_slot - 1), "starts from another head"),
        (proofs.check_slot_proof(start["slot_proof"]) == max(from_slot - 1, 1), "proves another first slot"),
        (proofs.check_slot_proof(last["end"]) == to_slot, "proves another last slot"),
    ]
    steps, proved_slot = [], 0
    for frame in frames:
        if entries := frame.get("entries"):
            report.counts["statement transfers"] += len(entries["transfers"])
            is_consecutive = entries["first_number"] == STATEMENT_HEAD.unpack(head)[0] + 1
            conditions.append((is_consecutive, f"has a gap in its numbers at slot {entries['slot']}"))
            has_marker = any(transfer["currency"].startswith("#") for transfer in entries["transfers"])
            conditions.append((not has_marker, f"lists a marker in slot {entries['slot']}"))
            bodies = map(encode_transfer_body, entries["transfers"])
            steps.append(encode_statement_step(entries["slot"], entries["timestamp_ms"], bodies))
            head = advance_statement_head(head, steps[-1])
        elif step := frame.get("step"):
            fields = (step[name] for name in ("slot", "timestamp_ms", "transfer_count"))
            head = advance_statement_head(
                head, STATEMENT_STEP.pack(*fields, bytes.fromhex(step["transfers_hash"]))
            )
        else:
            proved_slot = proofs.check_slot_proof(frame["proof"]["slot_proof"])
            root = apply_merkle_path(compute_statement_leaf(member, head), frame["proof"]["path"], b"\x08")
            is_proved = root == chain.blocks[proved_slot].summary.statements_root
            conditions.append((is_proved, f"has a head that slot {proved_slot} does not commit to"))
    expected = [entry.step for entry in chain.ledger.statements[member] if from_slot <= entry.slot <= to_slot]
    conditions += [
        (steps == expected, "lists other transfers than the blocks"),
        (proved_slot >= to_slot, f"is proved only through slot {proved_slot}"),
    ]
    report.counts["statements"] += 1
    for holds, message in conditions:
        report.check_condition(
            holds, "statement", f"the statement of member {member}, {from_slot}-{to_slot}, {message}"
        )
