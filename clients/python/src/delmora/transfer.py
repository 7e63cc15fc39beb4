"""Transfers and their signatures."""

import re
import secrets
import struct
import time
import unicodedata
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import lru_cache
from typing import Self
from uuid import UUID

from iso4217 import Currency
from nacl.signing import SigningKey

from .bundle import MAX_BUNDLE_TRANSFERS, TAG_SUFFIX, Bundle, is_run
from .codec import Reader, VerificationError, compute_hash, encode_text, is_signature_valid, require
from .deadline import check_deadline, compute_deadline_ms
from .genesis import Genesis

FIXED_FIELDS = struct.Struct(">I16sIQ3sQ")
EXPIRY = slice(FIXED_FIELDS.size - 8, FIXED_FIELDS.size)
CURRENCY_CODES = frozenset(currency.code for currency in Currency)
DOMAIN = encode_text("delmora/v1/transfer")
INTEGER_BITS = {"debtor_member": 32, "creditor_member": 32, "amount_minor": 64, "expires_at_ms": 64}
MAX_TEXT_BYTES = {"debtor_account": 255, "creditor_account": 255, "remittance": 4096}
HYPHENATED_UUID = "[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}"
UUID_PATTERN = re.compile(rf"[0-9a-fA-F]{{32}}|(urn:uuid:)?{HYPHENATED_UUID}|\{{{HYPHENATED_UUID}\}}")
MAX_GENERATED_ID_COUNT = 100_000

# Recent results of generate_transfer_id. None of them had a use before its own time.
generated_ids: set[bytes] = set()
load_signing_key = lru_cache(maxsize=16)(SigningKey)


class MembershipError(ValueError):
    """The latest proved configuration does not admit a member or its key."""


def find_member_defect(genesis: Genesis, debtor_member: int, creditor_member: int) -> str | None:
    configuration = genesis.configuration
    for name, member in (("debtor_member", debtor_member), ("creditor_member", creditor_member)):
        if member not in configuration.member_keys:
            return f"{name} {member} does not exist in configuration {configuration.number}"
    if debtor_member in configuration.suspended_members:
        return f"debtor_member {debtor_member} is suspended in configuration {configuration.number}"
    return None


