"""Each pytest process has its own devnets, on free ports."""

import socket
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

import pytest
from devnet import Devnet, run_devnet
from proxy import Proxy


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    """Only test_statement.py pays the members 2 and 3."""
    with run_devnet(tmp_path_factory.mktemp("devnet") / "net") as network:
        yield network


@pytest.fixture
def private_devnet(tmp_path: Path) -> Iterator[Devnet]:
    """For a test that stops validators or changes the configuration."""
    with run_devnet(tmp_path / "net") as network:
        yield network


@pytest.fixture
def start_proxy(devnet: Devnet) -> Iterator[Callable[..., str]]:
    """Starts a Proxy of validator 0, and returns its URL."""

    def start_server(*arguments: Any, **options: Any) -> str:
        return stack.enter_context(closing(Proxy(devnet.urls[0], *arguments, **options))).url

    with ExitStack() as stack:
        yield start_server


@pytest.fixture
def silent_url() -> Iterator[str]:
    """A server that accepts connections and never answers."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"
