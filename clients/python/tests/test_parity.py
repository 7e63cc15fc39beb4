"""Compares the decoders and verifiers with the Rust ones on mutated responses.

Python may raise only VerificationError. The oracle is crates/types/examples/check_responses.rs.
"""

import json
import os
import subprocess
from contextlib import suppress
from copy import deepcopy
from functools import partial
from pathlib import Path
from random import Random

import httpx
import pytest
from nacl.signing import SigningKey

from delmora import Client, Genesis, SignedTransfer, Transfer, VerificationError, sign_transfers
from delmora.block import Block
from delmora.certificate import verify_chain_proof
from delmora.codec import Reader
from delmora.history import add_proofs, decode_proof_page
from delmora.json_form import RECEIPT
from delmora.pool import BINARY_TYPE, RESULTS_TYPE
from delmora.receipt_file import format_transfer
from delmora.response import decode_answers
from delmora.statement import StatementStream
from delmora.transfer import encode_transfers, sign_bodies

ROOT = Path(__file__).parents[3]
SAMPLE = ROOT / "crates/banking/tests/samples/v2"
SEED = 26
RANDOM_MUTATION_COUNT = 1000


def run_oracle(genesis_path, request, bodies):
    oracle = Path(os.environ["DELMORA_BINARY"]).parent / "examples/check_responses"
    if not oracle.exists():
        subprocess.run(["cargo", "build", "-p", "delmora-types", "--example", oracle.name], cwd=ROOT, check=True)
    lines = "\n".join(json.dumps(request | {"body": body.hex()}) for body in bodies)
    output = subprocess.run([oracle, genesis_path], input=lines, stdout=subprocess.PIPE, text=True, check=True).stdout
    return [json.loads(line) for line in output.splitlines()]


def assert_parity(genesis_path, request, check_response, bodies):
    """The first of `bodies` is the unchanged response."""
    expected = run_oracle(genesis_path, request, bodies)
    assert expected[0] and None in expected
    for body, proved in zip(bodies, expected, strict=True):
        try:
            actual = check_response(body)
        except VerificationError:
            actual = None
        assert actual == proved, f"{body.hex()} is a mutation of {bodies[0].hex()}"


def mutate_bytes(data):
    """Yield `data` with each small byte, which may be a tag or a length, changed, and with random changes."""
    yield from (data + b"\0", data + bytes(8), data[:-1])
    for offset, byte in enumerate(data):
        head, tail = data[:offset], data[offset + 1 :]
        if byte <= 4:
            yield from (head + bytes([value]) + tail for value in (byte ^ 1, 2, 255) if value != byte)
        if byte and data[offset - 3 : offset] == bytes(3):
            # Pads a field that has a length prefix, such as a signer bitmap.
            yield head + bytes([(byte + 1) % 256]) + tail[:byte] + b"\0" + tail[byte:]
    random = Random(SEED)
    for _ in range(RANDOM_MUTATION_COUNT):
        offset, removed_count = random.randrange(len(data)), random.choice([0, 1, 1, 1, 31])
        inserted = random.choice([b"", random.randbytes(1), random.randbytes(1), b"\xff" * removed_count])
        yield data[:offset] + inserted + data[offset + removed_count :]


def join_frames(frames):
    return b"".join(len(frame).to_bytes(4) + frame for frame in frames)


def split_frames(body):
    reader, frames = Reader(body), []
    while not reader.is_finished():
        frames.append(reader.read_prefixed())
    return frames


def mutate_frames(frames):
    for index, frame in enumerate(frames):
        replacements = [[], [frame, frame], *([mutated] for mutated in mutate_bytes(frame))]
        yield from (join_frames([*frames[:index], *items, *frames[index + 1 :]]) for items in replacements)


def fetch_body(devnet, path, content=None, media_type=BINARY_TYPE):
    headers = {"Accept": media_type, "Content-Type": BINARY_TYPE}
    method, url = "POST" if content else "GET", devnet.urls[0] + path
    response = httpx.request(method, url, content=content, headers=headers, trust_env=False, timeout=60)
    return response.raise_for_status().content


@pytest.fixture(scope="module")
def paid(devnet):
    """A bundle of three transfers and a single one, with their slots."""
    bodies = [Transfer(debtor_member=0, creditor_member=1, amount_minor=5, currency="EUR") for _ in range(3)]
    transfers = [*sign_transfers(devnet.genesis, bodies, devnet.secret_keys), devnet.sign_transfer()]
    with Client(devnet.genesis, devnet.urls[:1]) as client:
        return transfers, sorted({result.receipt.header.slot for result in client.submit_transfers(transfers)})


def check_results(genesis, submitted, body):
    results = []
    for answer, transfer in zip(decode_answers(body, len(submitted)), submitted, strict=True):
        transfer, receipt = answer.transfer or transfer, None
        with suppress(VerificationError):
            if answer.receipt and answer.receipt.verify(genesis, transfer):
                receipt = RECEIPT.read_json(Reader(answer.receipt.encode()))
        results.append([answer.status.value, transfer.encode().hex(), receipt, answer.absence is not None])
    return results


