"""The receipt files of `delmora transfer submit --receipts` and `delmora verify --receipts`."""

import json
from collections.abc import Iterable, Iterator
from dataclasses import asdict, replace
from os import PathLike
from typing import TextIO
from uuid import UUID

from .bundle import Bundle
from .codec import Reader, VerificationError, decode_hex, require
from .genesis import Genesis
from .history import add_proofs
from .json_form import RECEIPT, Json
from .receipt import Receipt
from .transfer import SignedTransfer, Transfer

VERSION = 2
INCLUSION_ONLY = (
    "a version 1 receipt proves only that a block includes the transfer; "
    "`delmora transfer status FILE --receipts NEW_FILE` fetches receipts that prove its effect"
)


def format_transfer(transfer: SignedTransfer) -> Json:
    body = transfer.decode_body()
    texts = {"id": str(body.id), "amount_minor": str(body.amount_minor), "signature": transfer.signature.hex()}
    document = asdict(body) | texts
    if bundle := transfer.bundle:
        document["bundle"] = {
            "signature": bundle.signature.hex(),
            "transfer_count": bundle.transfer_count,
            "index": transfer.bundle_index,
            "path": [node.hex() for node in bundle.build_proof([transfer.bundle_index])],
        }
    return document


def parse_transfer(document: Json) -> SignedTransfer:
    signature, fields = decode_hex(document.pop("signature"), 64), document.pop("bundle", None)
    document |= {"id": UUID(document["id"]), "amount_minor": int(document["amount_minor"], 10)}
    body = Transfer(**document).encode()
    if fields is None:
        return SignedTransfer(body, signature)
    index, path = fields["index"], [decode_hex(node, 32) for node in fields["path"]]
    bundle = Bundle.from_proof(fields["transfer_count"], {index: body}, path, decode_hex(fields["signature"], 64))
    require(signature == bundle.build_tag(index), "signature is not the bundle tag that the fields and bundle yield")
    return SignedTransfer.from_bundle(bundle, index, body)


def write_receipts(file: TextIO, proofs: Iterable[tuple[SignedTransfer, Receipt]]) -> None:
    """Write one line per transfer, with the configuration proofs that no earlier line of this call has."""
    proof_count = 0
    for transfer, receipt in proofs:
        line: Json = {
            "version": VERSION,
            "transfer": format_transfer(transfer),
            "receipt": RECEIPT.read_json(Reader(receipt.encode())),
        }
        if new_proofs := receipt.configuration_proofs[proof_count:]:
            line["configuration_proofs"], proof_count = new_proofs, proof_count + len(new_proofs)
        file.write(json.dumps(line, separators=(",", ":")) + "\n")


def read_receipts(genesis: Genesis, path: str | PathLike[str]) -> Iterator[tuple[SignedTransfer, Receipt]]:
    """Yield each line's transfer and receipt after verifying them offline, or raise VerificationError."""
    with open(path, "rb") as file:
        for line_number, line in enumerate(file, 1):
            if not line.strip():
                continue
            try:
                document = json.loads(line)
                require(document["version"] != 1, INCLUSION_ONLY)
                require(document["version"] == VERSION, f"version {document['version']!r} is not supported")
                transfer = parse_transfer(document["transfer"])
                receipt = Receipt.decode(RECEIPT.encode_json(document["receipt"]))
                add_proofs(genesis, document.get("configuration_proofs", ()))
                receipt.verify(genesis, transfer)
            except (ValueError, KeyError, TypeError, AttributeError, OverflowError) as error:
                raise VerificationError(f"{path}: line {line_number}: {error!r}") from error
            yield transfer, replace(receipt, configuration_proofs=genesis.configuration_proofs)
