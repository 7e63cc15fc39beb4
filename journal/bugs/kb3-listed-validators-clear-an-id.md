# KB3: the word of two listed validators cleared a paid id

A model tester listed two of seven validators, and made both state that an id was unused. A re-dated row was paid again.

The commands and the Rust client accepted the statuses of all listed validators if there were at least two. Now only those of `f + 1` clear an id. With fewer, each window needs an absence certificate, which one honest listed validator can supply.
These probes overlap only while they are fast, like the requests for statuses. Python always used certificates.

Test: `the_statuses_of_f_listed_validators_clear_no_id`. The tester's script passes.

**Cost.** Seconds for `transfer submit` of new ids, one run each, on seven validators with a window of 120 s, on a chain of 2.2 to 2.7 windows with up to 400,000 ids. The load average was 96 to 114 on 32 cores.
The new client and the validators were development builds, which overstates the difference.

| Client | 1 row | 1,000 rows | 200,000 rows |
|---|---|---|---|
| 0.3.1, two listed, by statuses | 0.17 | 0.30 | 14.5 |
| New, two listed, by certificates | 0.27 | 0.47 | 22.2 |
| New, three listed, by statuses | 0.23 | 0.47 | 18.6 |

That chain needed two probes for each row, and an older one needs three. Every validator reads its history for each, so history without filters in memory, or in a cold store, is far slower; that was not measured.
