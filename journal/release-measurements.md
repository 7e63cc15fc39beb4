# Release measurements

Every run behind `docs/performance.md` of release 0.2.0 (commit `5109e75`), which has the method. Later runs are in [bounded-pipeline.md](bounded-pipeline.md#on-100-machines). Scenarios were shortened to fit the time for which the machines were available.
Runs of `35d67db` with 60,000-byte packets and on one machine are in that commit's `docs/performance.md`.

## All runs

Times are in ms, and "inf" means that unfinished transfers reach that percentile. Slots are fast / backup / coin. "20 s halt" is the first halt of `retry-storm`: 34 validators freeze from 2 s on.

| Run | Build | Validators | Seconds | p50 | p99 | Maximum | Finalized a second | Unfinished | Stall | Slots | Cores | RSS, MB | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `one-hour` | Before `ebf5eda`, TCP | 4 | 3,600 | 404 | 622 | 1,852 | 15,000 | 0 | 508 | 14367 / 33 / 0 | 1.6 | 362 | 0 |
| `many-banks` | `ebf5eda`, QUIC | 100 | 25 | 577 | inf | inf | 12,962 | 8,529 | 934 | 98 / 2 / 0 | 39.5 | 327 | 0 |
| `retry-storm` | `ebf5eda`, QUIC | 100 | 240 | inf | inf | inf | 4,620 | 2,489,047 | 111,994 | 132 / 147 / 36 | 47.9 | 1,163 | 78 |
| `region-return` | `ebf5eda`, QUIC | 100 | 160 | 538 | 968 | 2,144 | 14,995 | 0 | 1,018 | 593 / 47 / 0 | 29.0 | 340 | 0 |
| Empty disk | `ebf5eda`, QUIC | 8 | 520 | 453 | 709 | 1,623 | 37,990 | 0 | 850 | 2058 / 22 / 0 | 4.6 | 676 | 0 |
| `healthy` | `35d67db` | 12 | 20 | 425 | 645 | 901 | 15,052 | 0 | 402 | 80 / 0 / 0 | 3.6 | 109 | 0 |
| `healthy` | `ebf5eda`, QUIC | 12 | 20 | 385 | 567 | 829 | 15,038 | 0 | 357 | 80 / 0 / 0 | 3.6 | 148 | 0 |
| `aged-chain`, 15,000 a second | `ebf5eda`, QUIC | 12 | 30 | 387 | 560 | 771 | 14,998 | 0 | 327 | 120 / 0 / 0 | 5.1 | 197 | 0 |
| Empty index, 15,000 a second | `ebf5eda`, QUIC | 12 | 30 | 383 | 558 | 816 | 14,995 | 0 | 322 | 120 / 0 / 0 | 3.8 | 151 | 0 |
| `aged-chain`, 38,000 a second | `ebf5eda`, QUIC | 12 | 30 | 4,188 | inf | inf | 25,690 | 143,857 | 3,919 | 84 / 23 / 0 | 10.2 | 559 | 0 |
| Empty index, 38,000 a second | `ebf5eda`, QUIC | 12 | 30 | 493 | 1,398 | 3,082 | 37,891 | 0 | 390 | 116 / 4 / 0 | 7.4 | 264 | 0 |
| `aged-chain`, 15,000 a second | `ebf5eda`, QUIC | 12 | 30 | 389 | 561 | 831 | 15,006 | 0 | 324 | 120 / 0 / 0 | 5.0 | 187 | 0 |
| Empty index, 15,000 a second | `ebf5eda`, QUIC | 12 | 30 | 373 | 540 | 752 | 14,958 | 0 | 309 | 120 / 0 / 0 | 3.7 | 150 | 0 |
| `aged-chain`, 38,000 a second | `ebf5eda`, QUIC | 12 | 30 | 3,847 | inf | inf | 25,788 | 185,264 | 1,902 | 68 / 45 / 2 | 10.2 | 580 | 0 |
| Empty index, 38,000 a second | `ebf5eda`, QUIC | 12 | 30 | 445 | 808 | 1,641 | 38,127 | 0 | 346 | 120 / 0 / 0 | 7.0 | 205 | 0 |
| 20 s halt | `bcd5c1a`, QUIC | 100 | 45 | 26,802 | inf | inf | 7,771 | 193,436 | 21,423 | 19 / 67 / 6 | 50.1 | 771 | 3 |
| 20 s halt | `bcd5c1a`, TCP | 100 | 45 | 16,497 | inf | inf | 9,588 | 43,535 | 21,084 | 50 / 96 / 0 | 42.8 | 816 | 0 |
| 20 s halt, no resends | `bcd5c1a`, QUIC | 100 | 45 | 17,257 | inf | inf | 10,677 | 51,711 | 21,162 | 49 / 93 / 0 | 47.2 | 636 | 0 |
| 20 s halt, two-packet window | `bcd5c1a`, QUIC | 100 | 45 | 23,837 | inf | inf | 8,541 | 274,016 | 21,637 | 34 / 81 / 1 | 49.1 | 736 | 0 |
| The same, later fetches | `bcd5c1a`, QUIC | 100 | 45 | 20,095 | inf | inf | 9,985 | 32,894 | 22,533 | 42 / 90 / 2 | 47.7 | 696 | 0 |
| 20 s halt, later fetches | `bcd5c1a`, TCP | 100 | 45 | 21,110 | inf | inf | 7,997 | 37,136 | 21,343 | 39 / 79 / 4 | 41.0 | 726 | 0 |
| `region-outage` | `bcd5c1a`, TCP | 100 | 24 | 549 | 1,130 | 1,581 | 15,020 | 0 | 647 | 78 / 17 / 0 | 22.9 | 176 | 0 |
| `fallback-storm` | `bcd5c1a`, TCP | 100 | 30 | 5,972 | 25,189 | 26,764 | 11,429 | 0 | 12,634 | 58 / 61 / 0 | 24.9 | 422 | 0 |
| `laggards` | `bcd5c1a`, TCP | 100 | 20 | 448 | 824 | 1,334 | 15,018 | 0 | 1,057 | 79 / 1 / 0 | 27.6 | 202 | 0 |
| `gray-failure` | `bcd5c1a`, TCP | 100 | 80 | 516 | 2,644 | 3,591 | 14,981 | 0 | 5,513 | 272 / 47 / 1 | 28.7 | 285 | 0 |
| `packet-loss` | `bcd5c1a`, TCP | 100 | 20 | 519 | 846 | 1,203 | 14,843 | 0 | 602 | 79 / 0 / 0 | 29.7 | 161 | 0 |
| `packet-loss` | `bcd5c1a`, QUIC | 100 | 20 | 425 | 654 | 1,071 | 14,979 | 0 | 332 | 80 / 0 / 0 | 30.5 | 175 | 0 |
| `healthy` | `3caceab` | 100 | 20 | 442 | 735 | 999 | 15,043 | 0 | 553 | 78 / 2 / 0 | 27.8 | 164 | 0 |
| `healthy` | `35d67db` | 100 | 20 | 450 | 750 | 926 | 14,974 | 0 | 406 | 80 / 0 / 0 | 25.5 | 121 | 0 |
| `healthy` | `3caceab` | 100 | 20 | 432 | 679 | 883 | 15,113 | 0 | 367 | 80 / 0 / 0 | 27.2 | 172 | 0 |
| `healthy` | `35d67db` | 100 | 20 | 446 | 740 | 933 | 14,976 | 0 | 393 | 80 / 0 / 0 | 25.6 | 122 | 0 |
| `healthy` | `3caceab` | 100 | 20 | 436 | 747 | 896 | 15,023 | 0 | 456 | 79 / 1 / 0 | 27.0 | 177 | 0 |
| `healthy` | `35d67db` | 100 | 20 | 449 | 747 | 958 | 14,979 | 0 | 423 | 80 / 0 / 0 | 25.7 | 129 | 0 |
| `reconfiguration` | `3caceab` | 100 | 40 | 502 | 965 | 3,283 | 14,873 | 0 | 2,822 | 147 / 12 / 0 | 30.8 | 246 | 0 |
| `reconfiguration-baseline` | `3caceab` | 100 | 40 | 453 | 815 | 1,064 | 15,077 | 0 | 740 | 145 / 14 / 1 | 26.2 | 182 | 0 |
| `region-outage` | `3caceab` | 100 | 24 | 529 | 940 | 1,606 | 14,899 | 0 | 642 | 80 / 15 / 0 | 22.2 | 172 | 0 |
| `max-faults` | `3caceab` | 100 | 30 | 640 | 3,095 | 3,429 | 14,892 | 0 | 2,920 | 85 / 32 / 2 | 22.3 | 197 | 0 |
| 20 s halt | `3caceab` | 100 | 60 | 18,160 | inf | inf | 10,001 | 153,474 | 21,641 | 78 / 119 / 0 | 45.3 | 821 | 0 |
| `overload` | `3caceab` | 100 | 20 | 495 | 902 | 1,355 | 26,529 | 0 | 1,304 | 79 / 1 / 0 | 40.5 | 396 | 0 |
| `asynchrony` | `3caceab` | 100 | 20 | inf | inf | inf | 1,219 | 242,934 | 16,181 | 0 / 0 / 0 | 63.5 | 403 | 7 |
| `many-banks` | `3caceab` | 100 | 20 | 490 | 844 | 1,178 | 14,912 | 0 | 445 | 77 / 3 / 0 | 34.6 | 278 | 0 |
| `full-blocks` | `3caceab` | 100 | 20 | 698 | 10,673 | 12,122 | 35,504 | 0 | 1,606 | 80 / 0 / 0 | 51.8 | 432 | 0 |
| `large-transfers` | `3caceab` | 100 | 20 | 529 | 1,370 | 1,740 | 15,158 | 0 | 721 | 78 / 2 / 0 | 34.8 | 209 | 0 |
| `healthy`, bundles | `3caceab` | 100 | 20 | 417 | 602 | 866 | 15,057 | 0 | 333 | 80 / 0 / 0 | 22.5 | 152 | 0 |
| `aged-chain` | `3caceab` | 100 | 20 | 454 | 813 | 993 | 15,092 | 0 | 423 | 78 / 2 / 0 | 38.8 | 204 | 0 |

A `max-faults` and a `region-return` run of `bcd5c1a` were interrupted to free their machines, and are not reported.

## Violations

- **`retry-storm` on `ebf5eda`, 78.** The chain was about 170 s behind and still stalling when the run ended. The report lists the first 50. Five are validators one slot behind (P4),
  and 43 are validators above 1 GiB, up to at least 1,327 MiB. Fifteen hosts were stopped before their audit, so 12 slots were never read (`incomplete`).
  One P6 reports 32 conflicts without an applied body. Those bodies are probably in the unread slots; the data was deleted, so this is not confirmed. No run with a complete audit reported it.
- **20 s halt on `bcd5c1a` with QUIC, 3.** Three validators were two to eight slots behind when the run ended (P4).
- **`asynchrony` on `3caceab`, 7.** The chain had stalled, and six validators had not reached slot 58 when the run ended (P4). They were stopped before the audit, so 32 slots were not read (`incomplete`). Validators used 63 cores, beside the tunnels.

Files were copied to the machines during the 20 s halt on `3caceab`, and possibly during the drain of `region-outage` on `bcd5c1a`, which may have slowed them.

## Recovery from a halt

The first `retry-storm` on 100 machines, with halts of 15 s and 90 s by freezing, never recovered. Shorter runs separated two causes.

1. **QUIC.** Ten seconds after the heal, returning validators received up to 75 MB/s, had no idle CPU and dropped up to 74% of their datagrams in the socket buffers.
   The guess was that the minimum window of 16 packets, times 24 regional peers, exceeds a receiver. A minimum of two packets lowered the worst sampled drop rate only to 59% and
   left more transfers unfinished, so it was discarded. TCP became the default.
2. **Repeated data, on both transports.** With TCP, validators requested 1.36 million batches and refused 610,000, for 16,000 sealed. Waiting longer before a fetch, and accepting more from each
   origin after a halt ("later fetches", now `037b529`), cut that to 200,000 and 38,000, and the mean traffic from 894 to 596 MB/s. The parts were not measured separately.
   With QUIC, unfinished transfers fell from 274,016 to 32,894. With TCP they hardly changed (43,535 to 37,136), and fewer were finalized during the measurement.

Two thirds of the slots still left the fast path with that change. Why was not isolated.

## Other findings

- **`many-banks` on `ebf5eda`** failed on one of its four load machines, which had all the unfinished transfers. The client verified each statement frame's signatures again under one lock, which `bcd5c1a` removed.
- **Empty disk** took 70 s for 616 MB, with 48 timed-out requests, against 46 to 66 MB/s between local processes ([sync.md](sync.md)). The validators already used 0.6 cores each for the load, beside the tunnels.
  The cause was not isolated, and the run was not repeated with TCP.
- **`aged-chain`** costs about 7 microseconds more for each transfer and validator at 15,000 a second. The disk was not measured at 38,000.
- **`one-hour`**, by ten minutes: mean memory 192, 236, 248, 267, 276 and 284 MB; p50 393, 393, 397, 397, 409 and 434 ms. One validator lost its disk halfway and was at the tip after 7.3 s.
  The growth of memory was not explained. Hundreds of other machines joined the same test network in the second half.
