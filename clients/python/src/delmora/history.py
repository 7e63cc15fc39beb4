"""Verifies and stores the proofs that lead from one configuration to the next."""

import json
import os
import threading
from collections.abc import Iterable
from itertools import count, takewhile
from pathlib import Path
from tempfile import NamedTemporaryFile

from .certificate import Header, verify_certificate
from .codec import JSON_ERRORS, Reader, VerificationError, decode_hex, require
from .configuration import ValidatorSet
from .execution import CONFIGURATION_HASH, compute_committed_hash
from .genesis import Genesis
from .json_form import CERTIFICATE, COMMITMENT, HEADER, Json

FILE_VERSION = 1
lock = threading.Lock()


def append_proof(genesis: Genesis, proof: Json) -> None:
    header = Header.read(Reader(HEADER.encode_json(proof["header"])))
    verify_certificate(genesis, header, CERTIFICATE.encode_json(proof["certificate"]))
    commitment = COMMITMENT.encode_json(proof["commitment"])
    chain_hash, summary = compute_committed_hash(commitment, decode_hex(proof["block_hash"], 32))
    require(chain_hash == header.anchor, "the commitment does not yield the anchor")
    configuration = genesis.configuration.apply_amendment(proof["amendment"])
    require(configuration.hash == summary[CONFIGURATION_HASH], "the amendment does not yield the committed hash")
    if (keys := configuration.validator_keys) != genesis.configuration.validator_keys:
        start_ms = proof["commitment"]["window_start_ms"]
        genesis.validator_sets.append(ValidatorSet(genesis.network_id, keys, configuration.first_slot, start_ms))
    genesis.configuration, genesis.outdated_slots = configuration, None
    genesis.configuration_proofs.append(proof)


def add_proofs(genesis: Genesis, proofs: Iterable[Json]) -> None:
    """Verify and add consecutive `proofs`. Those that are not later than the known ones are skipped."""
    known = genesis.configuration_proofs
    try:
        for proof in proofs:
            with lock:
                if not known or known[-1]["header"]["slot"] < proof["header"]["slot"]:
                    append_proof(genesis, proof)
    except JSON_ERRORS as error:
        raise VerificationError(f"the proof of configuration {len(known) + 1} is invalid: {error!r}") from error


def load_configurations(genesis: Genesis, state_directory: str | os.PathLike[str]) -> Genesis:
    """Add the configurations in `state_directory` to `genesis`, have clients store later ones there, and return it."""
    directory = genesis.proof_directory = Path(state_directory, "configurations", genesis.network_id.hex())
    paths = takewhile(Path.exists, (directory / f"{number}.json" for number in count(1)))
    for path in paths:
        try:
            document = json.loads(path.read_bytes())
            require(document["version"] == FILE_VERSION, f"version {document['version']!r} is not supported")
            add_proofs(genesis, [document["proof"]])
        except JSON_ERRORS as error:
            raise VerificationError(f"{path}: {error!r}") from error
    return genesis


def store_proofs(genesis: Genesis) -> None:
    """Write one file for each configuration number, so that concurrent processes can only extend the directory."""
    if (directory := genesis.proof_directory) is None:
        return
    for number, proof in enumerate(genesis.configuration_proofs, 1):
        if not (path := directory / f"{number}.json").exists():
            directory.mkdir(parents=True, exist_ok=True)
            with NamedTemporaryFile("w", dir=directory, delete=False) as file:
                json.dump({"version": FILE_VERSION, "proof": proof}, file)
                file.flush()
                os.fsync(file.fileno())
            os.replace(file.name, path)
