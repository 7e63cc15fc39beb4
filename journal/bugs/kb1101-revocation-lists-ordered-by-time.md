# KB1101: a revocation list with an earlier time revoked nothing

- **Found by** a model tester: an authority's clock had been ten minutes ahead, and its next list was refused as older. Release 0.5.0 has it too.
- **Cause.** Lists were ordered by `thisUpdate`, and only then by their number. RFC 5280 orders them by number.
- **Fix.** The number decides. A list with a lower number and a later time, as after a reset counter, is refused but still adds its revocations.
- **Test.** `a_list_revokes_if_its_number_or_its_time_is_higher` failed before. The tester's script passes.
- **Cost.** After a reset counter, each reload reports a failure and withdraws no revocation until a restart.
