# KB490: a burst of replies after an outbound cut

- **Found by** measurements of release 0.5.0.
- **Symptom.** When a region's outbound cut ended on busy validators, over 200,000 requests delayed all banks by 7 to 15 s.
- **Cause.** The region still received proposals and repeated its requests without a limit. TCP delivered them all at the heal, and peers answered them all.
- **Fix.** No request goes to a peer that reports that it does not hear the requester, and a [window](../request-window.md) limits the rest.
- **Result.** In the simulator, with 28 validators and slow CPUs, the p99 after the heal fell from 4.2 to 2.4 s. With 13 on narrow links, the p50 after the heal fell from 4.1 to 0.7 s. It was not measured on real processes, where the validators' catch-up also competes for shared cores.
- **Tests.** `the_end_of_an_outbound_cut_causes_no_burst_of_replies` and `r4_no_request_goes_to_a_peer_that_does_not_hear_this_validator`.
- **Cost.** Requests resume half a round trip after the heal, when the report is retracted.
