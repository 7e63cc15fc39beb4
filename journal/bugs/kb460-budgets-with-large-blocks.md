# KB460: the memory budgets exceed 4 GiB with blocks of 32 MB

Open. A model found it by adding up the logged budgets. [memory.md](../memory.md#the-budgets-with-blocks-of-32-mb) has the cuts that were built, which saved 336 MiB, and the rows.

The remaining 996 MiB are in limits that components enforce and use: the pool's credit, the clients' connections, the flushed memtables and the download windows. Only the API's recent blocks are counted twice, and only outside a range sync.
So each further cut lowers a capacity at the peak rate. None was built, because its cost shows only at 300,000 transfers a second, and together the calculated ones still leave 4,137 MiB.

`budgets_for_blocks_of_32_mb_add_up_to_less_than_four_gibibytes` is expected to fail.
