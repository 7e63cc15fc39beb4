#!/usr/bin/env python3
"""Prints crates/iso20022/src/grammar.txt: the element types of the supported ISO 20022 messages.

The source is the pyiso20022 package, whose classes are generated from ISO's schemas. Each line defines
one type, and later lines refer to it by its index:

    text MIN_LENGTH MAX_LENGTH | pattern REGEX | enum VALUE... | decimal DIGITS FRACTION_DIGITS [signed]
    amount DIGITS FRACTION_DIGITS | binary MIN_BYTES MAX_BYTES | boolean | date | date_time | time | year | any
    sequence NAME:TYPE:MIN_COUNT:MAX_COUNT... | choice NAME:TYPE:MIN_COUNT:MAX_COUNT...
    message DEFINITION TYPE

The encoding of payments on the chain follows these types, so a listed message must never change.
"""

import dataclasses
import enum
import importlib
import typing
from collections.abc import Mapping
from typing import Any

VERSIONS = {
    "pacs.008": [8, 9, 10, 11, 12, 13],
    "pacs.004": [9, 10, 11, 13, 14],
    "pacs.028": [3, 4, 5, 6],
    "pacs.002": [10, 11, 12, 13, 14, 15],
}
PLAIN_TYPES = {
    "bool": "boolean",
    "XmlDate": "date",
    "XmlDateTime": "date_time",
    "XmlTime": "time",
    "XmlPeriod": "year",
}
# MAX_COUNT of an element without a limit.
UNBOUNDED = 0

indexes: dict[str, int] = {}


def describe_digits(facets: Mapping[str, Any]) -> str:
    return f"{facets['total_digits']} {facets['fraction_digits']}"


def describe_class(element_type: Any) -> str:
    fields, hints = (
        dataclasses.fields(element_type),
        typing.get_type_hints(element_type),
    )
    if [field.name for field in fields] == ["value", "ccy"]:
        return f"amount {describe_digits(fields[0].metadata)}"
    if fields[0].metadata["type"] == "Wildcard":
        return "any"
    is_choice = element_type.__name__.endswith("Choice")
    # The classes do not show that this one choice may be empty.
    needs_alternative = is_choice and not element_type.__name__.startswith(
        "MandateRelatedData"
    )
    children = []
    for field in fields:
        hint, facets = hints[field.name], field.metadata
        assert facets["type"] == "Element", (element_type, field.name)
        is_list = typing.get_origin(hint) is list
        (child_type,) = [
            option
            for option in typing.get_args(hint) or [hint]
            if option is not type(None)
        ]
        min_count = (
            1
            if needs_alternative or facets.get("required")
            else facets.get("min_occurs", 0)
        )
        max_count = facets.get("max_occurs", UNBOUNDED) if is_list else 1
        children.append(
            f"{facets['name']}:{register_type(child_type, facets)}:{min_count}:{max_count}"
        )
    return " ".join(["choice" if is_choice else "sequence", *children])


def describe_type(element_type: Any, facets: Mapping[str, Any]) -> str:
    name = element_type.__name__
    if dataclasses.is_dataclass(element_type):
        return describe_class(element_type)
    if issubclass(element_type, enum.Enum):
        return " ".join(["enum", *(member.value for member in element_type)])
    if name == "Decimal":
        return f"decimal {describe_digits(facets)}" + (
            "" if "min_inclusive" in facets else " signed"
        )
    if name == "str" and "pattern" in facets:
        return f"pattern {facets['pattern']}"
    if name in ("str", "bytes"):
        return f"{'text' if name == 'str' else 'binary'} {facets['min_length']} {facets['max_length']}"
    return PLAIN_TYPES[name]


def register_type(element_type: Any, facets: Mapping[str, Any]) -> int:
    line = describe_type(element_type, facets)
    return indexes.setdefault(line, len(indexes))


def main() -> None:
    messages = []
    for message, versions in VERSIONS.items():
        for version in versions:
            definition = f"{message}.001.{version:02}"
            name = definition.replace(".", "_")
            module = importlib.import_module(f"pyiso20022.pacs.{name}.{name}")
            messages.append(
                f"message {definition} {register_type(module.Document, {})}"
            )
    print(*indexes, *messages, sep="\n")


if __name__ == "__main__":
    main()
