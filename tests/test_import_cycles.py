"""No Rust file imports, directly or through others, a file that imports it.

A file imports the file that defines each item that it names by a `use` declaration or a path.
Re-exports are resolved to that file. Inline test modules are ignored.
"""

import re
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
SOURCE_DIRECTORIES = sorted(
    [*ROOT.glob("crates/*/src"), ROOT / "clients/python/native", ROOT / "fuzz/src"]
)
COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]*|\bb?r(#*)".*?"\1|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'""", re.DOTALL
)
INLINE_TEST_MODULE = re.compile(
    r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{.*?^\}", re.DOTALL | re.MULTILINE
)
USE_DECLARATION = re.compile(r"\b(pub(?:\([\w :]+\))? )?use ([^;]+);")
ModulePath = tuple[str, ...]


def expand_use_tree(tree: str) -> Iterator[tuple[str, ModulePath]]:
    """Yields the bound name and the path of each leaf of `tree`."""
    prefixes: list[ModulePath] = [()]
    for text, delimiter in re.findall(r"([^{},]*)([{},])", tree + ","):
        target, _, alias = text.strip().partition(" as ")
        path = prefixes[-1] + tuple(
            name for name in target.split("::") if name and name != "self"
        )
        if delimiter == "{":
            prefixes.append(path)
        elif target:
            yield alias or path[-1], path
        if delimiter == "}":
            prefixes.pop()


class Crate:
    def __init__(self, source_directory: Path) -> None:
        self.files: dict[ModulePath, Path] = {}
        self.bindings: dict[ModulePath, dict[str, ModulePath]] = {}
        self.globs: dict[ModulePath, list[ModulePath]] = {}
        self.definitions: dict[ModulePath, set[str]] = {}
        self.references: dict[ModulePath, set[ModulePath]] = {}
        for file in sorted(source_directory.rglob("*.rs")):
            parts = file.relative_to(source_directory).with_suffix("").parts
            module = parts[:-1] if parts[-1] in ("mod", "lib", "main") else parts
            # Beside a `lib.rs`, `main.rs` is another crate.
            if module not in self.files:
                self.add_module(module, file)

    def add_module(self, module: ModulePath, file: Path) -> None:
        source = INLINE_TEST_MODULE.sub(
            "", COMMENT_OR_LITERAL.sub("", file.read_text())
        )
        body = re.sub(r"\bmod \w+;|pub\([\w :]+\)", "", USE_DECLARATION.sub("", source))
        leaves = [
            (bool(public), *leaf)
            for public, tree in USE_DECLARATION.findall(source)
            for leaf in expand_use_tree(tree)
        ]
        self.files[module] = file
        self.bindings[module] = {name: path for _, name, path in leaves if name != "*"}
        self.globs[module] = [path[:-1] for _, name, path in leaves if name == "*"]
        self.definitions[module] = set(
            re.findall(
                r"\b(?:struct|enum|trait|type|fn|const|static)\s+(?=(\w+))", body
            )
        )
        self.references[module] = {
            path for is_public, name, path in leaves if not is_public and name != "*"
        } | {
            tuple(path.split("::"))
            for path in re.findall(
                r"(?<![\w.:])(?:\w+(?:::\w+)+|[A-Z]\w*|\w+(?=\())", body
            )
        }

    def resolve_path(
        self,
        module: ModulePath,
        path: ModulePath,
        visited: frozenset[tuple[ModulePath, str]] = frozenset(),
    ) -> ModulePath | None:
        """Returns the module that defines the item at `path` in `module`, or None for another crate's item."""
        if not path:
            return module
        name, rest = path[0], path[1:]
        if (module, name) in visited:
            return None
        visited |= {(module, name)}
        if name in ("crate", "super"):
            return self.resolve_path(
                module[:-1] if name == "super" else (), rest, visited
            )
        if (*module, name) in self.files:
            return self.resolve_path((*module, name), rest, visited)
        if name in self.bindings[module]:
            return self.resolve_path(
                module, self.bindings[module][name] + rest, visited
            )
        if name in self.definitions[module]:
            return module
        targets = (
            self.resolve_path(module, glob + path, visited)
            for glob in self.globs[module]
        )
        return next((target for target in targets if target is not None), None)

    def build_import_graph(self) -> dict[Path, set[Path]]:
        return {
            file: {
                self.files[target]
                for path in self.references[module]
                if (target := self.resolve_path(module, path)) not in (None, module)
            }
            for module, file in self.files.items()
        }


def find_cycle(source_directory: Path) -> list[str]:
    """Returns the files of one cycle, each of which the next one imports, or an empty list."""
    try:
        TopologicalSorter(Crate(source_directory).build_import_graph()).prepare()
    except CycleError as error:
        return [str(file.relative_to(source_directory)) for file in error.args[1]]
    return []


@pytest.mark.parametrize(
    "source_directory", SOURCE_DIRECTORIES, ids=lambda path: path.parent.name
)
def test_a_crate_has_no_import_cycle(source_directory: Path) -> None:
    assert any(source_directory.glob("*.rs"))
    assert find_cycle(source_directory) == []


@pytest.mark.parametrize(
    ("child_source", "has_cycle"),
    [
        ("use super::Parent;", True),
        ("use crate::{Parent as Alias, parent::{self, child}};", True),
        ("fn create_parent() { crate::Parent::new() }", True),
        ("use super::*;\nimpl Parent {}", True),
        ("/// [`super::Parent`]\nuse std::io::Parent;", False),
        ("#[cfg(test)]\nmod tests {\n    use crate::Parent;\n}", False),
    ],
)
def test_a_cycle_is_detected(
    tmp_path: Path, child_source: str, has_cycle: bool
) -> None:
    (tmp_path / "parent").mkdir()
    (tmp_path / "lib.rs").write_text("mod parent;\npub use parent::Parent;")
    (tmp_path / "parent.rs").write_text("mod child;\npub struct Parent(child::Child);")
    (tmp_path / "parent/child.rs").write_text(f"pub struct Child;\n{child_source}")
    assert set(find_cycle(tmp_path)) == (
        {"parent.rs", "parent/child.rs"} if has_cycle else set()
    )
