# KB696: a long statement decoded the whole state for every 16 s of its range

Found by a model tester. With 10,000 members and 16 currencies, a statement of 300 files took 6 to 8 s and 800 MB of reads for 25 kB.

**Cause.** To tell a fork's file from the own, each open decoded the file's snapshot for its chain hash. Only 256 results were remembered.

**Fix.** The file's header has the root of each page of heads. An open now reads one page, and compares `statements_root` and the last timestamp with the archived slot. Those heads commit to every listed transfer, and each run has a checksum.
A read of the state still compares the chain hash, and so does an open whose slot is in a gap.

Rejected: the chain hash in the header. It needs a new format, which helps no existing file, and which release 0.5.0 could not read after a rollback.

In the tester's script a file now costs 1.7 ms and 79 kB. An earlier run on an overloaded machine ended with an aborted statement, whose cause was not traced.

**Tests.** `a_statement_reads_no_snapshot`, `the_file_of_a_fork_is_not_served`. **Cost.** The scan no longer finds a damaged snapshot. The first read of that state does, and has the file rebuilt.
