# KB351: the libraries searched with the window of the genesis

Release 0.2.0 could upgrade a network from protocol version 1 to a window below 72 hours. On such a network, a model tester submitted a paid id with a new expiry through a client without stored configuration proofs. Both libraries paid it again.

A search omits the last window, which the ledger covers. These clients took that window to be 72 hours, because only the computation of an expiry fetched the configuration.

While version 1 is the latest that a client knows, a submission now asks every listed validator for the proof of an upgrade, before it selects the ids and windows to search. At least one must answer. So does Python's `check_transfers`; Rust's already asked every listed validator.
Ids that the library generated, and submissions that reuse ids, have no search and do not wait. After `compute_expiry_ms` has assumed a window, Python still needs a recent slot, as before.

The first fix also waited for a current slot of version 1. A model tester showed that both libraries then failed after 60 s when they repeated a paid transfer in a halt, or with a clock 70 s ahead (Rust: also 40 s). That wait is deleted.

Limit: if no answering listed validator has the proof, the search still uses the window of the genesis. That is so if all of them lag behind the upgrade, or in the one window of slots by which the proof follows the switch.

Tests: `a_chosen_id_is_withheld_until_every_validator_is_asked_for_an_upgrade`, `test_a_submission_searches_with_the_window_of_an_unknown_upgrade`, and `a_submission_under_protocol_version_1_needs_no_current_slot` in both languages. In the tester's script, both libraries now refuse the id.

Cost: on a network that still has version 1, a submission waits for those answers at most once in 10 s. A hung listed validator then adds one request timeout: such a submission took 2.2 s in Rust and 2.7 s in Python, against at most 0.3 s without it.

## Protocol version 4

**Gone.** The client signs nothing until it has the proof of a configuration of version 3 or later, so it never uses an assumed window. Test: `nothing_is_signed_below_version_3`.
