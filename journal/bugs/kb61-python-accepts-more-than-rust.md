# KB61: Python accepted and stored what Rust refuses

**Found by** a model tester. One validator padded a signer bitmap, or put a space into a hash of a configuration proof. Python saved both, and `delmora verify` or every command on that `state_directory` then failed.

**Cause.** The Python decoders checked only what a hash or signature did not cover, and stored a validator's JSON as it came.

**Fix.** They now apply the Rust rules: tags, path sides, bitmaps, lengths, trailing bytes, bodies, bundle proofs, JSON types, repeated keys, and the start, order and end of a statement's frames. A configuration proof is stored as its decoded values.

**Test.** `test_parity.py` gives seeded mutations of results, blocks, statements and configuration proofs to both implementations, and requires the same verdict, the same proved values and no exception but `VerificationError`. The tester's two scripts pass.

**Remaining difference.** Python checks the form of a block's index extensions, but not their hash. It neither returns nor stores them, and the check would hash every transfer again.

**Cost.** Python verifies two more slot proofs for each statement stream. A state file that 0.3.1 stored with such a space now stops Python too; the error says to delete it.

**Superseded.** The Python client is now a [binding of the Rust client](../python-binding.md), and the code of this fix is gone.
