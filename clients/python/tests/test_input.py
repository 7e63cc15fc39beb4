"""References and dates that would pay twice or early."""

import json
from datetime import UTC, datetime, timedelta
from pathlib import Path
from uuid import UUID

import pytest

from delmora import compute_expiry_ms, derive_transfer_id

UUID_TEXT = "1194C1A0-7E5B-4C3E-9F10-3D2A5B6C7D8E"


@pytest.mark.parametrize("reference", [f"URN:UUID:{UUID_TEXT}", f"urn:UUID:{UUID_TEXT}", "INV-\U00050000"])
def test_a_reference_whose_id_depends_on_the_client_is_refused(reference):
    with pytest.raises(ValueError, match="may have another id"):
        derive_transfer_id(reference)


def test_other_references_keep_their_ids():
    assert derive_transfer_id(f"urn:uuid:{UUID_TEXT}") == UUID(UUID_TEXT)
    assert derive_transfer_id("INV-7") == UUID("9b4dbd67-7833-803b-a3dd-ce69c5eb7131")
    assert len({derive_transfer_id(reference) for reference in ("INV(2)", "A+B", "請求書12", "\ue000")}) == 4


def test_a_misdecoded_reference_is_refused():
    cases = json.loads((Path(__file__).parents[3] / "crates/banking/tests/misdecoding_cases.json").read_bytes())
    for reference in cases["originals"] + cases["ordinary"]:
        derive_transfer_id(reference)
    for data in map(str.encode, cases["originals"]):
        windows_text = "".join(bytes([byte]).decode("cp1252", "ignore") or chr(byte) for byte in data)
        for reference in (windows_text, data.decode("latin-1"), data.decode("ascii", "replace")):
            with pytest.raises(ValueError, match="Restore the original text"):
                derive_transfer_id(reference)


def test_a_future_date_gives_no_expiry(devnet):
    now = datetime.now(UTC)
    assert compute_expiry_ms(devnet.genesis, now) > now.timestamp() * 1000
    with pytest.raises(ValueError, match="in the future"):
        compute_expiry_ms(devnet.genesis, now + timedelta(hours=8))
