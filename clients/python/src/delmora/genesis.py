"""The trusted description of a network, and the configurations that are proved to follow from it."""

import json
from bisect import bisect_right
from collections.abc import Set
from os import PathLike
from pathlib import Path
from typing import Any, Self

from .codec import SignerError, VerificationError, require
from .configuration import Configuration, ValidatorSet

ENDED_SET = (
    "the proof has only f + 1 signatures of a validator set that has ended; look the transfer up again, "
    "or refresh a file with `delmora transfer status FILE --receipts FILE`"
)


class Genesis:
    """`configuration` is the latest proved one. Clients and readers of files advance it."""

    def __init__(self, configuration: Configuration) -> None:
        self.network_id, self.configuration = configuration.hash, configuration
        self.initial_configuration = configuration
        self.window: int = configuration.document["parameters"]["window"]
        self.genesis_time_ms: int = configuration.document["parameters"]["genesis_time_ms"]
        self.slot_interval_ms: int = configuration.document["parameters"]["slot_interval_ms"]
        # The highest value of any known configuration.
        self.highest_max_block_bytes: int = configuration.document["parameters"]["max_block_bytes"]
        self.validator_sets = [ValidatorSet(self.network_id, configuration.validator_keys, 0)]
        # f + 1 signers must belong to one of the sets from this index on. Only a saved file's proofs leave it behind.
        self.attester_index = 0
        self.has_client = False
        # The number and hash of a configuration without whose proof nothing verifies.
        self.trusted_configuration: tuple[int, bytes] = (0, self.network_id)
        self.configuration_proofs: list[dict[str, Any]] = []
        self.proof_directory: Path | None = None
        # The lowest and highest verified slot that commit to a later configuration.
        self.outdated_slots: tuple[int, int] | None = None
        # The window of the expiries that were computed while only protocol version 1 was known.
        self.assumed_window_ms: int | None = None

    @property
    def max_faults(self) -> int:
        return self.validator_sets[-1].max_faults

    @property
    def deduplication_window_ms(self) -> int:
        return self.configuration.deduplication_window_ms

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Read a genesis.json. Compare its network_id with the one that the operators published."""
        return cls.from_json(json.loads(Path(path).read_bytes()))

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        try:
            version = document["version"]
            require(version in (1, 2, 3), f"genesis version {version} is not supported")
            fields = {"number": 0, "first_slot": 1, "protocol_version": version, "version_2_slot": int(version > 1)}
            configuration = Configuration.from_json(document | fields)
            require(configuration.hash.hex() == document["network_id"], "network_id does not match the genesis content")
        except KeyError as error:
            raise VerificationError(f"genesis lacks the field {error}") from error
        is_numbered = list(configuration.validator_keys) == list(range(len(document["validators"])))
        require(is_numbered, "the validators of the genesis are not numbered from 0")
        return cls(configuration)

    def get_signers(self, slot: int) -> ValidatorSet:
        return self.validator_sets[bisect_right(self.validator_sets, slot, key=lambda signers: signers.first_slot) - 1]

    def has_trusted_configuration(self) -> bool:
        return self.configuration.number >= self.trusted_configuration[0]

    def require_trusted_configuration(self) -> None:
        message = f"no proof leads to trusted_configuration {self.trusted_configuration[0]} yet"
        require(self.has_trusted_configuration(), message, SignerError)

    def require_attesters(self, indexes: Set[int]) -> None:
        """Require f + 1 of the latest known set, since that many keys of an ended set may be compromised."""
        sets = self.validator_sets[self.attester_index :]
        require(
            any(len(indexes & signers.keys.keys()) > signers.max_faults for signers in sets), ENDED_SET, SignerError
        )

    def record_commitment(self, slot: int, configuration_hash: bytes) -> None:
        if slot >= self.configuration.first_slot and configuration_hash != self.configuration.hash:
            first_slot, last_slot = self.outdated_slots or (slot, slot)
            self.outdated_slots = min(first_slot, slot), max(last_slot, slot)

    def is_outdated(self) -> bool:
        """Return whether a later configuration has its proof by now, or, after version 1, is already in force."""
        slots = self.outdated_slots
        return slots is not None and (slots[0] + self.window <= slots[1] or self.configuration.protocol_version == 1)
