# KB652: hung signatures stopped a ready gateway and its exit

Found by a model tester. After eight calls had hung, payments failed while `/readyz` was 200. One hung call blocked the exit.

**Cause.** A hung call kept its permit of the signing queue, which the readiness check did not need. Dropping a runtime waits for its blocking threads.

**Fix.** `Pkcs11Key` abandons a call after 10 s, so its caller and the permit return. Abandoned threads have their own limit of 256, which payments and the readiness check share. A hung login delays the next for 10 s if the PIN has worked, and otherwise until it returns, since more could lock the token. The gateway does not wait for its runtimes.

**Test.** `tests/gateway/test_tokens.py`, `test_a_gateway_pays_and_exits_while_earlier_signatures_hang`.

**Cost.** After 256 calls that never return, a gateway is unready until it is restarted.
