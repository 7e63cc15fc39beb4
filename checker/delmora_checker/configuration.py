"""The root of trust: the genesis, the configurations that follow from it, and signature checks."""

import json
import struct
from pathlib import Path
from typing import Self

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from .batches import BUNDLE_NODE_TAG, Bundle, SignedBody, compute_bundle_path
from .encodings import (
    Certificate,
    Domain,
    Header,
    Json,
    Signatures,
    compute_hash,
    compute_merkle_root,
    encode_text,
    encode_transfer_body,
)
from .execution import compute_committed_chain_hash
from .identity import DEFAULT_QUOTA
from .settlement import compute_initial_settlement_hash, encode_le

PARAMETERS = struct.Struct(">QQQQIQ")
PARAMETER_NAMES = (
    "genesis_time_ms",
    "slot_interval_ms",
    "max_block_bytes",
    "window",
    "backup_views",
    "deduplication_window_ms",
)


def encode_directory_entry(member: Json) -> bytes:
    if not (entry := member.get("directory")):
        return b""
    data: bytes = member["id"].to_bytes(4) + encode_le(len(entry["agent_ids"]), 4)
    for agent_id in entry["agent_ids"]:
        data += encode_le(len(agent_id.encode()), 4) + agent_id.encode()
    data += encode_le(len(entry["keys"]), 4)
    for key in entry["keys"]:
        data += bytes.fromhex(key["encryption_key"]) + encode_le(key["first_time_ms"])
    return data


def encode_optional_keys(owners: list[Json], number_name: str, number_length: int, key_name: str) -> bytes:
    return b"".join(
        owner[number_name].to_bytes(number_length) + bytes.fromhex(owner[key_name])
        for owner in owners
        if key_name in owner
    )


def encode_network_fields(document: Json) -> bytes:
    data = PARAMETERS.pack(*(document["parameters"][name] for name in PARAMETER_NAMES))
    if (quota := document["parameters"].get("permanent_id_quota")) is not None:
        data += quota.to_bytes(8)
    if settlement := document["parameters"].get("settlement"):
        data += compute_initial_settlement_hash(settlement)
    if document["parameters"].get("salts_agent_records"):
        data += compute_hash(Domain.SALTS_AGENT_RECORDS.tag)
    data += bytes.fromhex(document["coin_public_key"]) + len(document["validators"]).to_bytes(4)
    for validator in document["validators"]:
        data += bytes.fromhex(validator["public_key"] + validator["coin_public_share"])
        data += encode_text(validator["region"], 1) + encode_text(validator["address"], 1)
    data += len(document["members"]).to_bytes(4)
    for member in document["members"]:
        data += member["id"].to_bytes(4) + bytes.fromhex(member["public_key"])
    for domain, entries in (
        ("delmora/v4/directory", b"".join(map(encode_directory_entry, document["members"]))),
        ("delmora/v4/previous-keys", encode_optional_keys(document["members"], "id", 4, "previous_key")),
        (
            "delmora/v4/governance-keys",
            encode_optional_keys(document["validators"], "index", 2, "governance_key"),
        ),
    ):
        if entries:
            data += compute_hash(encode_text(domain, 1) + entries)
    return data


def get_protocol_version(document: Json) -> int:
    """A genesis file and a served configuration name the field differently."""
    return int(document.get("protocol_version") or document["version"])


def compute_network_id(genesis: Json) -> bytes:
    tag = encode_text(f"delmora/v{get_protocol_version(genesis)}/genesis", 1)
    return compute_hash(tag + encode_network_fields(genesis))


def is_valid_signature(public_key: bytes | None, message: bytes, signature: bytes) -> bool:
    if public_key is None:
        return False
    try:
        VerifyKey(public_key).verify(message, signature)
    except (BadSignatureError, ValueError):
        return False
    return True


