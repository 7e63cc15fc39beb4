"""Text that was decoded with the wrong encoding. The rules are those of the commands' `misdecoding.rs`."""

import re

# An isolated letter and suffix of ordinary text, such as a capital before an apostrophe, whose bytes are also UTF-8.
SUFFIX = "[\xa0\xad\u2019“”\u2013—…®™©\xb4·ŠŽšž]"
ORDINARY_RUN = re.compile(f"(?![ÎÐ]|È[™š]|É™)[Æ-ß]{SUFFIX}|[áé]{SUFFIX}{{2}}|Å\u2013|[Ü-ß].|\xd7[£¥]|[\xd7Ø][€¼-¾]")


def describe_misdecoding(text: str) -> str | None:
    """Return the evidence that `text` lost a character, or is UTF-8 that was read as windows-1252 or ISO 8859-1."""
    if "\ufffd" in text:
        return "has U+FFFD in place of a character that a program could not decode"
    if all(ORDINARY_RUN.fullmatch(run) for run in re.findall(r"[^\x00-\x7f]+", text)):
        return None
    try:
        original = b"".join(item.encode("latin-1" if item <= "\xff" else "cp1252") for item in text).decode()
    except UnicodeError:
        return None
    return f"looks like the UTF-8 of {original!r}, read in another encoding"
