"""Requests about the recorded chain, which includes the transfers of other members."""

import asyncio
import random
from itertools import chain, islice

from .api import RecordingClient
from .batches import SignedBody, split_batch
from .encodings import KEY_BYTES, FinalizedBlock
from .record import get_time_ms, read_block_bytes

RECENT_BLOCK_COUNT = 16
KEYS_PER_LOOKUP = 100
MAX_SEARCH_AGE_MS = 60_000
MAX_STATEMENT_SLOTS = 16


def sample_chain_transfers(client: RecordingClient, count: int) -> list[SignedBody]:
    """Returns up to `count` transfers of one old or recent recorded block."""
    if not (events := client.index.block_events):
        return []
    event = random.choice(random.choice([events, events[-RECENT_BLOCK_COUNT:]]))
    try:
        batches = FinalizedBlock.decode(read_block_bytes(client.writer.directory, event)).batches
        random.shuffle(batches)
        transfers = list(islice(chain.from_iterable(map(split_batch, batches)), 4 * count))
    except (ValueError, IndexError):
        # `verify` reports the undecodable block.
        return []
    return random.sample(transfers, min(count, len(transfers)))


async def look_up_chain_keys(client: RecordingClient, validator: int) -> None:
    """Looks up recorded keys, and adjacent keys that are absent."""
    if keys := [body[:KEY_BYTES] for body, *_ in sample_chain_transfers(client, KEYS_PER_LOOKUP)]:
        adjacent_keys = [key[:-1] + bytes([key[-1] ^ 1]) for key in keys[::10]]
        await client.look_up_slots(validator, keys + adjacent_keys)


async def sample_statement(client: RecordingClient, validator: int, to_slot: int) -> None:
    """Requests the statement of a recorded transfer's debtor, or of any member, which may be idle."""
    debtors = [int.from_bytes(body[:4]) for body, *_ in sample_chain_transfers(client, 1)]
    member = random.choice([*debtors, random.choice(client.genesis.members)])
    from_slot = max(to_slot - random.randrange(MAX_STATEMENT_SLOTS), 1)
    await client.fetch_statement(validator, member, from_slot, to_slot)


async def sample_history(client: RecordingClient, validator: int) -> None:
    """Requests each kind of data about an old slot, or about one near the tip."""
    tip = max(client.index.statuses[validator]["body"]["finalized_slot"], 1)
    slot = random.choice([random.randint(1, tip), tip + random.randint(0, 4)])
    await asyncio.gather(
        client.fetch_block(validator, slot),
        client.fetch_chain_proof(validator, slot),
        client.fetch_slot_proof(validator, slot),
        sample_statement(client, validator, slot),
        client.fetch_configuration(validator),
        look_up_chain_keys(client, validator),
        client.find_slot_by_time(validator, get_time_ms() - random.randrange(MAX_SEARCH_AGE_MS)),
    )