class Configuration:
    """The parameters and keys of the slots from `first_slot` on. The genesis is number 0."""

    def __init__(self, document: Json) -> None:
        self.document = document
        self.network_id = bytes.fromhex(document["network_id"])
        self.number: int = document.get("number", 0)
        self.first_slot: int = document.get("first_slot", 1)
        self.protocol_version = get_protocol_version(document)
        parameters = document["parameters"]
        self.genesis_time_ms: int = parameters["genesis_time_ms"]
        self.slot_interval_ms: int = parameters["slot_interval_ms"]
        self.max_block_bytes: int = parameters["max_block_bytes"]
        self.window: int = parameters["window"]
        self.backup_views: int = parameters["backup_views"]
        self.deduplication_window_ms: int = parameters["deduplication_window_ms"]
        self.permanent_id_quota: int = parameters.get("permanent_id_quota", DEFAULT_QUOTA)
        self.salts_agent_records: bool = parameters.get("salts_agent_records", False)
        self.validator_keys = {v["index"]: bytes.fromhex(v["public_key"]) for v in document["validators"]}
        self.approval_keys = {
            v["index"]: bytes.fromhex(v.get("governance_key", v["public_key"]))
            for v in document["validators"]
        }
        self.members: list[int] = [member["id"] for member in document["members"]]
        self.debtor_keys = {
            member["id"]: [
                bytes.fromhex(member[name]) for name in ("public_key", "previous_key") if name in member
            ]
            for member in document["members"]
            if not member.get("is_suspended")
        }
        self.max_faulty = (len(self.validator_keys) - 1) // 3
        self.quorum = len(self.validator_keys) - self.max_faulty

    @classmethod
    def load_genesis(cls, path: Path) -> Self:
        genesis = json.loads(path.read_bytes())
        if genesis.get("version") not in (2, 3, 4):
            raise ValueError(f"{path} has version {genesis.get('version')}, expected 2 to 4")
        if compute_network_id(genesis).hex() != genesis["network_id"]:
            raise ValueError(f"{path}: network_id is not the hash of the other fields")
        return cls(genesis)

    def compute_hash(self) -> bytes:
        if self.number == 0:
            return self.network_id
        document, version_2_slot = self.document, 1
        return compute_hash(
            Domain.CONFIGURATION.tag
            + self.network_id
            + struct.pack(">QQIQ", self.number, self.first_slot, self.protocol_version, version_2_slot)
            + encode_network_fields(document)
            + b"".join(index.to_bytes(2) for index in self.validator_keys)
            + bytes(member not in self.debtor_keys for member in self.members)
        )

    def apply_amendment(self, amendment: Json) -> "Configuration":
        members = {member["id"]: member for member in self.document["members"] + amendment["members"]}
        parameters = {name: amendment[name] for name in ("max_block_bytes", "deduplication_window_ms")}
        changes = {
            "number": self.number + 1,
            "first_slot": amendment["first_slot"],
            "protocol_version": amendment["protocol_version"],
            "parameters": self.document["parameters"] | parameters,
            "members": [members[member] for member in sorted(members)],
        }
        return Configuration(self.document | changes | (amendment.get("validator_set") or {}))

    def encode_signed_message(self, domain: Domain, payload: bytes) -> bytes:
        return domain.tag + self.network_id + payload

    def sign_transfer(self, transfer: Json, key: SigningKey) -> Json:
        message = self.encode_signed_message(Domain.TRANSFER, encode_transfer_body(transfer))
        return transfer | {"signature": key.sign(message).signature.hex()}

    def sign_bundle(self, transfers: list[Json], key: SigningKey) -> list[Json]:
        leaves = [compute_hash(encode_transfer_body(transfer)) for transfer in transfers]
        unsigned = Bundle(compute_merkle_root(leaves, BUNDLE_NODE_TAG), len(leaves), b"")
        message = self.encode_signed_message(Domain.BUNDLE, unsigned.encode_payload())
        bundle = unsigned._replace(signature=key.sign(message).signature)
        fields = {"signature": bundle.signature.hex(), "transfer_count": len(leaves)}
        signed = []
        for index, transfer in enumerate(transfers):
            position = {"index": index, "path": [node.hex() for node in compute_bundle_path(leaves, index)]}
            signed.append(
                transfer | {"signature": bundle.compute_tag(index).hex(), "bundle": fields | position}
            )
        return signed

    def is_signed_by_debtor(self, transfer: SignedBody) -> bool:
        body, signature, bundle = transfer
        domain, payload = Domain.TRANSFER, body
        if bundle:
            domain, payload, signature = Domain.BUNDLE, bundle.encode_payload(), bundle.signature
        keys = self.debtor_keys.get(int.from_bytes(body[:4]), [])
        return any(
            is_valid_signature(key, self.encode_signed_message(domain, payload), signature) for key in keys
        )

    def get_required_signer_count(self, domain: Domain) -> int:
        """The checker accepts attestations only of absences."""
        return self.quorum if domain in (Domain.COMMIT, Domain.ATTESTATION) else self.max_faulty + 1

    def find_signature_error(self, domain: Domain, payload: bytes, signatures: Signatures) -> str | None:
        required_count = self.get_required_signer_count(domain)
        signer_count = len({validator for validator, _ in signatures})
        if signer_count != len(signatures):
            return "repeats a signer"
        if signer_count < required_count:
            return f"has {signer_count} signatures, expected at least {required_count}"
        message = self.encode_signed_message(domain, payload)
        for validator, signature in signatures:
            if not is_valid_signature(self.validator_keys.get(validator), message, signature):
                return f"has an invalid signature of validator {validator} in configuration {self.number}"
        return None


class ConfigurationHistory:
    """The genesis and each configuration that a chain of verified proofs leads to."""

    def __init__(self, genesis: Configuration) -> None:
        self.genesis = genesis
        self.configurations = [genesis]

    def get_configuration(self, slot: int) -> Configuration:
        return next((c for c in reversed(self.configurations) if c.first_slot <= slot), self.genesis)

    def get_latest_configuration(self, slot: int) -> Configuration:
        """Returns the configuration that the execution of `slot` commits to, which may not be in force."""
        return self.get_configuration(slot + self.genesis.window + 1)

    def append_proof(self, proof: Json) -> None:
        """Raises ValueError unless `proof` leads from the latest configuration to the next."""
        previous = self.configurations[-1]
        header, certificate = Header.from_json(proof["header"]), Certificate.from_json(proof["certificate"])
        configuration, commitment = previous.apply_amendment(proof["amendment"]), proof["commitment"]
        payload = certificate.encode_payload()
        if not certificate.names_header(header):
            raise ValueError("the certificate is for another header")
        if error := previous.find_signature_error(Domain.COMMIT, payload, certificate.signatures):
            raise ValueError(f"the certificate {error}")
        if compute_committed_chain_hash(commitment, bytes.fromhex(proof["block_hash"])) != header.anchor:
            raise ValueError("the commitment does not yield the header's anchor")
        if configuration.compute_hash().hex() != commitment["summary"]["configuration_hash"]:
            raise ValueError("the amendment does not yield configuration_hash")
        if configuration.first_slot != header.slot + 1:
            raise ValueError(f"first_slot is {configuration.first_slot}, expected {header.slot + 1}")
        self.configurations.append(configuration)
