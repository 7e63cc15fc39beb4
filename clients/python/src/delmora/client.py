"""The blocking client. It runs the coroutines of AsyncClient with a waiter that never suspends."""

from collections.abc import Callable, Coroutine, Mapping, Sequence
from functools import wraps
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._native import Pkcs11Key
from .async_client import AsyncClient, TlsFiles
from .follower import AsyncFollower, Follower
from .genesis import Genesis
from .tasks import Waiter, run_coroutine

P = ParamSpec("P")
T = TypeVar("T")


def wrap_call(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @wraps(method)
    def run_method(self: "Client", /, *arguments: P.args, **options: P.kwargs) -> T:
        return run_coroutine(method(self._calls, *arguments, **options))

    return run_method


def wrap_follower(
    method: Callable[Concatenate[AsyncClient, P], AsyncFollower[T]],
) -> Callable[Concatenate["Client", P], Follower[T]]:
    @wraps(method)
    def run_method(self: "Client", /, *arguments: P.args, **options: P.kwargs) -> Follower[T]:
        return Follower(method(self._calls, *arguments, **options))

    return run_method


class Client:
    """Has the arguments and calls of AsyncClient. Calls block without the GIL, and threads may share a client."""

    def __init__(
        self,
        genesis: Genesis,
        urls: Sequence[str],
        *,
        tls: TlsFiles | None = None,
        timeout_s: float = 60,
        secret_keys: Mapping[int, bytes | Pkcs11Key] | None = None,
        validator_indexes: Mapping[str, int] | None = None,
        observer_urls: Sequence[str] = (),
        has_ledger_ids: bool = False,
    ) -> None:
        self._calls = AsyncClient(
            genesis,
            urls,
            tls=tls,
            timeout_s=timeout_s,
            secret_keys=secret_keys,
            validator_indexes=validator_indexes,
            observer_urls=observer_urls,
            has_ledger_ids=has_ledger_ids,
        )
        self._calls._waiter = Waiter()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Make later calls raise RuntimeError. The connections close when the running calls have ended."""
        self._calls.close()

    submit_transfers = wrap_call(AsyncClient.submit_transfers)
    look_up_transfers = wrap_call(AsyncClient.look_up_transfers)
    check_transfers = wrap_call(AsyncClient.check_transfers)
    renew_transfers = wrap_call(AsyncClient.renew_transfers)
    cancel_transfers = wrap_call(AsyncClient.cancel_transfers)
    migrate_member = wrap_call(AsyncClient.migrate_member)
    write_receipts = wrap_call(AsyncClient.write_receipts)
    fetch_configuration = wrap_call(AsyncClient.fetch_configuration)
    get_finalized_slot = wrap_call(AsyncClient.get_finalized_slot)
    follow_blocks = wrap_follower(AsyncClient.follow_blocks)
    follow_statement = wrap_follower(AsyncClient.follow_statement)
