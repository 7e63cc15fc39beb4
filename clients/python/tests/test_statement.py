"""Statements, from honest and Byzantine validators."""

from itertools import repeat

import pytest

from delmora import Client, UnavailableError
from delmora.codec import Reader
from delmora.statement import ENTRIES_FRAME, PROOF_FRAME, STEP_FRAME, append_step, read_entries

CREDITOR = 2


def list_entries(parts):
    slots = (slot for part in parts for slot in part.slots)
    return [
        (number, slot.slot, transfer.body)
        for slot in slots
        for number, transfer in enumerate(slot.transfers, slot.first_number)
    ]


@pytest.fixture(scope="module")
def expected(devnet):
    """The creditor's statement, with one transfer in each of four slots."""
    entries = []
    with Client(devnet.genesis, devnet.urls) as client:
        for number in range(1, 5):
            result, _ = client.submit_transfers(
                [devnet.sign_transfer(creditor_member=CREDITOR), devnet.sign_transfer()]
            )
            entries.append((number, result.receipt.header.slot, result.transfer.body))
    return entries


def test_statement_lists_a_range_and_then_follows_the_chain(devnet, expected):
    with Client(devnet.genesis, devnet.urls) as client:
        assert list_entries(client.follow_statement(CREDITOR, 1, expected[3][1])) == expected
        assert list_entries(client.follow_statement(CREDITOR, expected[1][1], expected[2][1])) == expected[1:3]
        parts = client.follow_statement(3, expected[3][1])
        assert next(parts).slots == []
        client.submit_transfers([devnet.sign_transfer(creditor_member=3, amount_minor=7)])
        [transfer] = next(part for part in parts if part.slots).slots[0].transfers
        assert (transfer.amount_minor, transfer.decode_body().remittance) == (7, "café")
        with pytest.raises(LookupError, match="not a member"):
            next(client.follow_statement(1 << 31))


def test_true_transfers_before_the_range_are_refused(devnet, start_proxy, expected):
    """A bank that resumes its statement would credit them twice."""
    bodies = []

    def replay_first_statement(body):
        if body.startswith(b"{"):
            return body
        bodies.append(body)
        return bodies[0]

    with Client(devnet.genesis, [start_proxy(replay_first_statement)], timeout_s=0) as client:
        assert list_entries(client.follow_statement(CREDITOR, expected[0][1], expected[2][1])) == expected[:3]
        with pytest.raises(UnavailableError, match="outside the range"):
            next(client.follow_statement(CREDITOR, expected[2][1], expected[2][1]))


def omit_entries(frames, index):
    return frames[:index] + frames[index + 1 :]


def omit_all_entries(frames, _):
    return [frame for frame in frames if frame[0] != ENTRIES_FRAME]


def alter_remittance(frames, index):
    return [*frames[:index], frames[index].replace(b"caf", b"tea"), *frames[index + 1 :]]


def withhold_entries(frames, index):
    _, step = read_entries(Reader(frames[index][1:]))
    return [*frames[:index], bytes([STEP_FRAME]) + step, *frames[index + 1 :]]


def start_after_entries(frames, index):
    head = append_step(frames[0][23:71], read_entries(Reader(frames[index][1:]))[1])
    return [frames[0][:23] + head + frames[0][71:], *frames[index + 1 :]]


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
        withhold_proofs,
        repeat_start,
    ],
)
def test_lie_is_detected_and_another_validator_completes_the_statement(devnet, start_proxy, expected, rewrite_frames):
    def rewrite_body(body):
        if body.startswith(b"{"):
            return body
        reader, frames = Reader(body), []
        while not reader.is_finished():
            frames.append(reader.read_prefixed())
        index = [frame[0] for frame in frames].index(ENTRIES_FRAME)
        return (len(frame).to_bytes(4) + frame for frame in rewrite_frames(frames, index))

    faulty_url, slots = start_proxy(rewrite_body), (expected[0][1], expected[2][1])
    with Client(devnet.genesis, [faulty_url], timeout_s=0) as client, pytest.raises(UnavailableError):
        next(client.follow_statement(CREDITOR, *slots))
    with Client(devnet.genesis, [faulty_url, devnet.urls[1]]) as client:
        assert list_entries(client.follow_statement(CREDITOR, *slots)) == expected[:3]


def test_an_empty_entries_frame_is_refused_before_any_proof(devnet, start_proxy, expected):
    number, slot, _ = expected[0]

    def append_empty_frame(body):
        if body.startswith(b"{"):
            return body
        empty = bytes([ENTRIES_FRAME]) + slot.to_bytes(8) + bytes(8) + number.to_bytes(8) + bytes(4)
        return (len(frame).to_bytes(4) + frame for frame in (Reader(body).read_prefixed(), empty))

    with Client(devnet.genesis, [start_proxy(append_empty_frame)], timeout_s=0) as client:
        with pytest.raises(UnavailableError, match="has no transfer"):
            next(client.follow_statement(CREDITOR, slot, slot))
