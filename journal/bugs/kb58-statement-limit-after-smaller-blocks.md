# KB58: a lower `max_block_bytes` made earlier statements unreadable

**Found by** a model tester. After a change to 200,000 bytes, both clients and `verify` refused a statement of full old blocks: `more than 42377216 bytes have no proof`.

**Cause.** The limit on unproved bytes followed the latest configuration, but a validator sends up to 64 old slots between proofs.

**Fix.** It follows the highest `max_block_bytes` of any known configuration. Python also fetches later configurations when the limit is exceeded, as Rust does.

**Tests.** `a_lower_block_size_leaves_earlier_statements_readable`, and Python's `test_stored_proofs.py`.

**Cost.** Lowering the block size no longer lowers a reader's bound on memory.
