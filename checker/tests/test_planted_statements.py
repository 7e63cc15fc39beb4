"""Planted violations in a member's statement."""

import pytest
from fake_network import FakeNetwork, assert_only_violation

from delmora_checker.encodings import Json


@pytest.fixture
def frames(network: FakeNetwork) -> list[Json]:
    """The recorded statement of slots 1 to 3."""
    start = {
        "range": {"member": 0, "from": 1, "to": 3},
        "head": {"count": 0, "last_slot": 0, "hash": "00" * 32},
        "slot_proof": network.create_slot_proof(1),
    }
    frames: list[Json] = [{"start": start}]
    for slot in (1, 2, 3):
        entries = {"slot": slot, "timestamp_ms": slot * 1000, "first_number": slot}
        frames.append({"entries": entries | {"transfers": [network.create_transfer(slot)]}})
    proof = network.create_slot_proof(3)
    frames += [{"proof": {"path": [], "slot_proof": proof}}, {"end": proof}]
    network.add_event("statement", 3100, member=0, from_slot=1, to_slot=3, frames=frames)
    return frames


@pytest.mark.usefixtures("frames")
def test_correct_statement_passes(network: FakeNetwork) -> None:
    assert network.find_violations() == {}


@pytest.mark.parametrize(
    ("index", "text"),
    [(2, "a gap in its numbers"), (3, "lists other transfers"), (4, "is proved only through slot 0")],
)
def test_omitted_frame(network: FakeNetwork, frames: list[Json], index: int, text: str) -> None:
    del frames[index]
    assert_only_violation(network.find_violations(), "statement", text)


def test_altered_amount(network: FakeNetwork, frames: list[Json]) -> None:
    frames[1]["entries"]["transfers"][0]["amount_minor"] = "2"
    assert_only_violation(network.find_violations(), "statement", "slot 3 does not commit to")


def test_altered_first_head(network: FakeNetwork, frames: list[Json]) -> None:
    frames[0]["start"]["head"]["last_slot"] = 1
    assert_only_violation(network.find_violations(), "statement", "starts from another head")


def test_listed_marker(network: FakeNetwork, frames: list[Json]) -> None:
    frames[1]["entries"]["transfers"][0]["currency"] = "#CA"
    assert_only_violation(network.find_violations(), "statement", "lists a marker in slot 1")
