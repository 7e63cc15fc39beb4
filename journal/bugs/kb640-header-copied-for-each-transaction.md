# KB640: each transaction copied and searched its message's header

- **Found by** a model tester. A request of 740 kB took over 4 GiB, and one of 1.8 MB a core for 33 s.
- **Cause.** Each of 10,000 transactions copied the header's agent ids and the body's name, which have no limit before the validation, and searched the header three times. The pacs.002 searched it again.
- **Fix.** `GroupDefaults` reads the header once, and truncates what is copied. The report builds its default `OrgnlGrpInf` once.
- **Tests.** `a_transaction_copies_a_bounded_part_of_its_header`, `a_header_is_searched_once`.
- **Cost.** None.
