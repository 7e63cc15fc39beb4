# KB8: stale parameters gave one id and date two deadlines

On a network that release 0.2.0 had upgraded to another window, a model tester computed an expiry from the genesis, as the crate's example did. The payment was `Expired` with the fetched parameters and `Finalized` with those.

Rust's `compute_expiry_ms` now fails for parameters of protocol version 1, the only ones whose window can still change. `Client::compute_expiry_ms` fetches the configuration in that case, and the example uses it. Both also refuse a future date (KB11).
Python already refused such an expiry when it was submitted.

Test: `no_expiry_is_computed_from_outdated_parameters_or_a_future_date`. The tester's script [passes](../tester-scripts.md#scripts-that-use-the-rust-driver). Cost: the function returns a `Result`.
