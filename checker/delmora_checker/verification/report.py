"""The result of `verify`."""

from collections import Counter

from ..encodings import Json

EXAMPLES_PER_LABEL = 5


class Report:
    """A violation's label names a promise of docs/promises.md, or is `incomplete`."""

    def __init__(self) -> None:
        self.violations: dict[str, list[str]] = {}
        self.counts: Counter[str] = Counter()
        self.notes: Json = {}
        # The response that is being checked.
        self.source = ""

    def check_condition(self, holds: bool, label: str, message: str) -> None:
        if not holds:
            self.add_violation(label, f"{self.source}: {message}")

    def add_violation(self, label: str, message: str) -> None:
        self.violations.setdefault(label, []).append(message)

    def to_json(self) -> Json:
        violations = {
            label: {"count": len(messages), "examples": messages[:EXAMPLES_PER_LABEL]}
            for label, messages in sorted(self.violations.items())
        }
        return {"counts": dict(sorted(self.counts.items())), **self.notes, "violations": violations}
