"""The trusted description of a network, and the configurations that are proved to follow from it."""

import json
from dataclasses import dataclass, field
from functools import cached_property
from os import PathLike
from pathlib import Path
from typing import Any, Self

from . import _native


@dataclass(frozen=True)
class Configuration:
    """The keys and rules that a slot runs under. `document` has the form of GET /v1/configuration."""

    document: dict[str, Any] = field(repr=False)
    hash: bytes
    number: int
    first_slot: int
    protocol_version: int
    deduplication_window_ms: int
    max_faults: int
    validator_keys: dict[int, bytes]
    member_keys: dict[int, bytes]
    suspended_members: frozenset[int]


class Genesis(_native.Verifier):
    """`configuration` is the latest proved one. Clients advance it."""

    _configuration: Configuration | None = None

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Read a genesis.json. Compare its network_id with the one that the operators published."""
        return cls.from_json(json.loads(Path(path).read_bytes()))

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        """Return the genesis in the parsed content of a genesis.json, or raise VerificationError."""
        return cls(json.dumps(document))

    def _build_configuration(self, *, is_initial: bool) -> Configuration:
        text, configuration_hash, window_ms, max_faults = self._describe_configuration(is_initial)
        document = json.loads(text)
        return Configuration(
            document,
            configuration_hash,
            document["number"],
            document["first_slot"],
            document["protocol_version"],
            window_ms,
            max_faults,
            {validator["index"]: bytes.fromhex(validator["public_key"]) for validator in document["validators"]},
            {member["id"]: bytes.fromhex(member["public_key"]) for member in document["members"]},
            frozenset(member["id"] for member in document["members"] if member.get("is_suspended")),
        )

    @cached_property
    def initial_configuration(self) -> Configuration:
        return self._build_configuration(is_initial=True)

    @property
    def configuration(self) -> Configuration:
        if self._configuration is None or self._configuration.number != self._get_configuration_number():
            self._configuration = self._build_configuration(is_initial=False)
        return self._configuration

    @property
    def network_id(self) -> bytes:
        return self.initial_configuration.hash

    @property
    def genesis_time_ms(self) -> int:
        return int(self.initial_configuration.document["parameters"]["genesis_time_ms"])

    @property
    def slot_interval_ms(self) -> int:
        return int(self.initial_configuration.document["parameters"]["slot_interval_ms"])

    @property
    def window(self) -> int:
        return int(self.initial_configuration.document["parameters"]["window"])

    @property
    def max_faults(self) -> int:
        return self.configuration.max_faults

    @property
    def deduplication_window_ms(self) -> int:
        return self.configuration.deduplication_window_ms


def load_configurations(genesis: Genesis, state_directory: str | PathLike[str]) -> Genesis:
    """Add the configurations in `state_directory` to `genesis`, have clients store later ones there, and return it."""
    genesis._set_state_directory(Path(state_directory).absolute())
    return genesis


def trust_configuration(genesis: Genesis, number: int, configuration_hash: str) -> Genesis:
    """Have `genesis` verify nothing until proofs lead to this configuration, and return it."""
    genesis._set_trusted_configuration(json.dumps({"number": number, "hash": configuration_hash}))
    return genesis
