# KB237: a transfer that was pending across the switch from protocol version 1 was paid twice

**Found by** a model tester. Release 0.1.0 submitted rows whose expiry was 30 days ahead, and some were pending at the switch. A repeat paid them under the deadline of their date. The origin kept the first bodies and sealed them once they were valid: 13,734 to 20,196 of 24,000 ids were paid twice.

**Cause.** Version 2 applies a body only in the window before its deadline, by which time it has forgotten the repeat's id. The commands replaced the stated expiry without counting it as a body that can take effect.

**Fix.** No rule of execution changes.

- An origin drops a body whose validity starts over half a window ahead. One that it keeps is valid while the ledger still knows a repeat's id. The API forgets such entries at the switch and at a start, so that a later resubmission reaches the origin.
- Anyone who has the signed bytes can still submit them. So an unpaid row with such an expiry and a date before the switch is `indeterminate` until that expiry: it is neither signed again nor called expired. A renewal in the last window signs the first body.
- A model tester repeated kept bodies under a date after the switch, and then stopped their origin for a window: 13,882 of 14,000 ids were paid twice. So such a row is also `indeterminate` under a later date, if it expires within two windows after the switch: `a_date_after_the_switch_is_not_payable_while_an_origin_may_keep_the_stated_expiry`.

**Rejected.** Never replacing a distant expiry on an upgraded network: new files with such a column could not be paid.

**Tests.** `an_origin_drops_a_transfer_whose_expiry_only_version_1_admitted`, `a_row_from_before_the_switch_stays_open_until_its_stated_expiry`, and for the API `a_distant_expiry_is_not_pending_after_the_switch_to_version_2_or_a_restart`.

**Cost.** Such a row blocks its file, and waits until one window before its expiry.

**Remains (KB291).** A second body can still be signed: by a library or an earlier release, under a date after the switch if it expires over two windows after it, or before the switch, if it is then pending too. If someone resubmits the first body in its last window, both are paid. Nothing in a body shows when it was signed, so the ledger cannot tell it from a permitted reuse of the id.
The `should_panic` test `a_version_1_body_with_a_distant_expiry_is_not_applied_after_its_replacement` shows both payments. The API's refusal of a distant expiry advises an earlier one only if nobody will resubmit the refused transfer.

**With the fix disabled.** The origin's test fails if it keeps distant bodies. The API's test fails both after the switch and after the start if it keeps their entries.
