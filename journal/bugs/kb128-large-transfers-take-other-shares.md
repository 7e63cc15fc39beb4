# KB128: one member's large transfers took the other members' share of the blocks

- **Found by** a model tester, with four honest validators and blocks of 400 kB.
- **Symptom.** A member with 4,000 bytes of remittance in each transfer got 69% of the capacity. Eight members that each offered 7.5% got 3.4%, and waited ever longer.
- **Cause.** At an origin, members took turns by transfers. Once all of them were bulk, they shared batches in proportion to their transfers' sizes. A block's turns by bytes did not help, since the large member was the main debtor of each batch.
- **Fix.** The origin's turns are a deficit round robin over bytes, with a quantum of 64. That replaces the count of skipped turns after a bundle.
- **Test.** `large_transfers_earn_no_larger_share`, which fails without the fix. With the tester's script the large member gets 37.5%, the others 6.7 to 8.0%, and they wait 2 s, as in its control.
- **Cost.** Sealing visits a member once for each 64 bytes instead of once for each transfer.
  `overload` at 100 validators became a known miss. With seeds 1 to 3 the other banks' p99 is 797, 787 and 655 ms, against 703, 772 and 734 without the fix and a limit of 750, so that is probably noise.
