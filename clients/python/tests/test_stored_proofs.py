"""The configuration proofs that a client stores, and their effect on limits."""

import json
import shutil
from copy import deepcopy
from pathlib import Path

import pytest

from delmora import Genesis, load_configurations
from delmora.history import add_proofs, store_proofs
from delmora.statement import StatementStream

SAMPLES = Path(__file__).parents[3] / "crates/banking/tests/samples"


def load_sample(name):
    return load_configurations(Genesis.load(SAMPLES / name / "genesis.json"), SAMPLES / name / "state")


def test_a_proof_with_a_later_header_is_recognized_as_known():
    genesis = load_sample("v2")
    proofs = deepcopy(genesis.configuration_proofs)
    proofs[-1]["header"]["slot"] += 4
    add_proofs(genesis, proofs)
    assert genesis.configuration_proofs == load_sample("v2").configuration_proofs


def test_a_proof_is_stored_as_the_commands_store_it(tmp_path, caplog):
    proofs = deepcopy(load_sample("v2").configuration_proofs)
    proofs[0] |= {"block_hash": proofs[0]["block_hash"].upper(), "padding": "x"}
    genesis = load_configurations(Genesis.load(SAMPLES / "v2/genesis.json"), tmp_path)
    add_proofs(genesis, proofs)
    store_proofs(genesis)
    expected = sorted((SAMPLES / "v2/state").glob("configurations/*/*"))
    for path, sample in zip(sorted(tmp_path.glob("configurations/*/*")), expected, strict=True):
        assert (json.loads(path.read_text()), path.stat().st_mode & 0o777) == (json.loads(sample.read_text()), 0o644)

    shutil.rmtree(tmp_path / "configurations")
    (tmp_path / "configurations").touch()
    store_proofs(genesis)
    assert "cannot store the configuration" in caplog.text


@pytest.mark.parametrize(("earlier_bytes", "expected_bytes"), [(2_000_000, 3_000_000), (9_000_000, 9_000_000)])
def test_the_limit_of_statements_follows_the_highest_block_size(earlier_bytes, expected_bytes):
    """The sample's configurations have a max_block_bytes of 2,000,000 and then of 3,000,000."""
    genesis = Genesis.load(SAMPLES / "upgraded-v3/genesis.json")
    genesis.highest_max_block_bytes = earlier_bytes
    load_configurations(genesis, SAMPLES / "upgraded-v3/state")
    assert StatementStream(genesis, iter([]), 1)._compute_unproved_limit() == 128 * expected_bytes + (16 << 20)
