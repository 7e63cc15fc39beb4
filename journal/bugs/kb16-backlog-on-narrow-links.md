# KB16: a halt's backlog does not clear on narrow links (open)

- **Found by** measurements of release 0.2.0, and reproduced by a model tester.
- **Setup.** 13 validators on one shared machine, blocks of 400 kB, 32% load and a halt of 20 s, which leaves 49 blocks. One run each.

| Path | QUIC | TCP |
|---|---|---|
| Unlimited | 1 block remained after 4 s | Not run |
| Downlinks of 26 Mbit/s, each transfer sent to two validators | 82 blocks remained after 74 s | 41 blocks remained after 74 s |

- **Cause.** Not found. In both narrow runs about 100 slots entered a backup view, and the chain made under 3 slots a second. QUIC's backlog grew while TCP's shrank slowly, which single runs cannot attribute to the transport.
- **Not tested.** QUIC after a halt of 100 validators.
- **Test.** `the_backlog_of_a_halt_clears_on_narrow_links` is expected to fail. The simulator has no transport, so the cause is not only there: `bench retry-storm --validators 13 --max-block-bytes 400000 --rate 2400 --cpu-cost-factor 3` leaves 18,864 transfers unfinished with `--link-mbit-s 26`, and clears in 6.3 s with 40.
