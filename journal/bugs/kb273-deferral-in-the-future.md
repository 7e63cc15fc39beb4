# KB273: a step back of the clock prolonged a deferral

- **Found by** a model, from reading the code while it worked on KB21. It was shown only in a unit test.
- **Symptom.** A transfer that an origin left to another (D10) while its clock was an hour ahead stayed deferred after the clock's correction, so it could expire.
- **Cause.** Every rule that ends a deferral waits for the clock to pass the deferral's time.
- **Fix.** A deferral also ends when it is over 1 s in the future.
- **Test.** `a_step_back_of_the_clock_ends_a_deferral`.
- **Cost.** After such a step, two origins can seal the same transfer.
