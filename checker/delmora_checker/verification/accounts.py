"""Compares a member's certified account with the checker's own sums, and verifies its proof."""

from ..encodings import Json, apply_merkle_path
from ..execution import STATEMENT_HEAD, compute_statement_leaf
from ..settlement import compute_account_hash
from .chain import Chain
from .proofs import ProofChecker
from .report import Report


def check_account(event: Json, chain: Chain, proofs: ProofChecker, report: Report) -> None:
    member, cycle, body = event["member"], event["cycle"], event["body"]
    slot, account_hash = proofs.check_slot_proof(body["slot_proof"]), compute_account_hash(body["account"])
    count, last_slot, head_hash = (body["head"][name] for name in ("count", "last_slot", "hash"))
    leaf = compute_statement_leaf(member, STATEMENT_HEAD.pack(count, last_slot, bytes.fromhex(head_hash)))
    numbers = [listed["number"] for listed in body["account"]["cycles"]]
    report.counts["accounts"] += 1
    report.counts["accounts of stored states"] += slot < event["min_slot"]
    for holds, message in [
        (
            account_hash == chain.ledger.settlement.slot_hashes[slot][member],
            "differs from the sums of the blocks",
        ),
        (body["path"][0] == {"right": account_hash.hex()}, "is not the first sibling of its path"),
        (
            apply_merkle_path(leaf, body["path"], b"\x08") == chain.blocks[slot].summary.statements_root,
            "has a path that does not lead to statements_root",
        ),
        (cycle >= numbers[0], f"lacks cycle {cycle}"),
        (slot >= event["min_slot"] or cycle < numbers[-1], f"is old, and cycle {cycle} is not closed in it"),
    ]:
        report.check_condition(
            holds, "settlement", f"the account of member {member} in slot {slot} {message}"
        )
