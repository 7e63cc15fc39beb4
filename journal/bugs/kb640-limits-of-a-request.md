# KB640: the limits on what one request takes

Found by a model tester. A request of 740 kB aborted a gateway, and another took a core for 33 s. This file covers the reader and the budgets; the copies of the header's values have [their own](kb640-header-copied-for-each-transaction.md).

**Cause.** Names and children had no limit, and a request was charged only for its body. Its tree can take 128 times that, and a batch's header is copied into each transaction's details.

**Fix.** A name has at most 256 bytes and an element 50,000 children, and a copied namespace counts toward the limit on nodes. A message reserves its worst case before it is parsed, keeps its real size, and waits if that is not free. A request is charged 4 kB, and each transaction 4 kB and four times its details. A response owns its reservation until it is sent, and a peer that reads nothing for 60 s is disconnected.

**Tests.** `an_error_names_the_limit`, and `tests/gateway/test_memory.py`. With twelve concurrent worst-case messages of each of five kinds, the peaks were 255 to 615 MB. Ten senders of worst-case bodies of 32 MB beside 63 readers of full blocks first reached 1,286 MB, because the allocator kept the buffers of growing bodies. With bodies allocated once and a cache of 96 MB it was 994 MB.

**Cost.** Messages over 1.1 MB are parsed one at a time. By the charges, about 18,000 single payments or four ordinary batches of 10,000 can be open; more get 503.
