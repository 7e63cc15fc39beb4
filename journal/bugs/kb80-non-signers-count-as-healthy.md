# KB80: validators that cannot sign count as healthy

Found by two model testers, on release 0.3.1.

**Symptom.** In a halt with two lost disks of four, `delmora_fault_margin` was 1 and `delmora_peer_responsive` was 1 for both. Each of the two counted itself as a signer in `/readyz`, so an operator would override too few.

**Cause.** Three places had their own definition: the gauges counted responses, and `/readyz` compared the finalized slot with a floor that was not set yet.

**Fix.** The core reports `cannot_sign` for the local validator as for its peers. `/readyz` and both gauges use it. `DelmoraNoFaultMargin` also fires below 0, since validators that respond and cannot sign do not trigger `DelmoraNoQuorum`.

**Test.** `more_than_f_lost_disks_halt_until_floor_is_overridden` checks both gauges and the count. The tester's script passes.

**Cost.** None.
