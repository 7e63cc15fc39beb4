"""The conversion of binary results, against the published test vector."""

import json

import pytest
from devnet import PROJECT_DIRECTORY

from delmora_checker.binary_results import decode_results

VECTOR = json.loads((PROJECT_DIRECTORY.parent / "crates/types/tests/vector.json").read_text())


@pytest.mark.parametrize("name", ["results_hex", "results_v1_hex"])
def test_binary_results_equal_their_json_form(name: str) -> None:
    data = bytes.fromhex(VECTOR[name])
    finalized, expired = decode_results(data)
    key = {field: VECTOR["transfer"][field] for field in ("debtor_member", "id")}
    assert finalized == key | {"status": "finalized", "slot": 1, "receipt": VECTOR["receipt"]}
    assert (expired["status"], expired["absence"]) == ("expired", VECTOR["absence"])
    for length in range(len(data)):
        with pytest.raises((ValueError, LookupError)):
            decode_results(data[:length])
