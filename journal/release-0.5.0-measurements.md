# Measurements of release 0.5.0

## The questions

One machine cannot answer these, because its validators share cores, one disk and no real link:

1. Do memory and local disk stay flat for an hour of `peak-day`? One separate machine suffices, since nothing else may run on it for that hour.
2. Does the chain carry 300,000 transfers a second while a third of 100 validators is short of CPU, and does a region's return still delay others?
3. Does a power loss of all 100 machines lose or repeat a confirmed transfer?
4. How does the release compare with 0.4.0 and with Mysticeti on the same machines, in the reference setting and at the peak? The two settings differ in packet size, so each needs its own set of machines.

`docs/performance.md` has the method. Times are in ms, and "inf" means that unfinished transfers reach that percentile. Every run that produced a report is listed, in its order. The machines took 772 core-hours.
The build of the reference setting, 19e98cd6, lacks KB470's limits on expired transfers and the cache for a key's retirement. Neither acts in those scenarios. The release differs from f473403f only in `verify --unpaid` and the status page.

## The hour

The first attempt put four validators, their banks and four S3 mocks on one machine of eight cores. Its CPU was saturated, and the disk filled after 262 s: eviction had background priority and fell behind. [That is fixed](storage-at-the-peak.md).

The second ran commit 42b7e954, without that fix, on four machines and a fifth for 3,000 banks, with no delays and a window of five minutes. **It ended after 25 minutes,** when one S3 mock had taken its machine's memory.
The hour was not repeated, because those machines could not be held beside a set with smaller packets.

| Minutes | Mean / highest RSS, MB | Mean / highest disk, GB | Median / highest p99 of 5 s |
|---|---|---|---|
| 0-5 | 768 / 951 | 4.2 / 7.6 | 490 / 1,530 |
| 5-10 | 901 / 988 | 6.7 / 9.1 | 408 / 1,658 |
| 10-15 | 900 / 987 | 7.0 / 11.2 | 399 / 776 |
| 15-20 | 966 / 1,924 | 7.6 / 11.4 | 454 / 3,151 |
| 20-25 | 931 / 1,071 | 7.7 / 12.8 | 418 / 1,192 |

Memory is flat. The disk grew by 16% from the second period to the last, all but 0.2 GB of it in the archive, probably from the lag of eviction. The three violations are the validator that was stopped, one that was four slots behind when the records were copied, and the slots that nobody audited for that reason.

## A trial at the peak

112 machines started, and a busy loop chose the 100 with the least steal. That probe predicted nothing: the worst machine lost 0.5 cores in it and 3.6 under load. Later sets were chosen by a short benchmark.

