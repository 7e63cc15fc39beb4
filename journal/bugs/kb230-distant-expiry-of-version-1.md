# KB230: an unchanged file that protocol version 1 paid was `paid_after_date`

**Found** by a model tester. Release 0.1.0 paid a row whose `expires_at_ms` was 30 days ahead. With that day as `--date`, the upgraded commands exited with 1 and named a date that never existed. The tester saw the same once after release 0.2.0 had switched a network to a shorter window.

**Cause.** A date replaces an expiry that is over a window after it, and the stated one was then forgotten. A date's deadline was also computed only with the present window.

**Fix.** On a network that began with protocol version 1, a row's deadlines include its stated expiry, and the one that its date implies under the genesis's window. `status --id` and `reconcile --compare` share that rule.
Letting any receipt of version 1 confirm a row was rejected: a payment under another date would confirm an unpaid row with its id and content (KB40).

**Test.** `a_stated_expiry_beyond_the_window_of_its_date_does_not_confirm_the_row`, and `a_date_names_its_deadline_under_the_window_of_the_genesis`. The tester's script passes; the second trigger was not run on a network.

**Regression.** A model tester noticed that a separate later payment with the row's id, content and distant expiry then confirmed the row, at first on every network.
The stated expiry now names only a transfer whose receipt has protocol version 1 (`Payment::version_1_expiry_ms`). That version forgets no id, so such a transfer is the id's only use.
Test: `a_distant_expiry_confirms_a_row_only_in_protocol_version_1`.
