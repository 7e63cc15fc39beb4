"""The asyncio client, and cancellation."""

import asyncio
import os
import time
from contextlib import suppress

import pytest
from proxy import is_submission

from delmora import AsyncClient, Status, UnavailableError, read_receipts


def test_many_tasks_share_a_client_and_one_notifier(devnet, tmp_path):
    transfers, path = [devnet.sign_transfer() for _ in range(2000)], tmp_path / "receipts.jsonl"

    async def run_calls():
        async with devnet.network.create_async_client() as client:
            descriptor_count = len(os.listdir("/proc/self/fd"))
            submissions = asyncio.gather(*(client.submit_transfers([transfer]) for transfer in transfers))
            await asyncio.sleep(0)
            assert len(os.listdir("/proc/self/fd")) < descriptor_count + 20
            proofs = [result.get_proof() for [result] in await submissions]
            with path.open("w") as file:
                await client.write_receipts(file, proofs)
            slot = proofs[0][1].header.slot
            [block] = [block async for block in client.follow_blocks(slot, slot)]
            parts = [part async for part in client.follow_statement(1, slot, slot)]
            assert transfers[0] in block.transfers
            assert transfers[0].body in [item.body for item in parts[-1].slots[0].transfers]
            assert (await client.fetch_configuration()).number == 0 < await client.get_finalized_slot()
            assert (await client.cancel_transfers(0, [transfers[0].id]))[0].status == Status.FINALIZED

    asyncio.run(run_calls())
    assert [transfer for transfer, _ in read_receipts(devnet.genesis, path)] == transfers


def test_a_waiting_call_leaves_the_loop_to_other_tasks(devnet, silent_url):
    async def count_iterations():
        transfer = devnet.sign_transfer()
        submission = asyncio.create_task(
            AsyncClient(devnet.genesis, [silent_url], timeout_s=1).submit_transfers([transfer])
        )
        iteration_count = 0
        while not submission.done():
            await asyncio.sleep(0.01)
            iteration_count += 1
        with pytest.raises(UnavailableError) as error:
            await submission
        assert error.value.transfers == [transfer]
        return iteration_count

    assert asyncio.run(count_iterations()) > 10


def test_a_cancelled_submission_is_repeated_safely_in_another_loop(devnet, start_proxy):
    url = start_proxy(intercept_path=lambda path: time.sleep(0.5) if is_submission(path) else None)
    client, transfer = AsyncClient(devnet.genesis, [url]), devnet.sign_transfer()

    async def cancel_submission():
        submission = asyncio.create_task(client.submit_transfers([transfer]))
        await asyncio.sleep(0.1)
        submission.cancel()
        with pytest.raises(asyncio.CancelledError):
            await submission

    asyncio.run(cancel_submission())
    assert asyncio.run(client.submit_transfers([transfer]))[0].transfer == transfer


def test_cancelled_waits_of_a_follower_lose_no_block(devnet):
    async def follow_with_short_timeouts():
        async with devnet.network.create_async_client() as client:
            first_slot = max(await client.get_finalized_slot() - 10, 1)
            follower, slots, cancellation_count = client.follow_blocks(first_slot, first_slot + 15), [], 0
            with suppress(StopAsyncIteration):
                while True:
                    try:
                        async with asyncio.timeout(0.001 * (cancellation_count % 3)):
                            slots.append((await anext(follower)).header.slot)
                    except TimeoutError:
                        cancellation_count += 1
        assert slots == list(range(first_slot, first_slot + 16)) and cancellation_count > 10

    asyncio.run(follow_with_short_timeouts())


def test_two_tasks_cannot_wait_for_one_follower(devnet):
    async def wait_twice():
        follower = devnet.network.create_async_client().follow_blocks()
        return await asyncio.gather(anext(follower), anext(follower), return_exceptions=True)

    block, error = asyncio.run(wait_twice())
    assert block.header.slot == 1 and isinstance(error, RuntimeError)
