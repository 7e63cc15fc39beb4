# KB1001: tiny batches of replays halted the chain for 10 s at a time

- **Found by** a model tester, with one faulty validator and default parameters. Release 0.5.0 has it too.
- **Cause.** Once two origins held a member's transfers, each new batch was compared with all of the member's batches. The credit admits about 50,000 tiny ones, so the consensus thread took quadratic time.
- **Fix.** Beyond 4,096 parts of one member, all count as overlapping, and each is indexed once.
- **Not chosen.** An interval tree costs an allocation for each small bank on the healthy path. A threshold from the ratio of parts to transfers (parts² over 64 × transfers) also applies to an ordinary bank with 65 single transfers.
- **Test.** `a_flood_of_tiny_batches_is_indexed_instead_of_scanned_and_its_copies_are_found`. The tester's script: slowest payment 12 s before, 0.5 s after.
- **Cost.** After a failover, a member with over 4,096 parts has all undecided batches indexed instead of the overlapping ones.
