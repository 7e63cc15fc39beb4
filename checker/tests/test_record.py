"""Reading a record while its process still writes."""

from contextlib import nullcontext
from pathlib import Path

import pytest

from delmora_checker.record import FILE_PREFIX, read_events


def test_the_rest_of_an_unterminated_line_is_no_event(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / f"{FILE_PREFIX}1.events").touch()
    # A file yields these lines if it grows just after a read has reached its end.
    lines = [b'{"slot": 1}\n', b'{"slot": ', b"2}\n", b'{"slot": 3}\n']
    monkeypatch.setattr(Path, "open", lambda *_: nullcontext(lines))
    assert list(read_events(tmp_path)) == [{"slot": 1}]
