"""Verifies and stores the proofs that lead from one configuration to the next."""

import json
import logging
import os
import threading
from collections.abc import Iterable
from contextlib import suppress
from itertools import count, takewhile
from pathlib import Path
from tempfile import NamedTemporaryFile

from .certificate import Header, verify_commit
from .codec import JSON_ERRORS, Reader, VerificationError, decode_hex, decode_json, require
from .configuration import Configuration, ValidatorSet
from .execution import CONFIGURATION_HASH, compute_committed_hash
from .genesis import Genesis
from .json_form import CERTIFICATE, COMMITMENT, CONFIGURATION_PROOF, HEADER, Json, require_type
from .verification_cache import clear_verification_caches

FILE_VERSION = 1
lock = threading.Lock()
logger = logging.getLogger("delmora")


def normalize_proof(proof: Json) -> Json:
    """Return `proof` as the Rust client writes it, so that no other text of a validator is stored."""
    document: Json = CONFIGURATION_PROOF.normalize_json(proof)
    return document


def decode_proof_page(body: bytes) -> tuple[list[Json], bool]:
    """Return the unverified proofs of a response, and whether more follow."""
    try:
        page = decode_json(body)
        proofs, has_more = [*map(normalize_proof, require_type(page["proofs"], list))], page["has_more"]
        require_type(has_more, bool)
    except JSON_ERRORS as error:
        raise VerificationError(f"the configuration proofs are malformed: {error!r}") from error
    return proofs, has_more and bool(proofs)


def verify_proof(previous: Configuration, signers: ValidatorSet, proof: Json) -> Configuration:
    """Return the configuration after `previous`, whose validators are `signers`."""
    header = Header.read(Reader(HEADER.encode_json(proof["header"])))
    verify_commit(signers, header, CERTIFICATE.encode_json(proof["certificate"]))
    commitment = COMMITMENT.encode_json(proof["commitment"])
    chain_hash, summary = compute_committed_hash(commitment, decode_hex(proof["block_hash"], 32))
    require(chain_hash == header.anchor, "the commitment does not yield the anchor")
    configuration = previous.apply_amendment(proof["amendment"])
    require(configuration.hash == summary[CONFIGURATION_HASH], "the amendment does not yield the committed hash")
    return configuration


def add_carried_proofs(genesis: Genesis, proofs: list[Json]) -> None:
    """Add the `proofs` of a file, and also verify the skipped ones. Their signatures may differ from the known ones."""
    add_proofs(genesis, proofs, is_carried=True)
    differing = [proof for proof in map(normalize_proof, reversed(proofs)) if proof not in genesis.configuration_proofs]
    previous = genesis.initial_configuration
    for known_proof in takewhile(lambda _: differing, genesis.configuration_proofs):
        known = previous.apply_amendment(known_proof["amendment"])
        if differing[-1]["amendment"]["first_slot"] == known.first_slot:
            proved = verify_proof(previous, genesis.get_signers(previous.first_slot), differing.pop())
            require(proved.hash == known.hash, f"a proof contradicts the known configuration {known.number}")
        previous = known
    require(not differing, "a proof is neither of a known configuration nor of a later one")


def append_proof(genesis: Genesis, proof: Json) -> None:
    configuration = verify_proof(genesis.configuration, genesis.validator_sets[-1], proof)
    check_trusted_hash(genesis, configuration)
    if (keys := configuration.validator_keys) != genesis.configuration.validator_keys:
        genesis.validator_sets.append(ValidatorSet(genesis.network_id, keys, configuration.first_slot))
    genesis.configuration, genesis.outdated_slots = configuration, None
    genesis.highest_max_block_bytes = max(genesis.highest_max_block_bytes, proof["amendment"]["max_block_bytes"])
    genesis.configuration_proofs.append(proof)


def check_trusted_hash(genesis: Genesis, configuration: Configuration) -> None:
    number, expected = genesis.trusted_configuration
    message = f"configuration {number} has the hash {configuration.hash.hex()}, not that of trusted_configuration"
    require(configuration.number != number or configuration.hash == expected, message)


