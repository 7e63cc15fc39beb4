# KB45: a reused id with other content did not stop its file

A model tester submitted a file whose ids restart each day. The reused id was a `conflict`, the other rows were paid, and the file with corrected ids paid them again.

The content was compared before the date, and a conflict stops no file. `decide_status` (KB40) compares the deadline first: other content under another deadline is `id_in_use`, and blocks the file.

Two related mistakes went with it. A row that a validator still holds is now `pending` in a blocked file, not `not_sent`. And any reused id used to give every `not_sent` row exit status 1; since KB118 that is always 3.

Test: `a_file_that_was_paid_after_the_next_date_does_not_confirm_the_next_file`. The tester's script passes. Cost: none.
