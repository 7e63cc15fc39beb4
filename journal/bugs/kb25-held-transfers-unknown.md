# KB25: held transfers were `unknown` and counted against no quota

Reading the code showed it for a start without an index, and a model tester then found it after a state sync too. Lookups gave `unknown` for 1,000 transfers that the validator later sealed.

The API dropped its entries in both cases, because it could not tell which of them the missing slots had decided. The core kept the transfers.
The API keeps them now. One that a skipped slot has applied is sealed once more, and the block that skips it resolves the entry. A change of the protocol version had the same mistake; at the change to version 2, it now drops only entries without a deadline or with a distant one ([KB237](kb237-pending-across-the-switch.md)).

Tests: `restored_transfers_are_pending_and_charged_even_without_an_index` and `a_pending_transfer_that_a_skipped_slot_applied_is_not_expired`, which used to expect the loss. Both scripts pass.
`a_transfer_stays_pending_over_the_switch_to_version_3` covers the change of the version.
Cost: a request that waits during a state sync is answered by a later block, and no longer with `overloaded` at once.
