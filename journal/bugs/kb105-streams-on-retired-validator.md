# KB105: streams on a removed validator hung

- **Found by** a model tester.
- **Symptom.** Block, summary and statement streams that were open on a validator when it left the set stayed open without data until its process stopped.
- **Cause.** Retirement only refused new requests. Open streams waited for a slot that the validator never gets.
- **Fix.** Retirement cancels the token that aborts streams at shutdown. It also ends the waits of a statement that has not started and of a request for a chain proof, with 503.
- **Test.** `listener::retirement_aborts_streams` in `delmora-api`.
- **Cost.** A stream of old blocks is aborted too, and continues on another validator.
- **Result.** The tester's script passes.
