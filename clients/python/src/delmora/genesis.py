"""The trusted description of a network."""

import json
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any, Self

from .codec import VerificationError, compute_hash, decode_hex, encode_text, require

PARAMETER_SIZES = {"genesis_time_ms": 8, "slot_interval_ms": 8, "max_block_bytes": 8, "window": 8, "backup_views": 4}
DEFAULT_DEDUPLICATION_WINDOW_MS = 72 * 3_600_000


@dataclass(frozen=True, eq=False)
class Genesis:
    network_id: bytes
    window: int
    slot_interval_ms: int
    validator_keys: tuple[bytes, ...]
    member_keys: dict[int, bytes]
    # The protocol version of slot 1.
    version: int
    # Under version 1 it is the default, so that transfers stay valid across the upgrade.
    deduplication_window_ms: int

    @property
    def max_faults(self) -> int:
        return (len(self.validator_keys) - 1) // 3

    @property
    def quorum(self) -> int:
        return len(self.validator_keys) - self.max_faults

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Read a genesis.json. Compare its network_id with the one that the operators published."""
        return cls.from_json(json.loads(Path(path).read_bytes()))

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        try:
            require(document["version"] in (1, 2), f"genesis version {document['version']} is not supported")
            network_id = compute_network_id(document)
            require(network_id.hex() == document["network_id"], "network_id does not match the genesis content")
            return cls(
                network_id,
                document["parameters"]["window"],
                document["parameters"]["slot_interval_ms"],
                tuple(bytes.fromhex(validator["public_key"]) for validator in document["validators"]),
                {member["id"]: bytes.fromhex(member["public_key"]) for member in document["members"]},
                document["version"],
                get_window_ms(document) or DEFAULT_DEDUPLICATION_WINDOW_MS,
            )
        except KeyError as error:
            raise VerificationError(f"genesis lacks the field {error}") from error


def get_window_ms(document: dict[str, Any]) -> int | None:
    return int(document["parameters"]["deduplication_window_ms"]) if document["version"] > 1 else None


def compute_network_id(document: dict[str, Any]) -> bytes:
    parts = [encode_text(f"delmora/v{document['version']}/genesis")]
    parts += [document["parameters"][name].to_bytes(size) for name, size in PARAMETER_SIZES.items()]
    if window_ms := get_window_ms(document):
        parts.append(window_ms.to_bytes(8))
    parts += [decode_hex(document["coin_public_key"], 96), len(document["validators"]).to_bytes(4)]
    for validator in document["validators"]:
        parts += [decode_hex(validator["public_key"], 32), decode_hex(validator["coin_public_share"], 96)]
        parts += [encode_text(validator["region"]), encode_text(validator["address"])]
    parts.append(len(document["members"]).to_bytes(4))
    parts += [member["id"].to_bytes(4) + decode_hex(member["public_key"], 32) for member in document["members"]]
    return compute_hash(b"".join(parts))
