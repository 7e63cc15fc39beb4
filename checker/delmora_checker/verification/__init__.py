"""The `verify` command: checks a record offline."""

from collections.abc import Sequence
from dataclasses import dataclass
from multiprocessing import Pool
from pathlib import Path

from ..configuration import Configuration
from ..record import read_events
from .chain import build_chain
from .configurations import build_history
from .liveness import check_audit, check_no_quorum_interval, list_stalls
from .proofs import ProofChecker
from .report import Report
from .responses import ResponseChecker
from .timeline import Timeline


@dataclass(frozen=True)
class Options:
    no_quorum_intervals: Sequence[tuple[int, int]] = ()
    lost_disks: frozenset[int] | None = None
    signature_stride: int = 16
    process_count: int | None = None


def verify_record(directory: Path, options: Options) -> Report:
    genesis = Configuration.load_genesis(directory / "genesis.json")
    report = Report()
    with Pool(options.process_count) as pool:
        timeline = Timeline(genesis, report, read_events(directory))
        history = build_history(genesis, timeline.configuration_proof_events, report)
        chain = build_chain(pool, directory, history, timeline, options.signature_stride, report)
        proofs = ProofChecker(chain, timeline, report)
        responses = ResponseChecker(chain, timeline, proofs, report)
        for event in read_events(directory):
            responses.check_event(event)
        proofs.check_signatures(pool)
    timeline.check_lost_disks(options.lost_disks)
    check_audit(timeline, chain, report)
    for start_ms, end_ms in options.no_quorum_intervals:
        check_no_quorum_interval(timeline, chain, start_ms, end_ms, report)
    report.notes["stalls"] = list_stalls(timeline)
    return report
