# KB114: long strings in malformed JSON took uncharged memory

- **Found by** a model tester. A remainder of KB66.
- **Symptom.** One client raised the RSS to 900 MiB with submissions whose `expires_at_ms` was a string of 8.3 million control characters.
- **Cause.** The decoder's message quotes the string at six times its size, and was truncated only after it had been built and copied.
- **Fix.** An element above 64 KiB is rejected without being decoded; its result still has its key. A string in place of the body or of `transfers` is refused without being quoted.
- **Rejected.** Refusing the whole request: a bad transfer must not affect the others.
- **Left unchanged.** The configuration endpoints can quote a nested string before truncating it. Their bodies have at most 1 MiB.
- **Test.** `an_oversized_json_value_is_rejected_without_being_quoted`.
- **Cost.** A transfer that whitespace or unknown fields enlarge beyond 64 KiB is now rejected.
