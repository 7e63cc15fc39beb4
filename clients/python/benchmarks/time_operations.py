"""Times the client against a running devnet: time_operations.py DEVNET_DIRECTORY TRANSFER_COUNT."""

import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

from delmora import Network, Status, Transfer


@contextmanager
def time_operation(name: str) -> Iterator[None]:
    started_at, cpu_time = time.monotonic(), time.process_time()
    yield
    print(f"{name}: wall {time.monotonic() - started_at:.3f} s, CPU {time.process_time() - cpu_time:.3f} s", flush=True)


network, count = Network.load_devnet(sys.argv[1]), int(sys.argv[2])
transfers = [
    Transfer(debtor_member=0, creditor_member=1, amount_minor=index + 1, currency="EUR", remittance=f"{index:089}")
    for index in range(count)
]
with network.create_client() as client:
    with time_operation("sign and submit"):
        results = client.submit_transfers(network.sign_transfers(transfers))
    slots = {result.get_proof()[1].header.slot for result in results}
    del results
    with time_operation("look up"):
        results = client.look_up_transfers(0, (transfer.id for transfer in transfers))
    assert all(result.status == Status.FINALIZED for result in results)
    del results, transfers
    with time_operation("follow and total"):
        blocks = client.follow_blocks(min(slots), max(slots))
        total = sum(transfer.amount_minor for block in blocks for transfer in block.transfers)
    assert total == count * (count + 1) // 2
