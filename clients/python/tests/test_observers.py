"""Reads from an observer."""

import pytest
from devnet import run_devnet

from delmora import Client, Status


def test_an_observer_serves_reads_and_accepts_no_transfer(tmp_path):
    with run_devnet(tmp_path / "net", "--observers", "1") as devnet:
        (observer_url,) = devnet.network.observer_urls
        with devnet.network.create_client() as client:
            (paid,) = client.submit_transfers([devnet.sign_transfer()])
        with Client(devnet.genesis, [], observer_urls=[observer_url]) as reader:
            slots = [slot for part in reader.follow_statement(1, 1, paid.receipt.header.slot) for slot in part.slots]
            assert [transfer.body for slot in slots for transfer in slot.transfers] == [paid.transfer.body]
            (found,) = reader.look_up_transfers(0, [paid.transfer.id])
            assert (found.status, found.receipt.header) == (Status.FINALIZED, paid.receipt.header)
            with pytest.raises(ValueError, match="observers accept no transfer"):
                reader.submit_transfers([devnet.sign_transfer()])
        with pytest.raises(ValueError, match="observer_urls must be a list"):
            Client(devnet.genesis, [], observer_urls=observer_url)
