"""A restart keeps every accepted transfer that no block has decided."""

import json
import urllib.request
import uuid
from contextlib import closing
from pathlib import Path

from devnet import Devnet, open_url, wait_until
from nacl.signing import SigningKey

from delmora_checker.configuration import Configuration
from delmora_checker.record import get_time_ms

WINDOW_MS = 3_600_000


def test_body_that_outlives_its_index_entry_survives_a_restart(tmp_path: Path) -> None:
    with closing(Devnet(tmp_path / "devnet")) as devnet:
        # Only in version 3 can a body outlive the entry of its id.
        devnet.start_version_3_network(WINDOW_MS)
        url, transfer_id = devnet.validators[0]["api_url"], str(uuid.uuid4())
        genesis = Configuration.load_genesis(devnet.directory / "genesis.json")
        seed = json.loads((devnet.directory / "members.json").read_bytes())["members"][0]["secret_key"]

        def submit_amount(amount_minor: str, timeout_ms: int) -> str:
            body = {
                "debtor_member": 0,
                "id": transfer_id,
                "creditor_member": 1,
                "amount_minor": amount_minor,
                "currency": "EUR",
                "expires_at_ms": get_time_ms() + WINDOW_MS,
                "debtor_account": "a",
                "creditor_account": "b",
            }
            data = json.dumps({"transfers": [genesis.sign_transfer(body, SigningKey(bytes.fromhex(seed)))]})
            request = urllib.request.Request(
                f"{url}/v1/transfers?timeout_ms={timeout_ms}",
                data.encode(),
                {"Content-Type": "application/json"},
            )
            with open_url(request) as response:
                return json.load(response)["results"][0]["status"]

        def has_conflict() -> bool:
            slot = devnet.get_status_field(0, "finalized_slot")
            with open_url(f"{url}/v1/blocks?to={slot}") as response:
                return any(
                    body["reason"] == "conflict" for line in response for body in json.loads(line)["skipped"]
                )

        assert submit_amount("1", 60_000) == "finalized"
        devnet.wait_for_slots(4)
        # With no peer running, only this validator's WAL holds the second body.
        indexes = range(len(devnet.validators))
        devnet.kill_validators(*indexes[1:])
        assert submit_amount("2", 0) == "pending"
        devnet.kill_validators(0)
        devnet.restart_validators(*indexes)
        wait_until(lambda: devnet.get_status_field(0, "state") == "ready", "validator 0 is ready")
        wait_until(has_conflict, "a block skips the second body as a conflict")
