"""Receipts files that are torn, altered or attested by an ended set."""

import fcntl
import gzip
import json
import re
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from devnet import SAMPLES

from delmora import Genesis, VerificationError, load_configurations, read_receipts, write_receipts
from delmora.receipt_file import repair_last_line
from delmora.records import Proof

TEXT = (SAMPLES / "receipts-v3/receipts.jsonl").read_text()


def load_genesis(sample: str) -> Genesis:
    return Genesis.load(SAMPLES / sample / "genesis.json")


@pytest.fixture
def proofs() -> list[Proof]:
    return list(read_receipts(load_genesis("receipts-v3"), SAMPLES / "receipts-v3/receipts.jsonl"))


@pytest.mark.parametrize(
    ("tail", "kept"),
    [(TEXT[:5], ""), (TEXT[:500], ""), (TEXT[:50] + "\0\0", ""), (TEXT[:50] * 2, ""), (TEXT[:-1], TEXT)],
    ids=["prefix", "middle", "zeros", "twice", "newline"],
)
def test_write_receipts_repairs_a_torn_last_line(proofs: list[Proof], tmp_path: Path, tail: str, kept: str) -> None:
    (path := tmp_path / "receipts.jsonl").write_text(TEXT + tail)
    with path.open("a") as file:
        write_receipts(file, proofs)
    assert path.read_text() == TEXT + kept + TEXT


def test_an_intact_file_is_only_read_before_an_append(tmp_path: Path) -> None:
    """Like an append-only file, this descriptor refuses a truncation and a writable mapping."""
    (path := tmp_path / "receipts.jsonl").write_text(TEXT)
    with path.open("rb") as file:
        repair_last_line(file)
    assert path.read_text() == TEXT


def test_write_receipts_waits_for_the_lock_of_another_writer(proofs: list[Proof], tmp_path: Path) -> None:
    path = tmp_path / "receipts.jsonl"
    with path.open("a") as file, ThreadPoolExecutor() as executor:
        with path.open("a") as other:
            fcntl.flock(other, fcntl.LOCK_EX)
            print(TEXT[:500], end="", file=other, flush=True)
            writing = executor.submit(write_receipts, file, proofs)
            assert not wait([writing], timeout=0.2).done
            other.write(TEXT[500:])
        writing.result()
    assert path.read_text() == TEXT * 2


def test_write_receipts_keeps_the_order_and_encoding_of_its_file(proofs: list[Proof], tmp_path: Path) -> None:
    for open_file, path in [(open, tmp_path / "plain"), (gzip.open, tmp_path / "compressed")]:
        with open_file(path, "wt") as file:
            file.write(TEXT)
            write_receipts(file, proofs)
            file.write("\n")
        with open_file(path, "rt") as file:
            assert file.read() == TEXT * 2 + "\n"


@pytest.mark.parametrize(("size", "line_count"), [(5, 2), (500, 2), (-1, 3)])
def test_a_line_that_was_appended_to_a_torn_one_is_read(
    proofs: list[Proof], tmp_path: Path, caplog: pytest.LogCaptureFixture, size: int, line_count: int
) -> None:
    (path := tmp_path / "receipts.jsonl").write_text(TEXT + TEXT[:size] + TEXT)
    assert list(read_receipts(load_genesis("receipts-v3"), path)) == proofs * line_count
    assert ("line 2 is incomplete" in caplog.text) == (line_count == 2)


@pytest.mark.parametrize("sample", ["v1", "v2", "receipts-v3"])
def test_no_object_at_any_depth_may_have_a_field_without_a_proof(tmp_path: Path, sample: str) -> None:
    text, path = (SAMPLES / sample / "receipts.jsonl").read_text(), tmp_path / "receipts.jsonl"
    for match in re.finditer("}", text):
        path.write_text(f'{text[: match.start()]},"paid":1{text[match.start() :]}')
        # A step of a Merkle path is an enum, whose parser names no field.
        with pytest.raises(VerificationError, match="paid|expected value"):
            list(read_receipts(load_genesis(sample), path))


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize(
    ("part", "name"),
    [
        ("amendment", "max_block_bytes"),
        ("amendment", "first_slot"),
        ("commitment", "window_start_ms"),
        ("header", "timestamp_ms"),
    ],
)
def test_a_carried_proof_of_a_known_configuration_is_verified(tmp_path: Path, index: int, part: str, name: str) -> None:
    genesis, path = load_configurations(load_genesis("v2"), SAMPLES / "v2/state"), tmp_path / "receipts.jsonl"
    proofs = [json.loads(item.read_text())["proof"] for item in sorted(SAMPLES.glob("v2/state/configurations/*/*"))]
    line = json.loads((SAMPLES / "v2/receipts.jsonl").read_text().splitlines()[-1]) | {"configuration_proofs": proofs}
    path.write_text(json.dumps(line))
    assert len(list(read_receipts(genesis, path))) == 1
    proofs[index][part][name] -= 1
    path.write_text(json.dumps(line))
    with pytest.raises(VerificationError, match="configuration_proofs"):
        list(read_receipts(genesis, path))


def test_a_later_attestation_confirms_that_of_an_ended_set(tmp_path: Path) -> None:
    sample = SAMPLES / "attested-v1"
    genesis = load_configurations(load_genesis(sample.name), sample / "state")
    assert {transfer.amount_minor for transfer, _ in read_receipts(genesis, sample / "receipts.jsonl")} == {100}
    lines = (sample / "receipts.jsonl").read_text().splitlines(keepends=True)
    (path := tmp_path / "receipts.jsonl").write_text("".join(lines[:2]))
    with pytest.raises(VerificationError, match="set that has ended"):
        list(read_receipts(genesis, path))


def test_an_altered_transfer_signature_is_refused(tmp_path: Path) -> None:
    line = json.loads((SAMPLES / "v2/receipts.jsonl").read_text().splitlines()[0])
    line["transfer"]["signature"] = "11" * 64
    (path := tmp_path / "receipts.jsonl").write_text(json.dumps(line))
    reader = read_receipts(load_genesis("v2"), path)
    transfer, receipt = next(reader)
    assert transfer.signature.hex() == line["receipt"]["signature"]
    with pytest.raises(VerificationError, match=r"line 1: transfer\.signature"):
        next(reader)
