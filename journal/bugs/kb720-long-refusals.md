# KB720: one refusal of 1 MB took up to 2.9 GB of a client

Found by a model tester, whose faulty validator answered a file of 1,000 rows with 403 and a long `detail`.

**Cause.** Each transfer got three copies of the text.

**Fix.** The client truncates what it reads to the 1,000 bytes that a validator sends at most: a problem's `detail`, a result's `reason`, and a decoder's error, which can quote the response.
What it keeps for each transfer has at most 400 bytes, with its escapes. Server and client share the function.

**Test.** `a_transfer_keeps_only_the_ends_of_a_long_refusal`. **Cost.** None for honest validators' texts, which are shorter.
