"""An HTTP client that writes every request's outcome to the record. It verifies nothing."""

import json
import random
import ssl
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from pathlib import Path
from typing import Any

import aiohttp
from aiohttp.http_exceptions import HttpProcessingError

from .binary_results import decode_results
from .configuration import Configuration
from .encodings import Json
from .record import RecordWriter, get_claimed_slot, get_time_ms, read_events

BINARY_MEDIA_TYPE = "application/vnd.delmora.v1"
RESULTS_MEDIA_TYPE = "application/vnd.delmora.results.v2"
CONNECT_TIMEOUT_S = 4
READ_TIMEOUT_S = 8
BLOCK_READ_TIMEOUT_S = 3

Body = aiohttp.Payload | None


class RecordIndex:
    """What the record holds so far, for choosing further requests."""

    def __init__(self) -> None:
        self.highest_slot = 0
        # The latest served configuration.
        self.configuration: Json | None = None
        self.block_events: list[Json] = []
        self.statuses: dict[int, Json] = {}
        self.next_summary_slots: dict[int, int] = {}
        self.valid_transfers: list[Json] = []
        # The validators that answered `pending`, by the transfer's signature.
        self.pending_origins: dict[str, set[int]] = {}

    @property
    def next_block_slot(self) -> int:
        return len(self.block_events) + 1

    def add_event(self, event: Json) -> None:
        self.highest_slot = max(self.highest_slot, get_claimed_slot(event))
        match event["kind"]:
            case "status":
                self.statuses[event["validator"]] = event
            case "configuration" if event["body"]["number"] >= (self.configuration or {}).get("number", 0):
                self.configuration = event["body"]
            case "summary":
                self.next_summary_slots[event["validator"]] = event["requested_slot"] + 1
            case "block" if event["requested_slot"] == self.next_block_slot:
                self.block_events.append(event)
            case "submission" if not event["forged"]:
                self.valid_transfers += event["transfers"]
            case "results" if not event["forged"]:
                for transfer, result in zip(event["transfers"], event["results"], strict=False):
                    if result["status"] == "pending":
                        self.pending_origins.setdefault(transfer["signature"], set()).add(event["validator"])

    def list_ready_validators(self, min_slot: int, max_age_ms: int = 2500) -> list[int]:
        return [
            validator
            for validator, event in self.statuses.items()
            if event["time_ms"] > get_time_ms() - max_age_ms
            and event["body"]["state"] == "ready"
            and event["body"]["finalized_slot"] >= min_slot
        ]


