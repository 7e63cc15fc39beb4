"""Withholds a submitted transfer unless its id is known to have no use that the ledger has forgotten."""

from .deadline import get_id_time_ms, get_time_ms
from .findings import Findings
from .genesis import Genesis
from .id_check import ChainReader, list_probe_expiries, probe_windows
from .transfer import SignedTransfer
from .verdict import Result


def list_window_ends(genesis: Genesis, transfer: SignedTransfer) -> list[int]:
    """Return the ends of the windows to search. A UUIDv7 from within the validity of `transfer` has none.

    Nor has a UUIDv4: the validators cannot search the full load of random ids.
    """
    id, deadline_ms = transfer.get_key()[4:], transfer.get_deadline_ms(genesis)
    if deadline_ms is None or id[6] >> 4 == 4:
        return []
    if 0 <= deadline_ms - (get_id_time_ms(id) or 0) <= genesis.deduplication_window_ms:
        return []
    # Protocol version 1 admits a deadline that is any time ahead.
    return [end_ms for end_ms in list_probe_expiries(genesis, id, deadline_ms, 0) if end_ms <= get_time_ms()]


def find_refusals(reader: ChainReader, transfers: list[SignedTransfer]) -> dict[int, Result]:
    """Return the result of each transfer that must not be sent, by its index."""
    all_findings, probes = {}, list[tuple[Findings, int]]()
    for index, transfer in enumerate(transfers):
        if ends_ms := list_window_ends(reader.genesis, transfer):
            all_findings[index] = Findings(reader.genesis, [transfer.get_claim()], transfer)
            probes += [(all_findings[index], end_ms) for end_ms in ends_ms]
    probe_windows(reader, probes, reader.timeout_s)
    open_findings = [findings for findings in all_findings.values() if findings.build_refusal()]
    lookups = reader.look_up_claims([findings.claims[0] for findings in open_findings])
    for findings, lookup in zip(open_findings, lookups, strict=True):
        findings.add_body_lookup(0, lookup)
    return {index: refusal for index, findings in all_findings.items() if (refusal := findings.build_refusal())}
