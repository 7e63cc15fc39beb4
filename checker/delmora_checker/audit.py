"""The `audit` command: completes the record once the faults are healed. It resubmits nothing."""

import asyncio
import random
from contextlib import suppress
from functools import partial

from .api import RecordingClient
from .encodings import Json, encode_transfer_body
from .execution import compute_deadline_ms
from .record import get_time_ms
from .recorder import RETRY_DELAY_S, STATUS_PERIOD_S, download_blocks, repeat_operation
from .sampling import sample_history
from .workload import SUBMIT_TIMEOUT_MS, Workload, generate_uuid7

NEW_SLOT_COUNT = 8
CONCURRENT_LOOKUPS = 8


async def wait_until_resolved(client: RecordingClient, validator: int, transfer: Json) -> None:
    while await client.look_up_transfer(validator, transfer) in (
        None,
        "pending",
        "overloaded",
        "indeterminate",
    ):
        await asyncio.sleep(RETRY_DELAY_S)


async def audit_validator(
    client: RecordingClient, workload: Workload, validator: int, target_slot: int, transfers: list[Json]
) -> None:
    """Reads all summaries again, finalizes a new transfer through the validator and looks up `transfers`."""
    client.index.next_summary_slots[validator] = 1
    while client.index.next_summary_slots[validator] <= target_slot:
        await client.stream_summaries(validator, target_slot)
        await asyncio.sleep(RETRY_DELAY_S)
    while True:
        # A payment to the debtor itself is within any cap.
        transfer_id = generate_uuid7(get_time_ms())
        transfers.append(workload.create_transfer(id=transfer_id, creditor_member=workload.member))
        results = await client.submit_transfers(validator, transfers[-1:], SUBMIT_TIMEOUT_MS)
        if results and results[0]["status"] == "finalized":
            break
        await asyncio.sleep(RETRY_DELAY_S)
    for start in range(0, len(transfers), CONCURRENT_LOOKUPS):
        chunk = transfers[start : start + CONCURRENT_LOOKUPS]
        await asyncio.gather(*(wait_until_resolved(client, validator, transfer) for transfer in chunk))
    if validator in client.index.statuses:
        await sample_history(client, validator)
    client.writer.write_event("validator_audited", validator=validator)


async def complete_chain(client: RecordingClient, validators: list[int]) -> None:
    """Downloads blocks through the highest slot that any recorded response names."""
    to_slot = client.index.highest_slot
    client.writer.write_event("audit_end", slot=to_slot)
    async with asyncio.TaskGroup() as tasks:
        pollers = [
            tasks.create_task(repeat_operation(partial(client.fetch_status, validator), STATUS_PERIOD_S))
            for validator in validators
        ]
        while client.index.next_block_slot <= to_slot:
            await download_blocks(client, to_slot)
            await asyncio.sleep(0.1)
        for poller in pollers:
            poller.cancel()


async def audit_network(
    client: RecordingClient, workload: Workload, down_validators: frozenset[int], timeout_s: float
) -> None:
    """Gives each live validator `timeout_s` to answer. `verify` reports what is missing afterwards."""
    validators = [index for index in range(len(client.urls)) if index not in down_validators]
    if not validators:
        raise ValueError("--down names every validator")
    await asyncio.gather(*map(client.fetch_status, validators))
    target_slot = client.index.highest_slot + NEW_SLOT_COUNT
    client.writer.write_event("audit_start", target_slot=target_slot, validators=validators)

    # Each body with a deadline is looked up wherever it was answered `pending`, or on a random validator.
    lookups: dict[int, list[Json]] = {validator: [] for validator in validators}
    for signature, transfer in {t["signature"]: t for t in client.index.valid_transfers}.items():
        if not compute_deadline_ms(encode_transfer_body(transfer), workload.window_ms):
            continue
        origins = client.index.pending_origins.get(signature, set()) - down_validators
        for validator in origins or [random.choice(validators)]:
            lookups[validator].append(transfer)

    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s), asyncio.TaskGroup() as tasks:
            for validator in validators:
                tasks.create_task(
                    audit_validator(client, workload, validator, target_slot, lookups[validator])
                )
    await client.fetch_statement(random.choice(validators), workload.member, 1, target_slot)
    await asyncio.gather(*map(client.fetch_status, validators))
    with suppress(TimeoutError):
        await asyncio.wait_for(complete_chain(client, validators), timeout_s)
