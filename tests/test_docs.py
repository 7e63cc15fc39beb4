"""The manual's links, its index and the tests that it names."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PAGES = sorted(ROOT.glob("docs/*.md"))
XFAIL_PATTERN = r"(?s)pytest\.mark\.xfail.*?\sdef (\w+)"


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_links(path):
    return re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", read_prose(path))


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return [re.sub(r"[^\w -]", "", text).lower().replace(" ", "-") for text in headings]


@pytest.mark.parametrize(
    "page",
    [*sorted(ROOT.glob("*.md")), *PAGES],
    ids=lambda page: str(page.relative_to(ROOT)),
)
def test_links_resolve(page):
    for name, anchor in list_links(page):
        target = page.parent / name if name else page
        assert target.exists(), name
        assert not anchor or anchor in list_anchors(target), f"{name}#{anchor}"


def test_the_index_lists_every_page():
    listed = {name for name, _ in list_links(ROOT / "docs/README.md")}
    assert {page.name for page in PAGES} - listed == {"README.md"}


def test_every_named_fault_test_exists():
    source = "".join(path.read_text() for path in ROOT.glob("crates/**/*.rs"))
    names = re.findall(
        r"`(\w+(?:_[a-z0-9]+){3})`", read_prose(ROOT / "docs/fault-cases.md")
    )
    assert names
    assert set(names) - set(re.findall(r"\bfn (\w+)", source)) == set()


def test_every_known_issue_names_a_test_that_is_expected_to_fail():
    section = read_prose(ROOT / "docs/known-issues.md")
    cells = re.findall(r"^\| KB.*\| (.+) \|$", section, flags=re.MULTILINE)
    assert len(cells) == section.count("\n| KB") > 0
    expected_failures = {
        name
        for glob, pattern in [
            ("crates/**/*.rs", r"#\[should_panic.*\]\s+(?:async )?fn (\w+)"),
            ("clients/python/tests/*.py", XFAIL_PATTERN),
            ("tests/gateway/*.py", XFAIL_PATTERN),
        ]
        for path in ROOT.glob(glob)
        for name in re.findall(pattern, path.read_text())
    }
    known_misses = (ROOT / "crates/simulator/known_misses.tsv").read_text()
    for cell in set(cells) - {"None"}:
        name = cell.strip("`")
        if name.startswith("bench "):
            assert f"\n{name} " in known_misses, name
        else:
            assert name in expected_failures, name


def test_the_readme_lists_the_open_bugs_in_order():
    details = read_prose(ROOT / "docs/known-issues.md")
    ids = re.findall(r"^\| (KB[^|]+) \|", details, flags=re.MULTILINE)
    readme = read_prose(ROOT / "README.md")
    assert re.findall(r"^- (KB[^:]+):", readme, flags=re.MULTILINE) == ids
