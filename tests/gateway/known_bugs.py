"""Lets an expected failure accept only the result of its bug."""


class KnownBugError(Exception):
    """The `raises` of each expected failure."""


def assert_result(result: object, expected: object, known_result: object) -> None:
    if result == known_result:
        raise KnownBugError(result)
    assert result == expected
