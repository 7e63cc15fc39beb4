"""The status of a payment: the table that the Rust client also runs, and validators that fail or lie."""

import json
import socket
from dataclasses import fields, replace
from pathlib import Path

import pytest

from delmora import Client, SignedTransfer, Status
from delmora.deadline import get_time_ms
from delmora.payment import BodyEvidence, BodyState, Evidence, IdUse, decide_status

CASES = json.loads((Path(__file__).parents[3] / "crates/client/tests/verdict_cases.json").read_text())
EVIDENCE_FIELDS = {field.name for field in fields(Evidence)}
# The other cases have inputs that only the commands have, such as a record of renewals.
LIBRARY_CASES = [
    case for case in CASES if set(case["evidence"]) <= EVIDENCE_FIELDS and case["evidence"]["own"]["state"] != "skipped"
]


@pytest.mark.parametrize("case", LIBRARY_CASES, ids=lambda case: case["name"])
def test_each_case_of_the_shared_table_gets_its_status(case):
    values = case["evidence"] | {"uses": [IdUse(**use) for use in case["evidence"].get("uses", [])]}
    for name in {"own", "previous"} & set(values):
        values[name] = BodyEvidence(values[name]["deadline_ms"], BodyState(values[name]["state"]))
    assert decide_status(Evidence(**values)) == (case["expected"]["status"], case["expected"].get("use_index"))


def test_the_receipt_of_another_deadline_does_not_finalize_a_transfer(devnet):
    paid = devnet.sign_transfer(expires_at_ms=get_time_ms() + 600_000)
    unpaid = replace(paid.decode_body(), expires_at_ms=paid.expires_at_ms + 1)
    with Client(devnet.genesis, devnet.urls) as client:
        [first] = client.submit_transfers([paid])
        results = [
            *client.submit_transfers([unpaid.sign(devnet.genesis, devnet.secret_keys[0])]),
            *client.look_up_transfers(0, [unpaid.id], expires_at_ms=unpaid.expires_at_ms),
            *client.check_transfers([unpaid]),
        ]
    assert [result.status for result in results] == [Status.DUPLICATE, Status.INDETERMINATE, Status.DUPLICATE]
    assert all(result.other_use[0] == first.transfer and result.receipt is None for result in results)


def test_a_validator_that_is_down_or_lacks_history_stops_no_renewal(devnet, start_proxy):
    def state_indeterminate(body):
        count = int.from_bytes(body[:4])
        return (
            body
            if body.startswith(b"{")
            else body[:4] + (bytes([Status.INDETERMINATE.value]) + bytes(11)) * count + bytes(8)
        )

    expired = devnet.sign_transfer(expires_at_ms=devnet.genesis.genesis_time_ms - 1).decode_body()
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        for faulty_url in (f"http://127.0.0.1:{closed.getsockname()[1]}", start_proxy(state_indeterminate)):
            with Client(devnet.genesis, [faulty_url, devnet.urls[1]], timeout_s=5) as client:
                [renewed] = client.renew_transfers([expired], get_time_ms() + 600_000, devnet.secret_keys)
            assert isinstance(renewed, SignedTransfer), renewed


def test_a_proof_of_expiry_is_fetched_from_beyond_f_plus_1_validators(devnet, start_proxy):
    unknown = (1).to_bytes(4) + bytes([Status.UNKNOWN.value]) + bytes(19)
    with Client(devnet.genesis, [*(start_proxy(lambda _: unknown) for _ in range(3)), devnet.urls[1]]) as client:
        assert client.look_up_transfers(0, [devnet.sign_transfer().id], expires_at_ms=1)[0].status == Status.EXPIRED


def test_three_lagging_validators_do_not_hide_the_tip(devnet, start_proxy):
    def state_first_slot(body):
        return b'{"finalized_slot": 0}' if body.startswith(b'{"state"') else body

    with Client(devnet.genesis, [*(start_proxy(state_first_slot) for _ in range(3)), devnet.urls[1]]) as client:
        with Client(devnet.genesis, devnet.urls[1:2]) as honest_client:
            list(honest_client.follow_blocks(3, 4))
        assert client.get_finalized_slot() >= 4


def test_every_endpoint_is_asked_for_configurations_before_an_old_receipt(devnet, start_proxy, monkeypatch):
    transfer, paths = devnet.sign_transfer(), []
    monkeypatch.setattr("delmora.failover.get_time_ms", lambda: get_time_ms() + 120_000)
    with Client(devnet.genesis, [devnet.urls[1], start_proxy(bytes, intercept_path=paths.append)]) as client:
        assert client.submit_transfers([transfer])[0].status == Status.FINALIZED
    assert any(path.startswith("/v1/configuration/proofs") for path in paths)
