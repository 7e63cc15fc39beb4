# KB631, KB719: a moved BIC was paid to its former member

- **Found by** two model testers: after a cut of the gateway's links (KB631), and with a home validator that withheld the configuration while the others answered after 2.2 s (KB719). Both payments got `ACSC`.
- **Cause.** The gateway signed with the last directory that it knew. A refresh succeeded on one empty page, which proves nothing.
- **Fix.** `Client::prove_current_configuration` takes a slot that is stamped after the call, and requires that the slot before it commits to the configuration in hand. No other is then in force for a window, and the gateway signs only within that time. It renews the proof in the background; a payment that finds it expired waits for one, or gets 503.
  A change commits at once and has its proof a window later. In between, the slot one window back shows that the old configuration is still in force, so payments continue.
  An endpoint that lacks a configuration which provably exists has failed, also in `fetch_configuration`, so reads move on and timeouts grow.
- **Rejected.** A limit on the age of the last refresh does not stop KB719. Requiring the latest commitment alone would stop payments for 16 s at every change.
- **Tests.** `test_a_gateway_that_was_cut_off_does_not_pay_the_former_member_of_a_bic`, and the client's `a_withheld_configuration_is_fetched_from_slow_validators`.
- **Cost.** From at most 16 s into a halt or a cut, a payment gets 503 instead of `PDNG`. So it does with a clock that is over 10 s ahead, which already failed `/readyz`. In the last seconds before a change takes effect, a payment waits for one more block.
