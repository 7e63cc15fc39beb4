"""Statements, from honest and Byzantine validators."""

from hashlib import sha256
from itertools import repeat

import pytest
from proxy import join_frames, split_frames

from delmora import Client, EncodedBody, UnavailableError

CREDITOR = 2
ENTRIES_FRAME, STEP_FRAME, PROOF_FRAME = 1, 2, 3


def list_entries(parts):
    slots = (slot for part in parts for slot in part.slots)
    return [
        (number, slot.slot, transfer.body)
        for slot in slots
        for number, transfer in enumerate(slot.transfers, slot.first_number)
    ]


@pytest.fixture(scope="session")
def expected_entries(devnet):
    """The creditor's statement, with one transfer in each of four slots."""
    entries = []
    with Client(devnet.genesis, devnet.urls) as client:
        for number in range(1, 5):
            result, _ = client.submit_transfers(
                [devnet.sign_transfer(creditor_member=CREDITOR), devnet.sign_transfer()]
            )
            entries.append((number, result.receipt.header.slot, result.transfer.body))
    return entries


def test_statement_lists_a_range_and_then_follows_the_chain(devnet, expected_entries):
    with Client(devnet.genesis, devnet.urls) as client:
        assert list_entries(client.follow_statement(CREDITOR, 1, expected_entries[3][1])) == expected_entries
        assert (
            list_entries(client.follow_statement(CREDITOR, expected_entries[1][1], expected_entries[2][1]))
            == expected_entries[1:3]
        )
        parts = client.follow_statement(3, expected_entries[3][1])
        assert next(parts).slots == []
        client.submit_transfers([devnet.sign_transfer(creditor_member=3, amount_minor=7)])
        [transfer] = next(part for part in parts if part.slots).slots[0].transfers
        assert (transfer.amount_minor, transfer.decode_body().remittance) == (7, "café")
        with pytest.raises(LookupError, match="not a member"):
            next(client.follow_statement(1 << 31))


def test_true_transfers_before_the_range_are_refused(devnet, start_proxy, expected_entries):
    """A bank that resumes its statement would credit them twice."""
    bodies = []

    def replay_first_statement(body):
        if body.startswith(b"{"):
            return body
        bodies.append(body)
        return bodies[0]

    with Client(devnet.genesis, [start_proxy(replay_first_statement)], timeout_s=0) as client:
        assert (
            list_entries(client.follow_statement(CREDITOR, expected_entries[0][1], expected_entries[2][1]))
            == expected_entries[:3]
        )
        with pytest.raises(UnavailableError, match="invalid range"):
            next(client.follow_statement(CREDITOR, expected_entries[2][1], expected_entries[2][1]))


def omit_entries(frames, index):
    return frames[:index] + frames[index + 1 :]


def omit_all_entries(frames, _):
    return [frame for frame in frames if frame[0] != ENTRIES_FRAME]


def alter_remittance(frames, index):
    return [*frames[:index], frames[index].replace(b"caf", b"tea"), *frames[index + 1 :]]


def compute_step(frame):
    """Return the step of an entries frame with one transfer."""
    return frame[1:17] + (1).to_bytes(4) + sha256(sha256(EncodedBody(frame[29:]).body).digest()).digest()


def withhold_entries(frames, index):
    return [*frames[:index], bytes([STEP_FRAME]) + compute_step(frames[index]), *frames[index + 1 :]]


def start_after_entries(frames, index):
    head, step = frames[0][23:71], compute_step(frames[index])
    head_hash = sha256(b"\x14delmora/v2/statement" + head + step).digest()
    head = (int.from_bytes(head[:8]) + 1).to_bytes(8) + step[:8] + head_hash
    return [frames[0][:23] + head + frames[0][71:], *frames[index + 1 :]]


def insert_empty_entries(frames, index):
    """The frame has the slot, the timestamp and the first number of the true one."""
    return [*frames[:index], frames[index][:25] + bytes(4), *frames[index:]]


def withhold_proofs(frames, _):
    return [frame for frame in frames if frame[0] != PROOF_FRAME]


def repeat_start(frames, _):
    return repeat(frames[0])


@pytest.mark.parametrize(
    "rewrite_frames",
    [
        omit_entries,
        omit_all_entries,
        alter_remittance,
        withhold_entries,
        start_after_entries,
        insert_empty_entries,
        withhold_proofs,
        repeat_start,
    ],
)
def test_lie_is_detected_and_another_validator_completes_the_statement(
    devnet, start_proxy, expected_entries, rewrite_frames
):
    def rewrite_body(body):
        if body.startswith(b"{"):
            return body
        frames = split_frames(body)
        index = [frame[0] for frame in frames].index(ENTRIES_FRAME)
        return join_frames(rewrite_frames(frames, index))

    faulty_url, slots = start_proxy(rewrite_body), (expected_entries[0][1], expected_entries[2][1])
    with Client(devnet.genesis, [faulty_url], timeout_s=0) as client, pytest.raises(UnavailableError):
        next(client.follow_statement(CREDITOR, *slots))
    with Client(devnet.genesis, [faulty_url, devnet.urls[1]]) as client:
        assert list_entries(client.follow_statement(CREDITOR, *slots)) == expected_entries[:3]
