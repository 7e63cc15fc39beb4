# KB120: a paid row to a new member was invalid input

**Found** by a model tester. A machine without stored configurations looked up a paid row while the only validator that answered had been cut off before the creditor joined. The command said that the member does not exist, and exited with 1.

**Cause.** Any validator's answer counted as the current configuration, although only a current block proves that no change follows.

**Fix.** If the input names an unknown member, `transfer submit` and `status` ask for the proof of a block that is stamped after the call (`Client::is_configuration_current`). They exit with 1 only if it commits to the configuration that they used, and otherwise with 3.

**Rejected.** That check before every command: no transfer could be sent in a halt.

**Test.** `an_unknown_member_is_invalid_input_only_in_a_current_configuration`. The tester's script passes.

**Cost.** A mistyped member takes one slot longer to report. It exits with 3 in a halt, after `--timeout`, and in the 16 s in which a change is not yet proved.
