# KB868: `positions` dropped its note on uncounted currencies once caps were enforced

**Found by** a model tester. A cycle had USD 500.00 from before the enforcement, and its positions omitted that without a note.

**Cause.** The note depended on the enforcement at the time of reading.

**Fix.** The counted currencies are always named. Storing the enforcement in each cycle would change the execution.

**Test.** `positions_name_the_counted_currencies_also_while_caps_are_enforced`.

**Cost.** One line on standard error.
