"""The `record` command: submits transfers and observes every validator while faults are injected."""

import asyncio
import random
import sys
from collections.abc import Awaitable, Callable
from functools import partial

from .api import RecordingClient
from .migration import migrate_member
from .sampling import sample_history
from .workload import Workload

STATUS_PERIOD_S = 1.0
RETRY_DELAY_S = 0.5
SAMPLE_PERIOD_S = 0.5
PROGRESS_PERIOD_S = 5.0
BLOCKS_PER_STREAM = 16


async def repeat_operation(operation: Callable[[], Awaitable[None]], delay_s: float) -> None:
    await asyncio.sleep(random.uniform(0, delay_s))
    while True:
        await operation()
        await asyncio.sleep(delay_s)


async def download_blocks(client: RecordingClient, to_slot: int | None = None) -> None:
    """Extends the recorded chain as far as ready validators have it, each range from a random one."""
    index = client.index
    while validators := index.list_ready_validators(from_slot := index.next_block_slot):
        validator = random.choice(validators)
        last_slot = min(
            from_slot + BLOCKS_PER_STREAM - 1, index.statuses[validator]["body"]["finalized_slot"]
        )
        if to_slot is not None and from_slot > to_slot:
            return
        await client.stream_blocks(validator, from_slot, last_slot)
        if index.next_block_slot == from_slot:
            return


async def print_progress(client: RecordingClient) -> None:
    index = client.index
    print(
        f"slot {index.highest_slot}: {len(index.list_ready_validators(0))} of {len(client.urls)} validators "
        f"ready, {index.next_block_slot - 1} blocks recorded, {len(index.valid_transfers)} transfers sent",
        file=sys.stderr,
    )


async def record_forever(client: RecordingClient, workload: Workload, rate: float) -> None:
    """Starts `rate` workload operations a second, open loop, until it is cancelled."""
    async with asyncio.TaskGroup() as tasks:

        async def start_operation() -> None:
            tasks.create_task(workload.run_random_operation())

        async def start_sample() -> None:
            if validators := client.index.list_ready_validators(1):
                tasks.create_task(sample_history(client, random.choice(validators)))

        if client.genesis.protocol_version < 4:
            tasks.create_task(migrate_member(client, workload))
        for validator in range(len(client.urls)):
            tasks.create_task(repeat_operation(partial(client.fetch_status, validator), STATUS_PERIOD_S))
            tasks.create_task(repeat_operation(partial(client.stream_summaries, validator), RETRY_DELAY_S))
        tasks.create_task(repeat_operation(partial(download_blocks, client), RETRY_DELAY_S))
        tasks.create_task(repeat_operation(start_operation, 1 / rate))
        tasks.create_task(repeat_operation(start_sample, SAMPLE_PERIOD_S))
        tasks.create_task(repeat_operation(partial(print_progress, client), PROGRESS_PERIOD_S))
