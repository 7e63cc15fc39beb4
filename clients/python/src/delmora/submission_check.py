"""Withholds a submitted transfer unless its id is known to have no use that the ledger has forgotten."""

import math
import time

from . import uuid_search
from .deadline import get_id_time_ms, get_time_ms
from .findings import Findings
from .genesis import Genesis
from .id_check import ChainReader, list_probe_expiries, probe_windows
from .transfer import SignedTransfer, generated_ids
from .verdict import Result


def may_be_new_uuid(genesis: Genesis, transfer: SignedTransfer) -> bool:
    """Return whether its id is a UUIDv4, or a UUIDv7 from within its validity."""
    id, deadline_ms = transfer.get_key()[4:], transfer.get_deadline_ms(genesis) or 0
    return id[6] >> 4 == 4 or 0 <= deadline_ms - (get_id_time_ms(id) or 0) <= genesis.deduplication_window_ms


def list_window_ends(genesis: Genesis, transfer: SignedTransfer) -> list[int]:
    """Return the ends of the windows to search."""
    if (deadline_ms := transfer.get_deadline_ms(genesis)) is None:
        return []
    ends_ms = list_probe_expiries(genesis, transfer.get_key()[4:], deadline_ms, 0)
    # Protocol version 1 admits a deadline that is any time ahead.
    return [end_ms for end_ms in ends_ms if end_ms <= get_time_ms()]


def list_probes(
    genesis: Genesis, transfers: list[SignedTransfer], indices: list[int]
) -> tuple[dict[int, Findings], list[tuple[Findings, int]]]:
    """Return empty findings for each of `indices` that has windows to search, and the probes of those windows."""
    all_findings, probes = {}, list[tuple[Findings, int]]()
    for index in indices:
        if ends_ms := list_window_ends(genesis, transfer := transfers[index]):
            all_findings[index] = Findings(genesis, [transfer.get_claim()], transfer)
            probes += [(all_findings[index], end_ms) for end_ms in ends_ms]
    return all_findings, probes


def compute_validity_s(genesis: Genesis, transfers: list[SignedTransfer]) -> float:
    """Return the time until the first deadline of `transfers` that has not passed."""
    now_ms = get_time_ms()
    validities_ms = ((transfer.get_deadline_ms(genesis) or 0) - now_ms for transfer in transfers)
    return min((validity_ms / 1000 for validity_ms in validities_ms if validity_ms >= 0), default=math.inf)


def select_searched_indices(reader: ChainReader, transfers: list[SignedTransfer]) -> list[int]:
    """UUIDs that may be new are selected only if an evenly spaced sample or an earlier call finds a use of one."""
    indices, uuid_indices = [], []
    for index, transfer in enumerate(transfers):
        if not may_be_new_uuid(reader.genesis, transfer):
            indices.append(index)
        elif transfer.get_key()[4:] not in generated_ids:
            uuid_indices.append(index)
    count = uuid_search.search_budget.admit_ids(len(uuid_indices), time.monotonic())
    sample = [uuid_indices[position * len(uuid_indices) // count] for position in range(count)]
    _, probes = list_probes(reader.genesis, transfers, sample)
    if probes:
        uuid_search.search_forgotten_uses(reader, probes, compute_validity_s(reader.genesis, transfers))
    has_use = any(transfers[index].get_key() in uuid_search.used_keys for index in uuid_indices)
    return indices + uuid_indices if has_use else indices


def find_refusals(reader: ChainReader, transfers: list[SignedTransfer]) -> dict[int, Result]:
    """Return the result of each transfer that must not be sent, by its index."""
    all_findings, probes = list_probes(reader.genesis, transfers, select_searched_indices(reader, transfers))
    probe_windows(reader, probes, reader.timeout_s)
    open_findings = [findings for findings in all_findings.values() if findings.build_refusal()]
    uuid_search.record_forgotten_uses(
        findings for index, findings in all_findings.items() if may_be_new_uuid(reader.genesis, transfers[index])
    )
    lookups = reader.look_up_claims([findings.claims[0] for findings in open_findings])
    for findings, lookup in zip(open_findings, lookups, strict=True):
        findings.add_body_lookup(0, lookup)
    return {index: refusal for index, findings in all_findings.items() if (refusal := findings.build_refusal())}
