# KB272: faulty peers fill the kernel's receive buffers

- **Found by** a model, as a lead of [KB20](kb20-memory-of-faulty-peers.md).
- **Symptom.** A link that is not read keeps accepting data into its socket. A loopback socket with a link's buffer of 4 MiB held 26 MB after it had been read quickly. That memory is not resident in the process, but the host needs it.
- **Cause.** Autotuning enlarges the buffer up to the maximum of `net.ipv4.tcp_rmem`, 32 MiB on the test machine. The growth was not reproduced on a peer link over loopback.
- **Fix, in part.** `SO_BUF_LOCK` keeps the 4 MiB. The bound for 33 faulty peers falls from 3,168 to 396 MiB (calculated).
- **Second fix.** The unread bytes of all links have one budget: 12 full blocks, and at least 64 MiB. A link is measured whenever data arrives at its full window, and once a second.
  Beyond the budget, the connection with the highest product of bytes and age is closed. That is the last option below, with two changes: honest peers never have that much outstanding while their recipient runs,
  and after a longer pause their queues are stale, so range sync replaces them. By bytes alone, 99 faulty links of 660 kB would have had an honest burst of 1 MB closed.
- **Limit.** The send buffers are in no budget: 256 KiB for each link, and its data in flight. The API's sockets are charged to their clients.

| Option, as first judged | Why not |
|---|---|
| `SO_RCVBUF` | `net.core.rmem_max` caps it, often at 208 KiB |
| Buffers that fit the fixed allowance | At about 256 KiB a link, a full block takes eight round trips or more |
| Smaller buffers once a total is exceeded | It frees nothing that is already queued, and lets faulty peers slow every link |
| Closing the link with the longest queue | After a pause, the honest links have the longest ones, and their peers would send everything again |

- **Tests.** `the_receive_buffer_of_a_link_is_not_autotuned` fails without the fix. `the_kernel_queues_of_faulty_peers_fit_the_fixed_allowance` multiplied one link's queue by 99, which cannot show a shared budget. It now floods 99 links, and has the same limit of 80 MiB.
- **Cost.** A link carries 2 to 4 MiB in a round trip, or at least 10 MB/s at 200 ms (calculated). Throughput was not measured on a wide-area network.
