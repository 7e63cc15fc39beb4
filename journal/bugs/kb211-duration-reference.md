# KB211: a reference such as `10012:01` was paid twice

**Found by** a model tester. LibreOffice with "Detect special numbers" saved it as the duration `10012:01:00`, which has another id.

**Cause.** The check for times took only numbers of 1, 2 or 4 digits, but the hours of a duration have any length.

**Fix.** `is_duration` refuses up to three integers between colons in a CSV file that is to be paid. No id changes.

**Test.** `a_reference_that_can_change_is_refused_with_its_unchanged_id`.

**Cost.** Such references need their UUID or JSON Lines.
