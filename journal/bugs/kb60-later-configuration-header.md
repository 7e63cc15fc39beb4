# KB60: a configuration proof with a later header broke saved files

**Found by** a model tester. One validator proved a configuration with the true header of a later slot. The bank copied that proof into its receipts files, which then failed wherever the usual proof was stored.

**Cause.** Both clients recognized a known proof by its header's slot, so they took the variant for the next configuration.

**Fix.** They compare `amendment.first_slot`, which the configuration's hash covers. Files and state directories that already hold a variant now verify too.

**Rejected.** Requiring `header.slot + 1 == first_slot`. The honest proof of the upgrade from protocol version 1 violates it, and it would void the stored variants.

**Tests.** `a_known_configuration_is_recognized_whichever_header_proves_it`, and Python's `test_stored_proofs.py`. The tester's script passes. There is no cost.
