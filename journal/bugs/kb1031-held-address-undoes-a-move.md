# KB1031: an address that a cut-off origin held undid a later move

- **Found by** a model tester, as a lead of [KB860](kb860-delayed-reviews.md). The simulator showed it.
- **Showed as** the address of a failed `set-address` in force after the operators had moved that validator.
- **Cause.** The record is valid for 14,400 slots, and its origin offered it until a block held it.
- **Fix.** An origin withdraws the addresses that it holds once its chain has a new configuration, or 64 more slots. The command repeats its record for as long as it waits.
- **Rejected.** A shorter validity in the command: the rule for a second change takes `last_slot - 14,400` as the time of signing, so an undo within an hour needs the long one.
- **Test.** `an_address_that_a_cut_off_origin_holds_does_not_undo_a_later_move`, with three lengths of the partition.
- **Cost.** A record can wait for the command's next poll.
- **Limit.** An offer that is already in a proposer's pool lasts 64 slots, and a faulty validator or one of 0.5.0 can keep the record for its hour. The moved validator still dials its peers, so its links stay up.

`a_withheld_address_does_not_undo_a_later_move` is expected to fail. Only execution could skip that record, which needs a new protocol version.
