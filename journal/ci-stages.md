# CI in stages

**Problem.** `.ci/run` ran its steps in turn, and took 30 to 44 minutes. It built two earlier releases, and `cargo test` waited for each test binary's slowest test.

| Change | Why |
|---|---|
| Stages run side by side, each with its own target directory and log | The builds do not wait for one lock, and the longest stage sets the time |
| cargo-nextest | One queue for the tests of all binaries |
| Tests on real time get 12 of 32 cores to themselves | A simulation that saturates their cores would make them miss timeouts |
| Only release 0.4.0 is built for the upgrade test | Earlier ones no longer run beside this one |
| The Python suites use the installed wheel | Loading the debug library from the source tree would save a build, and test no packaging |

No test was moved out of CI. The first run took 809 s from a clean checkout with its dependencies downloaded, while other work kept the load average between 50 and 100.
The simulator's targets were the longest stage, at 795 s, of which the build took 330 s. The slowest test, `no_answer_is_contradicted_at_the_edges_of_the_window`, took over 360 s.

The Python suites follow the real-time tests. In a run whose host took up to 30% of the CPU time, all of them shared twelve cores, and six real-time tests timed out within four minutes, as did one of the status page.
The same source had passed those seven on a quiet host. The new order was not timed.