def append_new_proofs(genesis: Genesis, proofs: Iterable[Json]) -> None:
    known = genesis.configuration_proofs
    try:
        for proof in map(normalize_proof, proofs):
            if not known or genesis.configuration.first_slot < proof["amendment"]["first_slot"]:
                append_proof(genesis, proof)
    except JSON_ERRORS as error:
        raise VerificationError(f"the proof of configuration {len(known) + 1} is invalid: {error!r}") from error


def add_proofs(genesis: Genesis, proofs: Iterable[Json], *, is_carried: bool = False) -> None:
    """Verify and add consecutive `proofs`. Those that are not later than the known ones are skipped.

    A file's author could omit the proofs that it carries, so offline they do not void its earlier lines.
    """
    with lock:
        configuration, set_count = genesis.configuration, len(genesis.validator_sets)
        had_trusted_configuration = genesis.has_trusted_configuration()
        try:
            append_new_proofs(genesis, proofs)
            genesis.require_trusted_configuration()
        except VerificationError:
            if not genesis.has_trusted_configuration():
                genesis.configuration = configuration
                del genesis.validator_sets[set_count:], genesis.configuration_proofs[configuration.number :]
            raise
        finally:
            if genesis.has_client or not (is_carried and had_trusted_configuration):
                void_ended_sets(genesis)


def void_ended_sets(genesis: Genesis) -> None:
    """Accept f + 1 signatures only from the latest set, also in proofs that were verified before."""
    if genesis.attester_index != (index := len(genesis.validator_sets) - 1):
        genesis.attester_index = index
        clear_verification_caches()


def trust_configuration(genesis: Genesis, number: int, configuration_hash: str) -> Genesis:
    """Have `genesis` verify nothing until proofs lead to this configuration, and return it."""
    genesis.trusted_configuration = number, decode_hex(configuration_hash, 32)
    hashes = [genesis.network_id.hex()]
    hashes += (proof["commitment"]["summary"]["configuration_hash"] for proof in genesis.configuration_proofs)
    is_contradicted = number < len(hashes) and bytes.fromhex(hashes[number]) != genesis.trusted_configuration[1]
    require(not is_contradicted, f"the known configuration {number} does not have the hash of trusted_configuration")
    clear_verification_caches()
    return genesis


def load_configurations(genesis: Genesis, state_directory: str | os.PathLike[str]) -> Genesis:
    """Add the configurations in `state_directory` to `genesis`, have clients store later ones there, and return it."""
    directory = genesis.proof_directory = Path(state_directory, "configurations", genesis.network_id.hex())
    paths = takewhile(Path.exists, (directory / f"{number}.json" for number in count(1)))
    for path in paths:
        try:
            document = decode_json(path.read_bytes())
            require(document["version"] == FILE_VERSION, f"version {document['version']!r} is not supported")
            with lock:
                append_new_proofs(genesis, [document["proof"]])
        except JSON_ERRORS as error:
            raise VerificationError(f"{path}: {error!r}; delete the file to fetch it again") from error
    void_ended_sets(genesis)
    return genesis


def store_proofs(genesis: Genesis) -> None:
    """Write one file for each configuration number, so that concurrent processes can only extend the directory."""
    if (directory := genesis.proof_directory) is None:
        return
    try:
        for number, proof in enumerate(genesis.configuration_proofs, 1):
            if not (path := directory / f"{number}.json").exists():
                write_proof(path, proof)
    except OSError as error:
        # A full disk must not hide the outcome of a payment.
        logger.warning("cannot store the configuration: %s", error)


def write_proof(path: Path, proof: Json) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with NamedTemporaryFile("w", dir=path.parent) as file, suppress(FileExistsError):
        json.dump({"version": FILE_VERSION, "proof": proof}, file)
        file.flush()
        # Other users may share the directory.
        os.fchmod(file.fileno(), 0o644)
        os.fsync(file.fileno())
        os.link(file.name, path)
