# KB1: accepted transfers expired while later ones were paid

The checker had reported it for an overloaded member. A model tester then showed it for a member with 41 pending transfers: after a halt, about half expired, while its new ones took 0.2 s.

One transfer that the bank had also sent to a second validator made that validator a co-holder of the whole member, so half of its late transfers were deferred. A deferral ended early only after a block with spare bytes, which another member's backlog prevented. It then lasted 16 s, whatever the deadline.
An origin that was behind also sealed in random order.

A deferral now ends one inclusion delay after the member's last co-holder. Resends or a faulty origin can renew a co-holder for ever, so it also ends after a quarter of the time to the deadline. The order is always oldest first, and by deadline after a restart, since renewals reorder the WAL.

**No validator can promise that every accepted transfer is decided before its deadline.** Admission cannot know a member's future share: other members can send more afterwards, and it accepts 20 MB with deadlines 1 s ahead, which no four blocks hold. Refusing all that might miss its deadline would refuse bursts that the chain carries.
The promise is now that a transfer expires only in a fault, or behind its member's own queue. That is stronger than in 0.3.1, which exempted every overloaded member.

Test: `a_deferral_for_a_co_holder_ends_well_before_the_deadline`, with a co-holder that ends and one that is renewed; 25 of 40 transfers expired without the fix. The tester's script passes: all 40 are finalized 1.4 s after the halt.

Cost, together with the smaller quota of [KB72](kb72-pending-memory.md): a halt of 20 s under `silent-relay,leader-only-origin,late-leader` at 31 validators, five seeds each.

| | 0.3.1 | With these rules |
|---|---|---|
| Cleared in, s | 12.4, 14.5, 9.1, 12.0, 13.0 | 18.5, 12.2, 10.5, 15.4, 13.4 |
| Repeats, % | 3.2, 3.0, 3.7, 2.5, 3.2 | 4.0, 4.3, 5.2, 3.6, 4.9 |
