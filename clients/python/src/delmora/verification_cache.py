"""Caches of successful verifications, which last until the trusted validator sets change."""

from collections.abc import Callable
from functools import lru_cache
from typing import TypeVar, cast

Function = TypeVar("Function", bound=Callable[..., object])

_clear_functions: list[Callable[[], None]] = []


def cache_verification(function: Function) -> Function:
    cached = lru_cache(maxsize=1024)(function)
    _clear_functions.append(cached.cache_clear)
    return cast(Function, cached)


def clear_verification_caches() -> None:
    for clear_cache in _clear_functions:
        clear_cache()
