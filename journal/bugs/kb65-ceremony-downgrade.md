# KB65: the ceremony's channel could lower the protocol version

A model tester changed `version` in `roster.json` from 2 to 1 after the dealings. `roster_id` does not cover that field, so the ceremony ended normally, with a network of protocol version 2.

`deal` and `confirm` now refuse such a roster, and the first two steps print the protocol version. After the confirmations, which sign the `network_id`, a change already failed, so `finish` still opens old ceremonies.
A new roster version with another id was rejected: it would leave the rosters of 0.3.1 open to the same change.

Test: `a_roster_whose_version_was_lowered_after_the_dealings_is_not_signed`, which fails without the check. Cost: a ceremony that 0.2.0 began and that is not confirmed must start again.
