"""A validator that catches up proves its blocks only with anchors, one window after each."""

import time
from collections.abc import Callable, Iterator
from types import SimpleNamespace

from delmora import Client

ANCHOR_INTERVAL = 8


def test_a_follower_advances_on_a_validator_that_has_only_delayed_anchors(
    devnet: SimpleNamespace, start_proxy: Callable[..., str]
) -> None:
    window, interval_s = devnet.genesis.window, devnet.genesis.slot_interval_ms / 1000
    with Client(devnet.genesis, devnet.urls[:1]) as client:
        expected = list(client.follow_blocks(1, ANCHOR_INTERVAL + window))[:ANCHOR_INTERVAL]
    started_at = time.monotonic()

    def delay_anchor(body: bytes) -> Iterator[bytes]:
        # Slot `k` is final after `k` intervals, and its anchor one window later.
        slot = 0
        while body:
            end = 4 + int.from_bytes(body[:4])
            frame, body = body[:end], body[end:]
            slot += not frame[4]
            time.sleep(max(0, started_at + (slot + window * frame[4]) * interval_s - time.monotonic()))
            yield frame

    with Client(devnet.genesis, [start_proxy(delay_anchor)], timeout_s=300) as client:
        assert list(client.follow_blocks(1, ANCHOR_INTERVAL)) == expected