| Run | Build | s | p50 | p99 | Maximum | p99 from 2 s after the onset | A second | Unfinished | Stall | Fast / backup / coin | Cores | RSS, MB | Stolen cores: median / 90% / worst | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak-uneven` | 42b7e954 | 20 | inf | inf | inf |  | 137,437 | 3,156,508 | 8,201 | 34 / 40 / 2 | 93 | 1,293 |  | 5 |
| `peak-burst` | c450565b | 20 | 462 | 1,379 | 1,697 |  | 302,661 | 0 | 1,407 | 73 / 8 / 0 | 122 | 954 |  | 0 |
| `peak-region-outage`, frozen for 30 s | c450565b | 60 | 551 | 908 | 2,711 | 820 | 100,095 | 0 | 1,328 | 191 / 49 / 0 | 95 | 1,336 |  | 0 |
| `peak-overload` | c450565b | 48 | 872 | 21,491 | 22,007 |  | 378,989 | 0 | 4,181 | 108 / 84 / 0 | 181 | 2,603 |  | 6 |
| `peak-uneven` | c450565b | 20 | inf | inf | inf |  | 145,168 | 3,027,747 | 4,169 | 26 / 34 / 1 | 100 | 1,204 |  | 2 |

Routing around overloaded validators did not rescue `peak-uneven` ([KB441](bugs/kb441-slow-third-at-the-peak.md)). The p99 of `peak-burst` came from one machine with 3.6 stolen cores that kept its banks.
The violations are validators that were behind at the end (P4), and slots that they did not audit. A first `peak-uneven` never started, because copying the files outlasted its set-up.

## The reference setting

| Run | Build | s | p50 | p99 | Maximum | p99 from 2 s after the onset | A second | Unfinished | Stall | Fast / backup / coin | Cores | RSS, MB | Stolen cores: median / 90% / worst | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `healthy` | 0.4.0 | 30 | 409 | 577 | 873 |  | 14,997 | 0 | 360 | 120 / 0 / 0 | 40 | 107 | 0.0 / 0.2 / 1.1 | 0 |
| `healthy` | 19e98cd6 | 60 | 367 | 543 | 868 |  | 14,980 | 0 | 424 | 236 / 4 / 0 | 43 | 126 | 0.0 / 0.3 / 1.0 | 0 |
| `healthy` | 0.4.0 | 30 | 413 | 585 | 998 |  | 14,981 | 0 | 585 | 120 / 0 / 0 | 41 | 107 | 0.0 / 0.4 / 1.7 | 0 |
| `healthy` | 19e98cd6 | 30 | 372 | 544 | 862 |  | 14,969 | 0 | 346 | 119 / 1 / 0 | 44 | 118 | 0.0 / 0.3 / 1.1 | 0 |
| `healthy` | 0.4.0 | 30 | 410 | 584 | 880 |  | 15,008 | 0 | 353 | 119 / 1 / 0 | 40 | 107 | 0.0 / 0.2 / 1.2 | 0 |
| `healthy` | 19e98cd6 | 30 | 368 | 539 | 808 |  | 14,997 | 0 | 361 | 120 / 0 / 0 | 43 | 121 | 0.0 / 0.3 / 1.3 | 0 |
| `max-faults` | 0.4.0 | 16 | 540 | 1,063 | 1,637 | 759 | 14,726 | 0 | 618 | 48 / 15 / 0 | 30 | 99 | 0.0 / 0.2 / 1.2 | 16 |
| `max-faults` | 19e98cd6 | 16 | 554 | 916 | 1,191 | 857 | 14,797 | 0 | 791 | 33 / 30 / 0 | 32 | 115 | 0.0 / 0.3 / 1.1 | 0 |
| `max-faults` | 0.4.0 | 16 | 561 | 2,045 | 2,399 | 853 | 14,800 | 0 | 1,779 | 51 / 12 / 0 | 30 | 108 | 0.0 / 0.3 / 1.4 | 0 |
| `max-faults` | 19e98cd6 | 16 | 562 | 1,024 | 1,346 | 982 | 14,738 | 0 | 813 | 33 / 30 / 0 | 33 | 116 | 0.0 / 0.3 / 1.4 | 2 |
| `max-faults` | 0.4.0 | 16 | 580 | 1,047 | 1,560 | 904 | 14,751 | 0 | 760 | 46 / 17 / 0 | 30 | 106 | 0.0 / 0.2 / 1.6 | 4 |
| `max-faults` | 19e98cd6 | 16 | 533 | 1,008 | 1,445 | 830 | 14,794 | 0 | 736 | 34 / 29 / 0 | 33 | 116 | 0.0 / 0.5 / 1.4 | 0 |
| `region-outage` | 19e98cd6 | 20 | 493 | 761 | 1,305 | 723 | 14,862 | 0 | 838 | 42 / 37 / 0 | 36 | 119 | 0.0 / 0.3 / 1.3 | 13 |
| `region-outage` | 19e98cd6 | 20 | 492 | 764 | 1,132 | 704 | 14,815 | 0 | 652 | 38 / 41 / 0 | 36 | 116 | 0.0 / 0.3 / 2.1 | 15 |
| `max-faults` | 19e98cd6 | 12 | 588 | 1,129 | 1,364 | 1,133 | 14,313 | 0 | 940 | 27 / 19 / 0 | 32 | 117 | 0.0 / 0.2 / 2.2 | 0 |
| `max-faults` | 19e98cd6 | 12 | 557 | 915 | 1,092 | 913 | 14,444 | 0 | 564 | 29 / 17 / 0 | 32 | 114 | 0.0 / 0.3 / 1.9 | 0 |
| `max-faults` | 19e98cd6 | 12 | 569 | 970 | 1,280 | 781 | 14,684 | 0 | 882 | 27 / 20 / 0 | 33 | 112 | 0.0 / 0.4 / 2.1 | 0 |
| `max-faults` | 19e98cd6 | 12 | 565 | 1,006 | 1,289 | 891 | 14,659 | 0 | 620 | 26 / 21 / 0 | 33 | 112 | 0.0 / 0.2 / 2.1 | 0 |
| `max-faults` | 19e98cd6 | 12 | 563 | 879 | 1,143 | 864 | 14,679 | 0 | 553 | 29 / 18 / 0 | 32 | 111 | 0.0 / 0.1 / 2.0 | 0 |
| `max-faults` | 19e98cd6 | 12 | 579 | 1,047 | 1,365 | 923 | 14,587 | 0 | 880 | 26 / 21 / 0 | 33 | 114 | 0.0 / 0.2 / 1.9 | 0 |
| `max-faults` | 19e98cd6 | 12 | 553 | 859 | 1,202 | 845 | 14,530 | 0 | 528 | 29 / 18 / 0 | 32 | 114 | 0.0 / 0.3 / 1.7 | 0 |
| `slow-disks` | 19e98cd6 | 20 | 463 | 872 | 2,681 | 663 | 14,775 | 0 | 6,080 | 67 / 12 / 0 | 43 | 136 | 0.0 / 0.2 / 0.9 | 0 |
| `full-blocks` | 19e98cd6 | 20 | 408 | 695 | 926 |  | 37,925 | 0 | 372 | 80 / 0 / 0 | 84 | 150 | 0.0 / 0.3 / 1.0 | 0 |
| `many-banks` | 19e98cd6 | 20 | 422 | 606 | 958 |  | 15,036 | 0 | 404 | 79 / 1 / 0 | 56 | 254 | 0.0 / 0.3 / 1.5 | 0 |
| `asynchrony` | 19e98cd6 | 15 | 496 | 825 | 993 |  | 15,029 | 0 | 425 | 0 / 0 / 60 | 49 | 117 | 0.0 / 0.2 / 1.8 | 0 |
| `uneven` | 19e98cd6 | 15 | 393 | 589 | 936 | 589 | 15,133 | 0 | 446 | 60 / 0 / 0 | 43 | 115 | 0.0 / 0.2 / 0.9 | 0 |
| `large-transfers` | 19e98cd6 | 15 | 382 | 591 | 1,127 |  | 15,041 | 0 | 751 | 60 / 0 / 0 | 50 | 123 | 0.0 / 0.3 / 1.3 | 0 |
| `overload` | 19e98cd6 | 15 | 413 | 701 | 1,117 |  | 39,358 | 0 | 1,927 | 58 / 2 / 0 | 88 | 231 | 0.0 / 0.3 / 2.3 | 0 |

All violations are P4 on validators that the scenario had frozen: they resume at the end, and had 3 s to catch up. `gray-failure`, `laggards` and `fallback-storm` were refused, because the machines lacked `nft`.

- **`healthy`** is 40 ms faster than 0.4.0 at both percentiles, for 6% more CPU. The means of its stages are 53 ms from the seal to the slot, then 63 to the proposal, 124 to the commit vote and 189 to the certificate.
- **`max-faults`** has a lower maximum than 0.4.0, but no better p99 once settled: 830 to 982 against 759 to 904 in the pairs. Backups decide twice as many slots, because the frozen region holds the central leaders and a schedule is fixed 64 slots ahead.

## The peak setting

| Run | Build | s | p50 | p99 | Maximum | p99 from 2 s after the onset | A second | Unfinished | Stall | Fast / backup / coin | Cores | RSS, MB | Stolen cores: median / 90% / worst | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `capacity`, 150,000 | 0.4.0 | 20 | 466 | inf | inf |  | 138,554 | 233,046 | 595 | 80 / 0 / 0 | 80 | 303 | 0.2 / 0.9 / 2.7 | 0 |
| `capacity`, 300,000 | f473403f | 20 | 442 | 653 | 1,154 |  | 300,355 | 0 | 553 | 81 / 0 / 0 | 105 | 805 | 0.2 / 1.1 / 2.8 | 0 |
| `peak-burst` | f473403f | 60 | 448 | 749 | 2,173 |  | 299,998 | 0 | 2,779 | 239 / 1 / 0 | 125 | 1,595 | 0.5 / 2.0 / 3.5 | 1 |
| `peak-region-outage`, even leaders | f473403f | 70 | 543 | 979 | 4,185 | 969 | 100,150 | 0 | 2,335 | 235 / 46 / 0 | 100 | 1,386 | 0.5 / 2.0 / 3.5 | 0 |
| `peak-day`, even leaders | f473403f | 60 | 484 | 1,720 | 4,295 |  | 100,003 | 0 | 732 | 238 / 2 / 0 | 105 | 760 | 0.5 / 2.3 / 3.5 | 0 |
| `capacity`, 150,000 | 0.4.0 | 20 | 497 | inf | inf |  | 136,710 | 243,076 | 695 | 80 / 0 / 0 | 84 | 306 | 0.3 / 1.2 / 3.1 | 0 |
| `capacity`, 300,000 | f473403f | 20 | 514 | 974 | 2,045 |  | 298,320 | 0 | 817 | 79 / 1 / 0 | 109 | 829 | 0.8 / 2.2 / 2.9 | 0 |
| `capacity`, 150,000 | 0.4.0 | 20 | 571 | inf | inf |  | 134,878 | 309,477 | 841 | 80 / 0 / 0 | 89 | 312 | 0.7 / 2.6 / 3.2 | 0 |
| `capacity`, 300,000 | f473403f | 20 | 560 | 899 | 1,967 |  | 300,935 | 0 | 2,210 | 76 / 4 / 0 | 114 | 1,331 | 0.9 / 2.7 / 3.2 | 1 |
| `peak-burst` at 200,000 | f473403f | 15 | 456 | 739 | 1,353 |  | 199,781 | 0 | 1,005 | 60 / 1 / 0 | 98 | 649 | 0.5 / 2.8 / 3.5 | 0 |
| `peak-burst` | f473403f | 20 | 493 | 1,501 | 2,363 |  | 300,804 | 0 | 1,882 | 80 / 0 / 0 | 132 | 895 | 0.7 / 2.7 / 3.4 | 0 |
| `peak-burst` at 450,000 | f473403f | 15 | 577 | 1,138 | 5,040 |  | 450,352 | 0 | 4,263 | 58 / 2 / 0 | 179 | 1,985 | 0.8 / 2.7 / 3.6 | 4 |
| `peak-overload` | f473403f | 64 | 2,572 | inf | inf |  | 319,963 | 3,752,316 | 4,636 | 172 / 67 / 0 | 199 | 3,159 | 0.8 / 2.1 / 3.0 | 7 |
| `peak-deadlines`, 700 banks | f473403f | 60 | 1,928 | inf | inf | 1,496 | 130,203 | 3,592,412 | 3,873 | 197 / 44 / 0 | 107 | 1,902 | 0.5 / 2.1 / 3.4 | 0 |
| `peak-uneven` | f473403f | 20 | 12,267 | inf | inf |  | 136,037 | 2,721,187 | 4,327 | 30 / 35 / 1 | 99 | 1,311 | 0.7 / 2.0 / 3.2 | 2 |
| `peak-day` | f473403f | 60 | 482 | 2,583 | 8,389 |  | 99,934 | 0 | 737 | 232 / 7 / 0 | 109 | 751 | 0.8 / 2.4 / 3.4 | 0 |
| `peak-day` | 42b7e954 | 20 | 450 | 1,391 | 3,515 |  | 100,025 | 0 | 724 | 79 / 1 / 0 | 104 | 668 | 0.6 / 2.3 / 3.6 | 0 |
| `peak-day` | f473403f | 20 | 438 | 770 | 1,262 |  | 100,037 | 0 | 559 | 80 / 0 / 0 | 103 | 649 | 0.4 / 2.2 / 3.4 | 0 |
| `peak-region-outage` | f473403f | 70 | 560 | 2,022 | 5,930 | 1,978 | 100,102 | 0 | 1,740 | 138 / 142 / 0 | 101 | 1,410 | 0.5 / 1.9 / 3.0 | 0 |
| `peak-day` | 42b7e954 | 20 | 458 | 1,286 | 2,649 |  | 100,100 | 0 | 1,346 | 77 / 2 / 0 | 108 | 659 | 0.5 / 2.2 / 3.3 | 1 |
| `peak-day` | f473403f | 20 | 445 | 757 | 1,887 |  | 100,051 | 0 | 486 | 81 / 0 / 0 | 103 | 644 | 0.5 / 2.3 / 3.3 | 0 |

The hosts became busier during these 28 minutes. In the last six runs, one or two of the eight machines of the banks lost 5 of their 8 cores, and their banks set the p99: in the `peak-day` of 60 s it was 6,509 there and 772 to 1,866 elsewhere.
The spare machines had been released by then, which was a mistake. In `peak-overload` and `peak-deadlines` the generator itself was late, by 1.6 and 0.7 s at the p99.

- **The first `peak-day` and `peak-region-outage` ran with even leaders.** With 10,000 members the validators started 4 s after the genesis time. Over `f / 2` leaders then counted as failed, which suspends central leaders for 2,400 slots. `run-schedule.sh` now sets a later genesis time, and both were repeated. By the same rule, a real network uses even leaders for ten minutes after a short halt in which that many fail.
- **Was `peak-day` slower than its earlier 572 ms because of the code?** Two pairs on the same machines say no: 770 and 757 against 1,391 and 1,286 for 42b7e954. With this much steal they prove no gain either.
- **Violations.** One is `memory`: in the third `capacity`, a validator reached 1,343 MiB against that scenario's 1 GiB (KB460). The rest are validators that were behind at the end (P4), and slots that nobody audited within the time. No run had a fork, a repeat or a false receipt.
- **Release 0.4.0** did not sustain its own `capacity` of 150,000 on these machines.
- **`peak-overload`** had a goodput of 366,239 in the surge and a p99 of 4,660 for the other banks, and its backlog outlasted the remaining 46 s. An earlier build on quieter machines had 457,875, 1,204 and 24.5 s. The two were not alternated, so a regression is not excluded.
- **`peak-deadlines`:** 3,547,120 transfers expired with a proof, and 45,292 had no outcome when the run ended.

## Mysticeti

It ran between the runs above, on the same machines and cores: two in the reference setting, and four from 100,000 a second. Its latencies are those of an even sample of about 7,500 transactions a second. No run had a violation.

| Run | Offered | p50 | p99 | Maximum | p99 from 2 s after the onset | A second | Cores | RSS, MB | MB/s sent | Stolen cores, all |
|---|---|---|---|---|---|---|---|---|---|---|
| healthy 1 | 15,000 | 547 | 5,943 | 10,622 |  | 14,922 | 36 | 367 | 731 | 17 |
| healthy 2 | 15,000 | 355 | 536 | 1,320 |  | 14,966 | 48 | 346 | 940 | 19 |
| healthy 3 | 15,000 | 349 | 511 | 1,302 |  | 14,986 | 47 | 354 | 951 | 14 |
| frozen 1 | 15,000 | 606 | 896 | 1,121 | 906 | 12,058 | 23 | 275 | 517 | 12 |
| frozen 2 | 15,000 | 613 | 1,501 | 2,314 | 901 | 12,125 | 22 | 274 | 511 | 8 |
| healthy, default TCP settings | 15,000 | 537 | 1,138 | 1,457 |  | 14,924 | 42 | 323 | 798 | 14 |
| 100k | 100,000 | 398 | 626 | 1,112 |  | 99,791 | 71 | 998 | 2,602 | 91 |
| 200k | 200,000 | 522 | 1,235 | 4,058 |  | 199,400 | 89 | 1,808 | 4,565 | 90 |
| 300k | 300,000 | 5,643 | 9,511 | inf |  | 267,288 | 88 | 2,814 | 6,115 | 93 |
| 450k | 450,000 | inf | inf | inf |  | 247,869 | 70 | 2,642 | 5,910 | 82 |
| 600k | 600,000 | inf | inf | inf |  | 261,517 | 65 | 2,577 | 5,760 | 75 |

Its first healthy run degraded after 10 s, with one machine at 85% of its CPU. That was not traced.

## One machine

Two separate machines of 32 cores without AVX-512 built each pair of commits and ran them alternately. † marks a repeat in which the virtual CPUs waited 475 to 1,162 s in all for their host; the others waited at most 36 s. No run had a violation.

| `delmora bench` | Build | p50 | p99 | Finalized a second | Cores |
|---|---|---|---|---|---|
| `healthy --signing bundle --duration 20` | 0.4.0 | 3,669†, 1,278, 475 | 7,575†, 2,056, 1,158 | 14,626†, 15,437, 14,670 | 21.9†, 24.0, 21.8 |
| | f473403f | 2,405†, 430, 440 | 11,789†, 601, 624 | 13,207†, 15,024, 15,017 | 22.3†, 18.7, 19.1 |
| The same for 60 s | f473403f | 549, 707† | 4,580, 3,263† | 14,429, 14,848† | 20.2, 20.9† |
| `healthy --signing single --duration 20` | 0.4.0 | 14,605†, 5,337, 5,097 | inf†, 15,290, 13,426 | 6,146†, 10,538, 11,497 | 24.8†, 28.4, 29.2 |
| | f473403f | 18,934†, 3,536, 5,504 | 35,813†, 20,344, 23,420 | 6,585†, 9,894, 8,742 | 23.7†, 27.0, 27.0 |
| The same, against `baseline` | 9f76fc1 | inf | inf | 116, 1,267, 1,936 | 27.9, 28.5, 27.5 |
| | f473403f | 2,765, 3,729†, 3,835 | 21,027, 19,392†, 22,160 | 10,980, 10,384†, 9,053 | 26.8, 27.1†, 26.3 |
| `capacity --validators 4 --duration 10` | 0.4.0, offered 150,000 | 444†, 425, 429 | 7,770†, 6,617, 6,212 | 133,884†, 133,179, 136,012 | 4.7†, 3.7, 4.0 |
| | f473403f, offered 300,000 | 466†, 412, 439 | 664†, 588, 622 | 299,951†, 300,205, 299,701 | 5.5†, 4.2, 4.8 |
| `region-outage`, bundles, 20 s | f473403f | 519 | 807 | 15,016 | 14.2 |
| `max-faults`, bundles, 20 s | f473403f | 13,352† | inf† | 5,558† | 17.6† |
| `full-blocks`, bundles, 15 s | f473403f | 7,874† | 23,523† | 20,840† | 23.3† |

**With single signatures the machine is saturated, and the release then finalizes 6 to 24% less than 0.4.0.** The cause of the slow runs of 60 s was not isolated; earlier ones were limited by the disk.
`ceiling` finalized 378,743, 541,230, 561,001 and 497,922 a second of 400,000, 600,000, 800,000 and 1,000,000, in steps of 4 s, with a generator that was 459 ms late at the p99.

## The end of a cut

Since the separate machines could not cut links, `laggards`, `fallback-storm` and `gray-failure` ran with 100 processes and bundles on a third machine, with AVX-512. `gray-failure` had a maximum of 9,075 and 12,832, and 4,528 on 42b7e954.
The slow transfers arrive after a cut has ended. A scenario of 14 s with one outbound cut of us-east for 5 s shows it (KB490):

| Build | Maximum before the cut ends | Maximum | p99 | Requests for batches |
|---|---|---|---|---|
| 0.4.0 | 3,012, 6,408 | 7,110, 7,197 | 2,999, 4,630 | 133,957, 137,701 |
| 42b7e954 | 1,544, 1,484 | 6,790, 5,683 | 5,840, 5,095 | 228,034, 217,246 |
| 6385a09c, before the overload rules | 1,432, 1,190 | 6,536, 6,620 | 5,630, 5,041 | 264,086, 269,574 |
| The release | 1,137, 1,338, 1,508 | 14,571, 7,393, 7,559 | 8,766, 5,491, 6,073 | 210,422, 211,412, 264,570 |

"Before" is the first 5 s of arrivals. Every build has the fault, and the release may have made it worse. A fifth of the link proxy's deliveries were late, a third under 0.4.0, so the machine was saturated. An idle network of ten validators, left by another benchmark, took half a core in these nine runs.
The simulator gives 1,374, and so cannot hold an expected failure for it. No remedy was tried.
