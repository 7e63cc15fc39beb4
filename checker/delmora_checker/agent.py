"""Acts as the settlement agent, if the network's directory has its key, and samples members' accounts."""

import json
import random
from pathlib import Path

from nacl.signing import SigningKey

from .api import RecordingClient
from .encodings import Domain, Json
from .record import get_time_ms
from .settlement import encode_agent_record

RECORD_VALIDITY_MS = 5000
# The workload's amounts are up to 10^15.
CAPS_MINOR = (0, 10**15, 10**16, 10**16, 10**17)


class Agent:
    def __init__(self, client: RecordingClient, network_directory: Path, member: int) -> None:
        key_file = network_directory / "agent-key.json"
        seed = json.loads(key_file.read_bytes())["secret_key"] if key_file.exists() else None
        self.key = SigningKey(bytes.fromhex(seed)) if seed else None
        self.client = client
        self.member = member

    def _choose_action(self, cycles: list[Json]) -> Json:
        """Some are invalid, as the settlement of the open cycle."""
        cap = {"currency": random.choice(["EUR", "EUR", "USD"]), "cap_minor": str(random.choice(CAPS_MINOR))}
        oldest = next(cycle["number"] for cycle in cycles if not cycle["is_settled"])
        actions: list[Json] = [
            {"type": "set_caps", "caps": [cap | random.choice([{}, {"member": self.member}])]},
            {"type": "close_cycle", "cycle": cycles[-1]["number"]},
            {"type": "settle", "cycle": oldest},
        ]
        return random.choices(actions, [3, 1, 2])[0]

    async def run_random_operation(self) -> None:
        """Sends two different records with one number to two validators, and reads one account."""
        client, validators = self.client, self.client.index.list_ready_validators(1)
        if not self.key or not validators:
            return
        if not (status := await client.fetch_settlement_status(random.choice(validators))):
            return
        for validator in random.choices(validators, k=2):
            record = {
                "number": status["next_record_number"],
                "expires_at_ms": get_time_ms() + RECORD_VALIDITY_MS,
                "action": self._choose_action(status["cycles"]),
            }
            message = client.genesis.encode_signed_message(Domain.AGENT_RECORD, encode_agent_record(record))
            await client.submit_agent_record(validator, record, self.key.sign(message).signature)
        member = random.choice([self.member, random.choice(client.genesis.members)])
        cycle = random.randint(1, status["cycles"][-1]["number"])
        await client.fetch_account(random.choice(validators), member, cycle, status["finalized_slot"])
