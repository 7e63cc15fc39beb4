# KB92: one validator made a client hold gigabytes

**Found** by a model tester. A response with 2.5 million empty results made the Rust client allocate 0.8 GiB. Padded signer bitmaps stayed in Python's caches, and empty statement frames took 1.8 GiB.

**Cause.** Rust compared the number of results after it had decoded them. Python accepted encodings that Rust refuses.

**Fix.** Rust reads the count first. Python's decoders follow Rust's rules ([KB61](kb61-python-accepts-more-than-rust.md)).

**Tests.** `a_false_result_count_is_refused_before_any_result_is_decoded`, and Python's `test_an_oversized_signer_bitmap_is_refused` and `test_an_empty_entries_frame_is_refused_before_any_proof`.

**Remains.** A response is buffered before it is decoded, up to its limit of 64 MiB.
