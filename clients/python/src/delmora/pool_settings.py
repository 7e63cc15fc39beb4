"""The arguments of a `Pool`, which a receipt keeps so that its anchor can be fetched after its client has closed."""

import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from types import NoneType

from .genesis import Genesis


@dataclass(frozen=True, eq=False)
class PoolSettings:
    genesis: Genesis
    urls: Sequence[str]
    tls: ssl.SSLContext | None
    timeout_s: float

    def __reduce__(self) -> tuple[type[None], tuple[()]]:
        """An SSLContext cannot be pickled, so a pickled receipt has no settings."""
        return NoneType, ()