@pytest.mark.parametrize("is_lookup", [False, True])
def test_results(devnet, paid, is_lookup):
    transfers = [*paid[0][1:], devnet.sign_transfer(expires_at_ms=1)]
    if is_lookup:
        path, content = "/v1/lookups?deadlines=true&receipts=true", b"".join(item.get_claim() for item in transfers)
    else:
        path, content = "/v1/transfers?timeout_ms=10000", encode_transfers(transfers)
    body = fetch_body(devnet, path, content, RESULTS_TYPE)
    request = {"kind": "results", "submitted": list(map(format_transfer, transfers))}
    check_response = partial(check_results, devnet.genesis, transfers)
    assert_parity(devnet.directory / "genesis.json", request, check_response, [body, *mutate_bytes(body)])


def test_results_without_a_table(tmp_path):
    """Validators of release 0.2.0 send each receipt's paths, and each transfer with its own bundle proof."""
    vector = json.loads((ROOT / "crates/types/tests/vector.json").read_text())
    (tmp_path / "genesis.json").write_text(json.dumps(vector["genesis"]))
    genesis, transfer = (
        Genesis.from_json(vector["genesis"]),
        SignedTransfer.decode(bytes.fromhex(vector["transfer_hex"])),
    )
    bundled = sign_bodies(genesis, [transfer.body] * 3, SigningKey(bytes(32)))
    results = [bytes(5) + b"\1" + len(item.encode()).to_bytes(4) + item.encode() + bytes(6) for item in bundled]
    body = (5).to_bytes(4) + b"".join(results) + bytes.fromhex(vector["results_v1_hex"])[4:]
    request = {"kind": "results", "submitted": [vector["transfer"]] * 5}
    check_response = partial(check_results, genesis, [transfer] * 5)
    assert_parity(tmp_path / "genesis.json", request, check_response, [body, *mutate_bytes(body)])


def check_blocks(genesis, body):
    links = []
    for frame in map(Reader, split_frames(body)):
        if frame.read_flag():
            slot, chain_hash = verify_chain_proof(genesis, frame)
        else:
            block = Block.read_certified(genesis, frame)
            slot, chain_hash = block.header.slot, block.chain_hash
        links.append([slot, chain_hash.hex()])
    return links


def test_blocks(devnet, paid):
    slot = paid[1][0]
    frames = split_frames(fetch_body(devnet, f"/v1/blocks?proofs=true&from={slot}&to={slot}"))
    frames = [frames[0], frames[-1]]
    bodies = [join_frames(frames), *mutate_frames(frames)]
    assert_parity(devnet.directory / "genesis.json", {"kind": "blocks"}, partial(check_blocks, devnet.genesis), bodies)


def test_statement(devnet, paid):
    first_slot, last_slot = paid[1][0], paid[1][-1]

    def check_statement(body):
        bodies = []
        for part in StatementStream(devnet.genesis, iter([body]), 60).read_parts(1, first_slot, last_slot):
            bodies += [transfer.body.hex() for slot in part.slots for transfer in slot.transfers]
            if part.last_slot == last_slot:
                return bodies

    body = fetch_body(devnet, f"/v1/members/1/statement?from={first_slot}&to={last_slot}")
    request = {"kind": "statement", "range": {"member": 1, "from": first_slot, "to": last_slot}}
    bodies = [body, *mutate_frames(split_frames(body))]
    assert_parity(devnet.directory / "genesis.json", request, check_statement, bodies)


def list_replacements(value):
    if isinstance(value, bool):
        return [int(value), not value]
    if isinstance(value, int):
        return [float(value), bool(value), str(value), value + 1, -1, 1 << 64]
    if isinstance(value, str):
        return [value + " ", value[:2] + " " + value[2:], value.upper(), "\ud800"]
    if isinstance(value, list):
        return [value + value[:1], value[::-1], [], {}, ""]
    return [value | {"unknown": 1}, value | {"is_suspended": 0}] if value else [0, False, {}]


def mutate_json(value):
    """Yield copies of `value` in which one nested value is replaced or removed."""
    yield from (None, *list_replacements(value))
    for key in value if isinstance(value, dict) else range(len(value[:1])) if isinstance(value, list) else ():
        for item in mutate_json(value[key]):
            copy = deepcopy(value)
            copy[key] = item
            yield copy
        if isinstance(value, dict):
            yield {name: item for name, item in value.items() if name != key}


def test_configuration_proofs():
    def check_proofs(body):
        genesis = Genesis.load(SAMPLE / "genesis.json")
        for proof in decode_proof_page(body)[0]:
            known_number = genesis.configuration.number
            add_proofs(genesis, [proof])
            if genesis.configuration.number == known_number:
                raise VerificationError("the proof is repeated")
        return genesis.configuration_proofs

    proofs = [json.loads(path.read_text())["proof"] for path in sorted(SAMPLE.glob("state/configurations/*/*.json"))]
    pages = [{"proofs": proofs, "has_more": False}, *mutate_json({"proofs": proofs, "has_more": False})]
    pages += [{"proofs": [*proofs[:-1], proof], "has_more": False} for proof in mutate_json(proofs[-1])]
    bodies = [json.dumps(page).encode() for page in pages]
    bodies += [bodies[0].replace(b'"view": ', b'"view": 9, "view": '), bodies[0].decode().encode("utf-16")]
    assert_parity(SAMPLE / "genesis.json", {"kind": "proofs"}, check_proofs, bodies)
