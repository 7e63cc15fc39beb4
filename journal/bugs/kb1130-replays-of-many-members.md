# KB1130: replays with one transfer of each of many banks halted the chain

- **Found by** a model tester on real processes, with one faulty validator of four. Fixed.
- **Symptom.** With blocks of 32 MB and 1,000 banks, the chain made 15 slots in 60 s.
- **Cause.** KB1001's fix bounded the scan of one member's parts at 4,096, but a batch costs a scan for each of its members.
- **Fix.** A member is also crowded, and so indexed without scans, with over 512 parts for each transfer of its mean part.
- **Not chosen.** Parts by origin: two faulty origins would scan each other's. A lower limit for all members would index the large honest ones.
- **Result.** The tester's script, debug builds, one run each: the slowest payment took 64.3 s before and 4.8 s after. With 8 MB and 300 banks it took 0.9 s after.
- **Cost.** A bank with over 512 tiny parts in the pool and two origins has all its bodies indexed. At 32 MB the flood still sent 65 of 328 slots to coin views.
- **Test.** `a_member_is_indexed_instead_of_scanned_if_its_parts_have_few_transfers`.
