# KB657: ISO's own envelope was refused

Found by a model tester. Every ISO namespace except `head.` counted as the document. `nvlp.` is now an envelope too.

**Test.** `the_envelope_of_iso_is_read`. No cost.
