from collections.abc import Iterator
from pathlib import Path

import pytest

from network import Network, start_network


@pytest.fixture(scope="module")
def shared_network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with start_network(tmp_path_factory.mktemp("devnet")) as network:
        yield network


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with start_network(tmp_path / "devnet") as network:
        yield network
