# KB1110: `verify` said that it had checked a permanent log without files

- **Found by** a model tester, as a lead.
- **Cause.** A copy of the archive alone, or a young chain, rightly passes without a file. The command printed the same line as after a check.
- **Fix.** If the log has records and no file, the command says that it checked only the blocks. The exit status stays 0, since a start derives the log from them.
- **Test.** `verification_reports_a_permanent_log_without_files`.
