"""Own transfers: fresh, bundled, resent, renewed, edited, cancelled, expiring and forged ones."""

import asyncio
import json
import random
import uuid
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path

from nacl.signing import SigningKey

from .agent import Agent
from .api import RecordingClient
from .configuration import get_protocol_version
from .encodings import Domain, Json, decode_transfer
from .identity import CANCEL, Marker, derive_reserved_id, format_marker
from .record import get_time_ms
from .sampling import sample_chain_transfers

SUBMIT_TIMEOUT_MS = 4000
RESEND_TIMEOUT_MS = 1000
BANK_COUNT = 4
MAX_BUNDLE_SIZE = 12
VALIDATORS_PER_BANK = 3
DEFINITE_STATUSES = ("finalized", "conflict", "cancelled", "expired", "over_quota", "limit_exceeded")


def generate_uuid7(time_ms: int) -> str:
    version_and_variant = 7 << 76 | 2 << 62
    return str(uuid.UUID(int=time_ms << 80 | version_and_variant | random.getrandbits(62)))


@dataclass
class Bank:
    """A client that resends its open transfers, keyed by signature, to its validators in rotation."""

    validators: deque[int]
    open_transfers: dict[str, Json] = field(default_factory=dict)


class Workload:
    def __init__(self, client: RecordingClient, network_directory: Path, member: int | None) -> None:
        """`member` defaults to the highest id in members.json, which `delmora load` does not use."""
        members_file = network_directory / "members.json"
        seeds = {
            entry["id"]: entry["secret_key"] for entry in json.loads(members_file.read_bytes())["members"]
        }
        self.member: int = max(seeds) if member is None else member
        if self.member not in seeds:
            raise ValueError(f"{members_file} has no member {self.member}")
        self.key = SigningKey(bytes.fromhex(seeds[self.member]))
        self.genesis = client.genesis
        self.window_ms = client.genesis.deduplication_window_ms
        self.client = client
        self.banks = [Bank(deque(self._choose_validators(VALIDATORS_PER_BANK))) for _ in range(BANK_COUNT)]
        self.agent = Agent(client, network_directory, self.member)
        client.writer.write_event("workload", member=self.member)

    def create_transfer(self, **fields: object) -> Json:
        """Signs a body with a dated or permanent id and a late deadline, unless `fields` set them."""
        transfer: Json = {
            "debtor_member": self.member,
            "id": random.choice([str(uuid.uuid4()), generate_uuid7(get_time_ms())]),
            "creditor_member": random.choice(self.genesis.members),
            "amount_minor": str(random.randrange(1, 10**15)),
            "currency": "EUR",
            "expires_at_ms": self._choose_time_ms(0.75, 0.95),
            "debtor_account": "checker",
            "creditor_account": "Zürich-1",
            "remittance": "€" * random.choice([0, 5, 100]),
            **fields,
        }
        return self.genesis.sign_transfer(transfer, self.key)

    def create_marker(self, marker: Marker, marker_id: str) -> Json:
        return self.create_transfer(id=marker_id, **format_marker(self.member, marker))

    def has_markers(self) -> bool:
        return get_protocol_version(self.client.index.configuration or self.genesis.document) >= 4

    def _choose_time_ms(self, min_windows: float, max_windows: float) -> int:
        """Returns a time between `min_windows` and `max_windows` deduplication windows from now."""
        return get_time_ms() + int(random.uniform(min_windows, max_windows) * self.window_ms)

    def _choose_validators(self, count: int) -> list[int]:
        return random.sample(range(len(self.client.urls)), min(count, len(self.client.urls)))

    async def run_random_operation(self) -> None:
        weights = {
            self._submit_fresh: 40,
            self._resend_and_poll: 40,
            self._submit_uuid7: 20,
            self._submit_bundle_subsets: 10,
            self._submit_resigned: 20,
            self._submit_without_valid_deadline: 6,
            self._submit_to_three_validators: 25,
            self._submit_conflicting_pair: 20,
            self._submit_expiring: 20,
            self._submit_old_repeat: 20,
            self._submit_old_conflict: 10,
            self._submit_chain_repeat: 20,
            self._submit_forged: 4,
            self._submit_old_cancel: 10 * self.has_markers(),
            self._submit_racing_attempts: 30 * self.has_markers(),
            self._renew_expired_id: 10 * self.has_markers(),
            self._submit_to_all_validators: 1,
            self._submit_other_currency: 10 * bool(self.agent.key),
            self.agent.run_random_operation: 30 * bool(self.agent.key),
            self._look_up_earlier_transfer: 30,
        }
        await random.choices(list(weights), list(weights.values()))[0]()

    async def _submit(self, requests: list[list[Json]], *, forged: bool = False) -> None:
        """Sends the requests at once, each to another validator. A zero timeout elicits `pending`."""
        validators = self._choose_validators(len(requests))
        timeouts_ms = random.choices([0, SUBMIT_TIMEOUT_MS], [1, 3], k=len(validators))
        await asyncio.gather(
            *(
                self.client.submit_transfers(validator, transfers, timeout_ms, forged=forged)
                for validator, transfers, timeout_ms in zip(validators, requests, timeouts_ms, strict=False)
            )
        )

    def _choose_earlier_transfer(self) -> Json:
        """Returns an own transfer of any age, so that ids are reused on both sides of their retention."""
        transfers = self.client.index.valid_transfers
        candidates = random.choice([transfers, transfers[-1000:], transfers[-30:]])
        own_transfers = [
            transfer
            for transfer in candidates
            if transfer["debtor_member"] == self.member and transfer["currency"] in ("EUR", CANCEL)
        ]
        return random.choice(own_transfers or [self.create_transfer()])

    async def _resend_and_poll(self) -> None:
        bank, new_transfer = random.choice(self.banks), self.create_transfer()
        bank.open_transfers[new_transfer["signature"]] = new_transfer
        bank.validators.rotate()
        transfers = list(bank.open_transfers.values())
        results = await self.client.submit_transfers(bank.validators[0], transfers, RESEND_TIMEOUT_MS)
        for transfer, result in zip(transfers, results, strict=False):
            if result["status"] in DEFINITE_STATUSES:
                bank.open_transfers.pop(transfer["signature"], None)
        await self.client.look_up_transfer(random.choice(bank.validators), random.choice(transfers))

    async def _submit_uuid7(self) -> None:
        """The id's time, which is current, backdated or ahead, determines its range."""
        transfer_id = generate_uuid7(random.choice([get_time_ms(), self._choose_time_ms(-1, 0.5)]))
        expiry = random.choice([{}, {"expires_at_ms": 0}])
        await self._submit([[self.create_transfer(id=transfer_id, **expiry)]])

    async def _submit_resigned(self) -> None:
        fields = self._choose_earlier_transfer() | {"expires_at_ms": self._choose_time_ms(0, 0.95)}
        fields.pop("bundle", None)
        await self._submit([[self.create_transfer(**fields)]])

    async def _submit_without_valid_deadline(self) -> None:
        """A later replay can find a deadline that was too far ahead inside the window."""
        expires_at_ms = random.choice([0, self._choose_time_ms(1, 1.5)])
        await self._submit([[self.create_transfer(expires_at_ms=expires_at_ms)]])

    async def _submit_fresh(self) -> None:
        await self._submit([[self.create_transfer() for _ in range(random.randint(1, 2))]])

    async def _submit_other_currency(self) -> None:
        await self._submit([[self.create_transfer(currency=random.choice(["USD", "CHF"]))]])

    async def _submit_to_three_validators(self) -> None:
        await self._submit([[self.create_transfer()]] * 3)

    async def _submit_to_all_validators(self) -> None:
        await self._submit([[self.create_transfer()]] * len(self.client.urls))

    async def _submit_conflicting_pair(self) -> None:
        first = self.create_transfer()
        await self._submit([[first], [self.create_transfer(id=first["id"])]])

    async def _submit_expiring(self) -> None:
        await self._submit(
            [[self.create_transfer(expires_at_ms=get_time_ms() + random.randint(-200, 600))]] * 2
        )

    async def _submit_old_repeat(self) -> None:
        await self._submit([[self._choose_earlier_transfer()]])

    async def _submit_old_conflict(self) -> None:
        await self._submit([[self.create_transfer(id=self._choose_earlier_transfer()["id"])]])

    async def _submit_chain_repeat(self) -> None:
        sample = sample_chain_transfers(self.client, 2)
        if transfers := [
            decode_transfer(body, signature) for body, signature, bundle in sample if not bundle
        ]:
            await self._submit([transfers])

    def _create_bundle(self) -> list[Json]:
        """The last body is an earlier one, so that a body also occurs under two signatures."""
        transfers = [self.create_transfer() for _ in range(random.randint(1, MAX_BUNDLE_SIZE - 1))]
        return self.genesis.sign_bundle([*transfers, self._choose_earlier_transfer()], self.key)

    async def _submit_bundle_subsets(self) -> None:
        bundle = self._create_bundle()
        await self._submit([random.sample(bundle, random.randint(1, len(bundle))) for _ in range(2)])

    async def _submit_forged(self) -> None:
        # Without its tag, only the bundle's signature reveals the altered body.
        bundled = {name: value for name, value in self._create_bundle()[0].items() if name != "signature"}
        transfer = random.choice([self.create_transfer(), bundled])
        await self._submit([[transfer | {"amount_minor": str(10**15)}]], forged=True)

    async def _submit_old_cancel(self) -> None:
        await self._submit([[self.create_marker(Marker(CANCEL, b""), self._choose_earlier_transfer()["id"])]])

    async def _submit_racing_attempts(self) -> None:
        """Sends a payment, its renewal, an edit and a cancel to four validators at once."""
        payment = self.create_transfer(expires_at_ms=get_time_ms() + random.randint(0, 2000))
        renewal = self.create_transfer(**payment | {"expires_at_ms": self._choose_time_ms(0.1, 0.95)})
        edit = self.create_transfer(id=payment["id"])
        cancel = self.create_marker(Marker(CANCEL, b""), payment["id"])
        await self._submit([[payment], [renewal], [edit], [cancel]])

    async def _renew_expired_id(self) -> None:
        """Races the end of a dated id's range. After a final expiry, two validators get its renewal."""
        range_end_ms = get_time_ms() + random.randint(-1000, 500)
        dated_id = generate_uuid7(range_end_ms - (self.window_ms - self.window_ms // 8))
        payment = self.create_transfer(id=dated_id)
        results = await self.client.submit_transfers(
            self._choose_validators(1)[0], [payment], SUBMIT_TIMEOUT_MS
        )
        if results and results[0].get("is_whole_id"):
            renewal_id = str(derive_reserved_id(Domain.RENEWAL_ID, uuid.UUID(dated_id).bytes))
            await self._submit([[self.create_transfer(**payment | {"id": renewal_id})]] * 2)

    async def _look_up_earlier_transfer(self) -> None:
        validator = random.randrange(len(self.client.urls))
        await self.client.look_up_transfer(
            validator, self._choose_earlier_transfer(), has_deadline=random.random() < 0.7
        )
