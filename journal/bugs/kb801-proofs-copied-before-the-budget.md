# KB801: each request for proofs was answered before its budget was checked

**Found by** a model, in the audit of `journal/peer-inputs.md`.

**Cause.** The consensus thread measured and copied up to 128 KiB of proofs, or one proof of up to a block, and only then found the peer over its budget. Any known key, a retired one too, may send 2,000 such requests a second.

**Fix.** The budget is checked first.

**Test.** `a_request_for_proofs_beyond_the_budget_copies_none`.

**Cost.** None.
