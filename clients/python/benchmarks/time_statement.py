"""Totals a statement of a running devnet, for `time`: time_statement.py DEVNET_DIRECTORY MEMBER FROM TO."""

import sys

from delmora import Network

with Network.load_devnet(sys.argv[1]).create_client() as client:
    parts = client.follow_statement(*map(int, sys.argv[2:]))
    print(sum(transfer.amount_minor for part in parts for slot in part.slots for transfer in slot.transfers))
