# KB351: the libraries searched with the window of the genesis

Release 0.2.0 could upgrade a network from protocol version 1 to a window below 72 hours. On such a network, a model tester submitted a paid id with a new expiry through a client without stored configuration proofs. Both libraries paid it again.

A search omits the last window, which the ledger covers. These clients took that window to be 72 hours, because only the computation of an expiry fetched the configuration.

While version 1 is the latest that a client knows, a submission now waits for the proof of an upgrade or for a current slot of version 1, before it selects the ids and windows to search. So does Python's `check_transfers`; Rust's already asked every listed validator.
Ids that the library generated, and submissions that reuse ids, have no search and do not wait. One request for the configuration would not suffice: it proves nothing while the listed validators lag or are down.

Tests: `a_chosen_id_is_withheld_until_protocol_version_1_is_confirmed` and `test_a_submission_searches_with_the_window_of_an_unknown_upgrade`. In the tester's script, both libraries now refuse the id.

Cost, not measured: on a network that still has version 1, a submission waits for that proof at most once in 10 s. In Rust, a clock that is ahead lengthens the wait by its lead. In Python, a hung validator adds two timeouts, and a clock that is over a minute ahead causes `UnavailableError`.
