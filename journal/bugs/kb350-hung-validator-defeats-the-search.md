# KB350: a hung validator defeated the searches that have a timeout

A model tester stopped one or two of three listed validators, of seven, and gave paid ids a new date. `transfer submit` paid a row of nine windows ago again, with exit status 0.
The Rust library paid up to 99 of 100 UUIDv4 ids again, and the Python library all.

The search beyond the horizon and that for UUIDs continue without an answer after 10 s. Both used ordinary lookups, which wait up to 12 s for each hung validator and return nothing before they end, so receipts that had arrived were discarded.
In Rust, UUIDs also spent their 10 s in a queue behind the previous search.

One receipt proves a use, so finding one needs no second validator:

- A search that has not ended after 0.5 s is hedged. Each listed validator is asked independently for statuses, and then for the receipts of the uses that it states. Requests start at 32 keys and grow only while they are fast.
- Rust reports each use when its receipt is verified. Python reads those of the hedge and of each completed round when the search ends or times out.
- A UUID waits at most 0.5 s for the previous search.

The hedge only adds verified uses, and the ordinary search still decides when an id is clear. Rejected without a trial: shorter timeouts would exclude slow disks, and a hedge from the start would load every listed validator on a healthy network.

Tests: `hung_validators_hide_no_use_of_a_uuid` and `hung_validators_hide_no_use_beyond_the_horizon`, in both clients. In one run of each of the tester's scripts, none of 18 rows and 3,840 ids was paid twice.

Cost: a search of over 0.5 s asks every listed validator for one status of each window.
The refusal itself still waits for the timeouts of hung validators: up to 17.5 s in the command, 16.3 s in Rust and 23.5 s in Python in those runs, against at most 2.1 s without a fault.

Limit, part of KB4: hedged requests shrink after each response that takes over 1 s, also if latency is the cause. With two of three listed validators hung and the third delayed by 1.1 s, a model tester's Python client paid the last of 100 UUIDv4 ids again in 4 of 4 calls. Rust has the same rule, but refused the id.
