"""The keys and rules that a slot runs under."""

from dataclasses import dataclass, field
from typing import Any, Self

from .codec import compute_domain_hash, decode_hex, encode_text

PARAMETER_SIZES = {"genesis_time_ms": 8, "slot_interval_ms": 8, "max_block_bytes": 8, "window": 8, "backup_views": 4}
DEFAULT_DEDUPLICATION_WINDOW_MS = 72 * 3_600_000


@dataclass(frozen=True)
class ValidatorSet:
    """`keys` holds the public keys by ascending index, and has gaps once a validator has retired."""

    network_id: bytes
    keys: dict[int, bytes]
    first_slot: int

    @property
    def max_faults(self) -> int:
        return (len(self.keys) - 1) // 3

    @property
    def quorum(self) -> int:
        return len(self.keys) - self.max_faults


@dataclass(frozen=True)
class Configuration:
    """`document` has the form of GET /v1/configuration."""

    document: dict[str, Any] = field(repr=False)
    hash: bytes
    number: int
    first_slot: int
    protocol_version: int
    # Under version 1 it is the default, so that transfers stay valid across the upgrade.
    deduplication_window_ms: int
    validator_keys: dict[int, bytes]
    member_keys: dict[int, bytes]
    suspended_members: frozenset[int]

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        return cls(
            document,
            compute_configuration_hash(document),
            document["number"],
            document["first_slot"],
            document["protocol_version"],
            get_window_ms(document) or DEFAULT_DEDUPLICATION_WINDOW_MS,
            {validator["index"]: bytes.fromhex(validator["public_key"]) for validator in document["validators"]},
            {member["id"]: bytes.fromhex(member["public_key"]) for member in document["members"]},
            frozenset(member["id"] for member in document["members"] if member.get("is_suspended")),
        )

    def is_version_1_slot(self, slot: int) -> bool:
        return self.protocol_version == 1 or slot < self.document["version_2_slot"]

    def apply_amendment(self, amendment: dict[str, Any]) -> Self:
        """Return the next configuration, whose hash the caller has to compare with a proved one."""
        previous = self.document
        members = {member["id"]: member for member in previous["members"] + amendment["members"]}
        validator_set = amendment["validator_set"] or previous
        parameters = {name: amendment[name] for name in ("max_block_bytes", "deduplication_window_ms")}
        changes = {
            "number": self.number + 1,
            "first_slot": amendment["first_slot"],
            "protocol_version": amendment["protocol_version"],
            "version_2_slot": previous["version_2_slot"] or amendment["first_slot"],
            "parameters": previous["parameters"] | parameters,
            "coin_public_key": validator_set["coin_public_key"],
            "validators": validator_set["validators"],
            "members": [members[id] for id in sorted(members)],
        }
        return self.from_json(previous | changes)


def get_window_ms(document: dict[str, Any]) -> int | None:
    return int(document["parameters"]["deduplication_window_ms"]) if document["protocol_version"] > 1 else None


def compute_configuration_hash(document: dict[str, Any]) -> bytes:
    validators, members = document["validators"], document["members"]
    parts = [document["parameters"][name].to_bytes(size) for name, size in PARAMETER_SIZES.items()]
    if window_ms := get_window_ms(document):
        parts.append(window_ms.to_bytes(8))
    parts += [decode_hex(document["coin_public_key"], 96), len(validators).to_bytes(4)]
    for validator in validators:
        parts += [decode_hex(validator["public_key"], 32), decode_hex(validator["coin_public_share"], 96)]
        parts += [encode_text(validator["region"]), encode_text(validator["address"])]
    parts.append(len(members).to_bytes(4))
    parts += [member["id"].to_bytes(4) + decode_hex(member["public_key"], 32) for member in members]
    if document["number"] == 0:
        return compute_domain_hash(f"delmora/v{document['protocol_version']}/genesis", b"".join(parts))
    sizes = {"number": 8, "first_slot": 8, "protocol_version": 4, "version_2_slot": 8}
    prefix = [decode_hex(document["network_id"], 32), *(document[name].to_bytes(size) for name, size in sizes.items())]
    parts += [validator["index"].to_bytes(2) for validator in validators]
    parts.append(bytes(bool(member.get("is_suspended")) for member in members))
    return compute_domain_hash("delmora/v2/configuration", b"".join(prefix + parts))
