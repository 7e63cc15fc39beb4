# KB650: a command that used a token crashed at its exit

Found by a model tester. About one run in 2,000 ended with SIGSEGV or SIGABRT, which once failed CI.

**Cause.** Tokio's blocking threads called the module, and ended while `exit` ran the module's handlers. OpenSSL's thread destructor then used what its exit handler had freed.

**Fix.** Only the threads of `pkcs11/threads.rs` enter a module, and they never end, so no thread destructor runs. An exit handler, registered after the module's own, stops new calls and waits 2 s for running ones. If one hangs, it ends the process with the same status and skips the remaining handlers. That needs glibc's `on_exit`; elsewhere it only waits. The handler is in the library, so it covers Python and banks' Rust programs. Joining the threads in each command was rejected: every program would have to do it, and a hung thread cannot be joined.

**Test.** `tests/gateway/test_tokens.py`, `test_no_thread_is_in_the_module_at_the_exit`. Its module aborts if a call or a thread destructor follows its exit handler, which makes the race certain.

**Cost.** One more thread switch for each signature, and 2 s at an exit with a hung call.
