"""Follows each validator's configuration proofs from the genesis."""

import json
import struct

from ..configuration import Configuration, ConfigurationHistory
from ..encodings import Json
from .report import Report


def build_history(genesis: Configuration, events: list[Json], report: Report) -> ConfigurationHistory:
    """Returns the longest proved history, of which every other one must be a prefix."""
    longest = ConfigurationHistory(genesis)
    for event in {json.dumps(event["proofs"]): event for event in events}.values():
        history = ConfigurationHistory(genesis)
        report.source = f"validator {event['validator']}, configuration proofs at {event['time_ms']}"
        try:
            for proof in event["proofs"]:
                history.append_proof(proof)
        except (ValueError, LookupError, TypeError, struct.error) as error:
            report.check_condition(
                False, "configuration", f"proof {len(history.configurations)} is invalid: {error}"
            )
        pairs = zip(history.configurations, longest.configurations, strict=False)
        is_prefix = all(left.compute_hash() == right.compute_hash() for left, right in pairs)
        report.check_condition(is_prefix, "P1", "they contradict earlier configuration proofs")
        longest = max(longest, history, key=lambda candidate: len(candidate.configurations))
    report.counts["configuration changes"] = len(longest.configurations) - 1
    return longest