class RecordingClient:
    """A failed request is recorded as an `error` event and raises nothing."""

    def __init__(self, session: aiohttp.ClientSession, urls: list[str], writer: RecordWriter) -> None:
        self.session = session
        self.urls = urls
        self.writer = writer
        self.genesis = Configuration.load_genesis(writer.directory / "genesis.json")
        self.index = RecordIndex()
        for event in read_events(writer.directory):
            self.index.add_event(event)

    @contextmanager
    def _record_failure(self, validator: int, path: str) -> Iterator[None]:
        try:
            yield
        except aiohttp.ClientResponseError as error:
            self.writer.write_event("error", validator=validator, path=path, cause=f"HTTP {error.status}")
        # aiohttp raises RuntimeError for a read from a connection that has just closed.
        except (aiohttp.ClientError, HttpProcessingError, OSError, EOFError, RuntimeError) as error:
            self.writer.write_event("error", validator=validator, path=path, cause=type(error).__name__)
        except (ValueError, LookupError, TypeError, AttributeError) as error:
            self.writer.write_event("malformed", validator=validator, path=path, cause=repr(error))

    def _open(self, validator: int, path: str, body: Body = None, *, accept: str = "*/*") -> Any:  # noqa: ANN401
        read_timeout_s = BLOCK_READ_TIMEOUT_S if accept == BINARY_MEDIA_TYPE else READ_TIMEOUT_S
        return self.session.request(
            "POST" if body else "GET",
            self.urls[validator] + path,
            data=body,
            headers={"Accept": accept},
            timeout=aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S, sock_read=read_timeout_s),
        )

    async def _read_json(self, validator: int, path: str, body: Body = None) -> Json:
        async with self._open(validator, path, body) as response:
            response.raise_for_status()
            return dict(json.loads(await response.read()))

    async def _read_results(self, validator: int, path: str, body: Body = None) -> list[Json]:
        """Requests either format at random. Without a `body`, the JSON response is a single result."""
        accept = random.choice([RESULTS_MEDIA_TYPE, "application/json"])
        async with self._open(validator, path, body, accept=accept) as response:
            response.raise_for_status()
            data = await response.read()
        if response.content_type == RESULTS_MEDIA_TYPE:
            return decode_results(data)
        return list(json.loads(data)["results"]) if body else [dict(json.loads(data))]

    def _write(self, kind: str, validator: int, **fields: Any) -> None:  # noqa: ANN401
        # Indexing comes first, so that a response without the indexed fields is recorded as malformed.
        self.index.add_event({"kind": kind, "time_ms": get_time_ms(), "validator": validator, **fields})
        self.writer.write_event(kind, validator=validator, **fields)

    async def fetch_status(self, validator: int) -> None:
        path = "/v1/status?peers=false"
        sent_ms = get_time_ms()
        with self._record_failure(validator, path):
            self._write("status", validator, sent_ms=sent_ms, body=await self._read_json(validator, path))

    async def submit_transfers(
        self, validator: int, transfers: list[Json], timeout_ms: int, *, forged: bool = False
    ) -> list[Json]:
        path = f"/v1/transfers?timeout_ms={timeout_ms}"
        request = {"sent_ms": get_time_ms(), "transfers": transfers, "forged": forged}
        self._write("submission", validator, **request)
        results = []
        with self._record_failure(validator, path):
            body = aiohttp.JsonPayload({"transfers": transfers})
            results = await self._read_results(validator, path, body)
            self._write("results", validator, **request, results=results)
        return list(results)

    async def look_up_transfer(
        self, validator: int, transfer: Json, *, has_deadline: bool = True
    ) -> str | None:
        """Returns the result's status, or None if the request failed."""
        path = f"/v1/transfers/{transfer['debtor_member']}/{transfer['id']}"
        if has_deadline:
            path += f"?expires_at_ms={transfer['expires_at_ms']}"
        request = {"sent_ms": get_time_ms(), "transfers": [transfer], "has_deadline": has_deadline}
        with self._record_failure(validator, path):
            [result] = await self._read_results(validator, path)
            self._write("lookup", validator, **request, results=[result])
            return str(result["status"])
        return None

    async def look_up_slots(self, validator: int, keys: list[bytes]) -> None:
        path = "/v1/lookups?receipts=false"
        request = {"sent_ms": get_time_ms(), "keys": [key.hex() for key in keys]}
        with self._record_failure(validator, path):
            body = aiohttp.BytesPayload(b"".join(keys), content_type=BINARY_MEDIA_TYPE)
            response = await self._read_json(validator, path, body)
            results = [
                {name: result.get(name) for name in ("status", "slot")} for result in response["results"]
            ]
            self._write("slot_lookup", validator, **request, results=results)

    async def find_slot_by_time(self, validator: int, timestamp_ms: int) -> None:
        path = f"/v1/slots?timestamp_ms={timestamp_ms}"
        with self._record_failure(validator, path):
            body = await self._read_json(validator, path)
            self._write("time_search", validator, requested_timestamp_ms=timestamp_ms, body=body)

    async def fetch_chain_proof(self, validator: int, slot: int) -> None:
        path = f"/v1/checkpoints/{slot}"
        with self._record_failure(validator, path):
            self._write("proof", validator, requested_slot=slot, body=await self._read_json(validator, path))

    async def fetch_slot_proof(self, validator: int, slot: int) -> None:
        path, request = f"/v1/slots/{slot}/proof", {"sent_ms": get_time_ms(), "requested_slot": slot}
        with self._record_failure(validator, path):
            async with self._open(validator, path) as response:
                if response.status == 404:
                    self._write("absent_block", validator, **request)
                    return
                response.raise_for_status()
                self._write("slot_proof", validator, **request, body=json.loads(await response.read()))

    async def fetch_configuration(self, validator: int) -> None:
        """Requests the configuration in force, and then the proofs that lead to it."""
        path, sent_ms = "/v1/configuration", get_time_ms()
        with self._record_failure(validator, path):
            body = await self._read_json(validator, path)
            proofs: list[Json] = []
            has_more = body["number"] > 0
            while has_more:
                page = await self._read_json(validator, f"{path}/proofs?after={len(proofs)}")
                proofs, has_more = proofs + page["proofs"], page["has_more"]
            self._write("configuration_proofs", validator, proofs=proofs)
            self._write("configuration", validator, sent_ms=sent_ms, body=body)

    async def fetch_statement(self, validator: int, member: int, from_slot: int, to_slot: int) -> list[Json]:
        """Returns the frames, or none if the request failed."""
        path = f"/v1/members/{member}/statement?from={from_slot}&to={to_slot}"
        request = {"member": member, "from_slot": from_slot, "to_slot": to_slot}
        with self._record_failure(validator, path):
            async with self._open(validator, path) as response:
                response.raise_for_status()
                frames = [json.loads(line) for line in (await response.read()).splitlines()]
            self._write("statement", validator, **request, frames=frames)
            return frames
        return []

    async def fetch_settlement_status(self, validator: int) -> Json | None:
        """It only selects further requests, so it is not recorded."""
        with self._record_failure(validator, path := "/v1/settlement"):
            return await self._read_json(validator, path)
        return None

    async def submit_agent_record(self, validator: int, record: Json, signature: bytes) -> None:
        body = aiohttp.JsonPayload({"type": "settlement", "record": record, "signature": signature.hex()})
        with self._record_failure(validator, path := "/v1/configuration/records"):
            await self._read_json(validator, path, body)

    async def fetch_account(self, validator: int, member: int, cycle: int, min_slot: int) -> None:
        path = f"/v1/members/{member}/account?cycle={cycle}&min_slot={min_slot}"
        request = {"sent_ms": get_time_ms(), "member": member, "cycle": cycle, "min_slot": min_slot}
        with self._record_failure(validator, path):
            self._write("account", validator, **request, body=await self._read_json(validator, path))

    async def fetch_block(self, validator: int, slot: int) -> None:
        path = f"/v1/blocks/{slot}"
        sent_ms = get_time_ms()
        with self._record_failure(validator, path):
            async with self._open(validator, path, accept=BINARY_MEDIA_TYPE) as response:
                if response.status == 404:
                    self._write("absent_block", validator, sent_ms=sent_ms, requested_slot=slot)
                    return
                response.raise_for_status()
                location = self.writer.write_block_bytes(await response.read())
                self._write("block", validator, requested_slot=slot, **location)

    async def stream_blocks(self, validator: int, from_slot: int, to_slot: int) -> None:
        path = f"/v1/blocks?from={from_slot}&to={to_slot}"
        with self._record_failure(validator, path):
            async with self._open(validator, path, accept=BINARY_MEDIA_TYPE) as response:
                response.raise_for_status()
                for slot in range(from_slot, to_slot + 1):
                    length = int.from_bytes(await response.content.readexactly(4))
                    frame = await response.content.readexactly(length)
                    location = self.writer.write_block_bytes(frame[1:])
                    self._write("block", validator, requested_slot=slot, **location)
                if await response.content.read(1):
                    raise ValueError(f"the stream continues after slot {to_slot}")

    async def stream_summaries(self, validator: int, to_slot: int | None = None) -> None:
        """Continues the validator's summary stream until `to_slot` or an error."""
        slot = self.index.next_summary_slots.get(validator, 1)
        path = f"/v1/block-summaries?from={slot}" + (f"&to={to_slot}" if to_slot else "")
        with self._record_failure(validator, path):
            async with self._open(validator, path) as response:
                response.raise_for_status()
                async for line in response.content:
                    self._write("summary", validator, requested_slot=slot, body=json.loads(line))
                    slot += 1
                if slot - 1 != to_slot:
                    raise ValueError(f"the stream ended after slot {slot - 1} instead of being aborted")


@asynccontextmanager
async def open_client(network_directory: Path, record_directory: Path) -> AsyncIterator[RecordingClient]:
    """Connects to the network that `delmora devnet` or `delmora testbed deploy` described."""
    addresses = json.loads((network_directory / "addresses.json").read_bytes())
    urls = [validator["api_url"] for validator in addresses["validators"]]
    tls: ssl.SSLContext | bool = True
    if any(url.startswith("https:") for url in urls):
        directory = network_directory / "tls"
        tls = ssl.create_default_context(cafile=directory / "ca.pem")
        tls.load_cert_chain(directory / "client.pem", directory / "client-key.pem")
    with RecordWriter(record_directory, network_directory / "genesis.json") as writer:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=tls)) as session:
            yield RecordingClient(session, urls, writer)
