# KB1013: one validator's responses took gigabytes of a client

**Found by** a model tester, in clients, gateways and observers.

| Response | Cause | Fix |
|---|---|---|
| 30 MB of nested arrays in a chain proof: 1,965 MiB | The decoder of a tagged type buffers 65 bytes for each byte, and every response could have over 100 MB | JSON with a chain or slot proof has at most 1 MiB, and a status 4 MiB |
| Many unfinished responses of 100 MB: 1,515 MiB | No limit covered them together | One validator's unfinished results, JSON and errors share one response's limit plus 32 MiB |
| 25 million empty signature sets: 1,650 MiB | The lists of a binary response had no bound | It has at most one attestation for each result, and one slot proof and one row for each receipt |

A change or record of 1 MB cost a validator 65 MB in the same way, outside its budget. That memory is now charged before the body is decoded.

**Rejected.** A limit in bytes on a response's receipt table: a batch's list of skipped transfers makes an honest one large.

**Tests.** `a_chain_proof_has_a_small_limit`, `the_unfinished_results_of_one_validator_share_a_limit`, `a_response_has_no_more_shared_parts_than_its_results_can_use` and `nested_arrays_in_a_change_are_charged_before_they_are_decoded`.

**Cost.** A large change can get 429 from a validator whose API memory is nearly full. Each faulty listed validator can still hold that shared limit in a client.

## What a second model tester found

| Response | Fix |
|---|---|
| Complete ones, which left the budget and then waited for a slot proof that never came: 3,368 MiB | A body stays charged until its results are verified |
| 100 MB of transfers in one receipt table: 1,473 MiB | A table has at most 9 kB of them for each receipt |
| Eight slot proofs of 100 MB: 1,178 MiB | They have at most 1 MiB |
| A state with 25 million empty columns: 4,300 MiB | The decoder, also that of a state sync, bounds the currencies and cycles. The response's limit follows the known members |

**Remains.** A column's rows can take 12 times their bytes before the state is verified, within that limit, which reaches 100 MB at about 6,000 members.

**Tests.** `a_body_stays_charged_until_it_is_dropped`, `a_slot_proof_has_a_small_limit` and `a_book_with_more_columns_than_a_state_has_cycles_is_not_decoded`.

**Honest responses and the budget** (calculated). A lookup of 1,000 ids in as many slots takes about 10 MB at 100 validators, and one call has four of those open. A response beyond the budget fails alone, frees its bytes and is retried.
