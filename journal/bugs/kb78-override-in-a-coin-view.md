# KB78: the override cannot resume a full coin view

Found by a model tester, on release 0.3.1.

**Symptom.** Two of four validators lost their disks while a slot was in a full coin view. After the override, three could sign and the chain stayed halted.

**Cause.** The overriding validator had forgotten its proposal, and made another. Its peers had voted for the first, so neither got a lock certificate. The coin needs `q` of those, and the view has no timer.

**Fix.** A validator that has received `delmora override-signing-floor` releases its coin share after 10 s in a full view, for one window of slots after the named one. The coin needs `f + 1` shares, so the runbook runs that command on that many, preferably intact ones.
Safety does not depend on when a share is released.

**Rejected option.** That timeout for every validator: an adversary that delays messages would learn each coin in time to defeat its view.

**Test.** `an_override_on_f_plus_1_validators_ends_a_full_coin_view`, which first shows the halt with one override. The tester's script was adapted to pass the slot and to follow the new runbook step.

**Cost.** One more runbook step in that case.
