# KB1103: one repeated offer kept a halted chain halted

- **Found by** a model tester. With blocks of 32 MB and 230,000 queued runs of two banks, a faulty validator's stale offer kept the consensus thread busy, and no block followed while it was repeated.
- **Cause.** Each offer was compared with the whole queue of each of its members, to avoid building the set of their bodies.
- **Fix.** The comparison ends after 1,024 runs. A longer queue uses that set, which is built once for each block.
- **Test.** `an_offer_scans_a_bounded_part_of_a_queue`, and the tester's script.
- **Cost.** A member with a longer queue, whose transfers another origin also offers, has its bodies hashed once for each block.