def generate_transfer_id() -> UUID:
    """Return a UUIDv7. Validators index ascending ids faster than random ones."""
    milliseconds, fraction = divmod(time.time_ns() * 4096 // 1_000_000, 4096)
    id = UUID(int=milliseconds << 80 | 7 << 76 | fraction << 64 | 2 << 62 | secrets.randbits(62))
    if len(generated_ids) >= MAX_GENERATED_ID_COUNT:
        generated_ids.clear()
    generated_ids.add(id.bytes)
    return id


def derive_transfer_id(reference: str, *, ignore_leading_zeros: bool = False) -> UUID:
    """Return the id that `delmora transfer` gives to a value of the `id` column: a UUID itself, or a hash.

    "0777" and "777" have one id, so the first is refused unless `ignore_leading_zeros`.
    So is a reference whose id would depend on the client or on its Unicode version.
    """
    text = unicodedata.normalize("NFC", " ".join(filter(None, re.split(r"[^\S\x1c-\x1f]", reference))))
    if not text:
        raise ValueError(f"reference is {reference!r}, expected text that is not blank")
    if UUID_PATTERN.fullmatch(text):
        return UUID(text)
    if re.fullmatch("0[0-9]+", text):
        if not ignore_leading_zeros:
            raise ValueError(
                f"reference {reference!r} is ambiguous: leading zeros are not part of an id. If that is intended, "
                "as for a reference that was used before, pass ignore_leading_zeros=True; "
                "only if it was never submitted, add a prefix"
            )
        text = text.lstrip("0") or "0"
    digest = int.from_bytes(compute_hash(encode_text("delmora/v1/reference-id") + text.encode())[:16])
    id = UUID(int=digest & ~(15 << 76 | 3 << 62) | 8 << 76 | 2 << 62)
    if UUID_PATTERN.fullmatch(text.lower()):
        cause = "its urn:uuid: prefix is not in lower case"
    elif unassigned := [character for character in text if unicodedata.category(character) == "Cn"]:
        cause = f"U+{ord(unassigned[0]):04X} is not assigned in Unicode {unicodedata.unidata_version}"
    else:
        return id
    raise ValueError(
        f"reference {reference!r} may have another id in `delmora transfer`, because {cause}; "
        f"use the UUID under which it was first submitted, which for this interpreter is {id}"
    )


@dataclass(frozen=True, kw_only=True, slots=True)
class Transfer:
    """The body of a transfer. It takes effect at most once for each `id` and `expires_at_ms`."""

    debtor_member: int
    creditor_member: int
    amount_minor: int
    currency: str
    id: UUID = field(default_factory=generate_transfer_id)
    expires_at_ms: int = 0
    debtor_account: str = ""
    creditor_account: str = ""
    remittance: str = ""

    def encode(self) -> bytes:
        """Return the signed form of the body, or raise ValueError that names the invalid field."""
        if not isinstance(self.id, UUID):
            raise ValueError(f"id is {self.id!r}, expected a UUID; derive_transfer_id converts a reference")
        for name, bit_count in INTEGER_BITS.items():
            value = getattr(self, name)
            if type(value) is not int or not 0 <= value < 1 << bit_count:
                raise ValueError(f"{name} is {value!r}, expected an integer from 0 to 2**{bit_count} - 1")
        for name, limit in MAX_TEXT_BYTES.items():
            if not isinstance(text := getattr(self, name), str):
                raise ValueError(f"{name} is {text!r}, expected a string")
            if len(text.encode()) > limit:
                raise ValueError(f"{name} exceeds the limit of {limit} UTF-8 bytes")
        if not isinstance(self.currency, str) or not re.fullmatch("[A-Z]{3}", self.currency):
            raise ValueError(f"currency is {self.currency!r}, expected three capital letters")
        numbers = (self.creditor_member, self.amount_minor, self.currency.encode(), self.expires_at_ms)
        texts = encode_text(self.debtor_account) + encode_text(self.creditor_account) + encode_text(self.remittance, 2)
        return FIXED_FIELDS.pack(self.debtor_member, self.id.bytes, *numbers) + texts

    def require_deadline_ms(self, genesis: Genesis) -> int:
        """Return the deadline, or raise ValueError: one from the clock would let a later repeat pay again."""
        if (deadline_ms := compute_deadline_ms(genesis, self.id.bytes, self.expires_at_ms)) is None:
            raise ValueError(
                f"id {self.id} is not a UUIDv7, so the transfer needs expires_at_ms: set it to "
                "compute_expiry_ms(genesis, date) with the payment's date, which every repeat must keep"
            )
        return deadline_ms

    def sign(self, genesis: Genesis, secret_key: bytes) -> "SignedTransfer":
        """Sign with the debtor's 32-byte Ed25519 seed. The transfer needs `expires_at_ms` or a UUIDv7 id."""
        return sign_transfers(genesis, [self], {self.debtor_member: secret_key})[0]

    def encode_for_signing(self, genesis: Genesis, secret_keys: Mapping[int, bytes]) -> bytes:
        """Return the body, or raise ValueError if validators would refuse it."""
        if self.debtor_member not in secret_keys:
            raise ValueError(f"no key for debtor_member {self.debtor_member} is configured")
        body, key = self.encode(), load_signing_key(secret_keys[self.debtor_member])
        if self.currency not in CURRENCY_CODES:
            raise ValueError(f"currency {self.currency!r} is not a current ISO 4217 code")
        check_deadline(genesis, self.require_deadline_ms(genesis))
        if genesis.configuration.member_keys.get(self.debtor_member) != bytes(key.verify_key):
            raise MembershipError(f"secret_key is not the key of debtor_member {self.debtor_member}")
        if cause := find_member_defect(genesis, self.debtor_member, self.creditor_member):
            raise MembershipError(cause)
        return body


def find_body_end(data: bytes, offset: int) -> int:
    end = offset + FIXED_FIELDS.size
    try:
        end += 1 + data[end]
        end += 1 + data[end]
        return end + 2 + (data[end] << 8 | data[end + 1])
    except IndexError:
        raise VerificationError(f"data ends at {len(data)} bytes, inside a transfer") from None


def read_body(reader: Reader) -> bytes:
    body = reader.read_bytes(find_body_end(reader.data, reader.offset) - reader.offset)
    if not (body[32:35].isalpha() and body[32:35].isupper()):
        raise VerificationError(f"currency {body[32:35]!r} is not three capital letters")
    # A short body whose texts and their lengths are ASCII is valid.
    if len(body) > MAX_TEXT_BYTES["remittance"] or not body[FIXED_FIELDS.size :].isascii():
        try:
            EncodedBody(body).decode_body().encode()
        except ValueError as error:
            raise VerificationError(f"a transfer is malformed: {error}") from None
    return body


@dataclass(frozen=True, slots=True)
class EncodedBody:
    """A transfer's body in wire form. `decode_body` gives all fields; the properties are faster for totals."""

    body: bytes

    @property
    def debtor_member(self) -> int:
        return int.from_bytes(self.body[:4])

    @property
    def id(self) -> UUID:
        return UUID(bytes=self.body[4:20])

    @property
    def expires_at_ms(self) -> int:
        return int.from_bytes(self.body[EXPIRY])

    @property
    def creditor_member(self) -> int:
        return int.from_bytes(self.body[20:24])

    @property
    def amount_minor(self) -> int:
        return int.from_bytes(self.body[24:32])

    @property
    def currency(self) -> str:
        return self.body[32:35].decode()

    def decode_body(self) -> Transfer:
        reader = Reader(self.body)
        debtor, id_bytes, creditor, amount, currency, expiry = FIXED_FIELDS.unpack(reader.read_bytes(FIXED_FIELDS.size))
        return Transfer(
            debtor_member=debtor,
            id=UUID(bytes=id_bytes),
            creditor_member=creditor,
            amount_minor=amount,
            currency=currency.decode(),
            expires_at_ms=expiry,
            debtor_account=reader.read_prefixed(1).decode(),
            creditor_account=reader.read_prefixed(1).decode(),
            remittance=reader.read_prefixed(2).decode(),
        )

    def get_key(self) -> bytes:
        """Return `debtor_member` and `id`, as a lookup request encodes them."""
        return self.body[:20]

    def get_claim(self) -> bytes:
        """Return the key and `expires_at_ms`, which a proof of absence covers."""
        return self.get_key() + self.body[EXPIRY]

    def get_deadline_ms(self, genesis: Genesis) -> int | None:
        """Return the last block timestamp at which the transfer can take effect."""
        return compute_deadline_ms(genesis, self.body[4:20], self.expires_at_ms)

    def is_same_payment(self, other: "EncodedBody") -> bool:
        """Return whether the bodies are equal apart from `expires_at_ms`."""
        return all(self.body[part] == other.body[part] for part in (slice(EXPIRY.start), slice(EXPIRY.stop, None)))


@dataclass(frozen=True, slots=True)
class SignedTransfer(EncodedBody):
    """A transfer in wire form. With a `bundle`, which holds the debtor's signature, `signature` is its bundle tag."""

    signature: bytes
    bundle: Bundle | None = field(default=None, compare=False, repr=False)
    bundle_index: int = field(default=0, compare=False, repr=False)

    @classmethod
    def from_bundle(cls, bundle: Bundle, index: int, body: bytes) -> Self:
        return cls(body, bundle.build_tag(index), bundle, index)

    @classmethod
    def read_item(cls, reader: Reader) -> list[Self]:
        """Read a singly signed transfer, or a run of a bundle."""
        if not is_run(reader):
            transfer = cls(read_body(reader), reader.read_bytes(64))
            require(not transfer.signature.endswith(TAG_SUFFIX), "a single transfer's signature is a bundle tag")
            return [transfer]
        bundle, bodies = Bundle.read_run(reader, read_body)
        return [cls.from_bundle(bundle, index, body) for index, body in bodies.items()]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        transfers = cls.read_item(reader)
        require(len(transfers) == 1, "a run has several transfers, expected one")
        return transfers[0]

    @classmethod
    def decode(cls, data: bytes) -> Self:
        transfer = cls.read(reader := Reader(data))
        reader.require_end()
        return transfer

    def encode(self) -> bytes:
        """Return the bytes to store for a retry."""
        return encode_transfers([self])

    def is_signed_by(self, genesis: Genesis, public_key: bytes) -> bool:
        network_id = genesis.network_id
        message = self.bundle.build_signed_message(network_id) if self.bundle else DOMAIN + network_id + self.body
        return is_signature_valid(public_key, message, (self.bundle or self).signature)

    def find_defect(self, genesis: Genesis) -> str | None:
        """Return why the latest proved configuration does not admit these bytes, if so. Another one may."""
        if cause := find_member_defect(genesis, self.debtor_member, self.creditor_member):
            return cause
        configuration = genesis.configuration
        if not self.is_signed_by(genesis, configuration.member_keys[self.debtor_member]):
            return f"the signature is not by the current key of debtor_member {self.debtor_member}"
        if configuration.protocol_version > 1 and self.get_deadline_ms(genesis) is None:
            return "the transfer has no deadline; set expires_at_ms or use a UUIDv7 id"
        return None


def sign_transfers(
    genesis: Genesis, transfers: Iterable[Transfer], secret_keys: Mapping[int, bytes]
) -> list[SignedTransfer]:
    """Like `Transfer.sign` for each transfer, with one signature for up to 128 transfers of a debtor."""
    bodies: list[bytes] = []
    positions: defaultdict[int, list[int]] = defaultdict(list)
    for transfer in transfers:
        bodies.append(transfer.encode_for_signing(genesis, secret_keys))
        positions[transfer.debtor_member].append(len(bodies) - 1)
    bundle_size = MAX_BUNDLE_TRANSFERS if genesis.configuration.protocol_version > 1 else 1
    signed: dict[int, SignedTransfer] = {}
    for debtor, debtor_positions in positions.items():
        key = load_signing_key(secret_keys[debtor])
        for start in range(0, len(debtor_positions), bundle_size):
            chunk = debtor_positions[start : start + bundle_size]
            signed.update(zip(chunk, sign_bodies(genesis, [bodies[position] for position in chunk], key), strict=True))
    return [signed[position] for position in range(len(bodies))]


def sign_bodies(genesis: Genesis, bodies: list[bytes], key: SigningKey) -> list[SignedTransfer]:
    """Compute one signature. That of a lone body is a single one, which is shorter."""
    if len(bodies) == 1:
        return [SignedTransfer(bodies[0], key.sign(DOMAIN + genesis.network_id + bodies[0]).signature)]
    bundle = Bundle.from_proof(len(bodies), dict(enumerate(bodies)), [], b"")
    bundle = replace(bundle, signature=key.sign(bundle.build_signed_message(genesis.network_id)).signature)
    return [SignedTransfer.from_bundle(bundle, index, body) for index, body in enumerate(bodies)]


def encode_transfers(transfers: Iterable[SignedTransfer]) -> bytes:
    """Concatenate `transfers`, with adjacent ones of a bundle as one run."""
    runs: list[list[SignedTransfer]] = []
    for transfer in transfers:
        last = runs[-1][-1] if runs and transfer.bundle else None
        if last and transfer.bundle is last.bundle and transfer.bundle_index > last.bundle_index:
            runs[-1].append(transfer)
        else:
            runs.append([transfer])
    parts: list[bytes] = []
    for run in runs:
        if bundle := run[0].bundle:
            parts += bundle.encode_run_head([item.bundle_index for item in run]), *(item.body for item in run)
        else:
            parts += run[0].body, run[0].signature
    return b"".join(parts)
