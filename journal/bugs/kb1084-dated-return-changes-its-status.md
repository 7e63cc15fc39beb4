# KB1084: the final status of a dated return can change

- **Found by** a model tester's fuzzer, in 3 of 7 runs, once without any fault. Open.
- **Symptom.** Forms of one return with three dates go to three gateways at once. The form with the oldest date got `AM18`, three hours later `ACSC`, and a day later `DS02`. Other runs had `AB03` or `DS02` before `ACSC`. Nothing was paid twice.
- **Cause.** Not found; sequential forms keep their status. It resembles [KB1066](kb1066-rejected-form-after-an-epoch.md), where the claims' epochs advance between two requests.
- **Tried.** Nothing, and it has no test: there is no deterministic trigger yet.
