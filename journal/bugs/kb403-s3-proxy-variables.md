# KB403: the S3 cold store followed `http_proxy`

- **Found by** a model tester: signed requests went to the proxy of the environment, and no error or page named it.
- **Cause:** `object_store` builds its `reqwest` clients with the default system proxy, also those for credentials, and has no switch for that.
- **Fix:** without the option `proxy_url`, every client gets a proxy from which all names and addresses are excluded, which disables the system's. `AWS_PROXY_URL` is ignored too. Errors name a configured proxy, without its password.
- **Rejected:** an own `HttpConnector` with `no_proxy`, which would repeat the translation of about 20 client options.
- **Other clients:** the Rust client and the API use hyper, which reads no variable, and every `reqwest` client of the testbed and the tests already has `no_proxy`.
- **Tests:** `proxy_variables_are_ignored`, `configured_proxy_is_used_and_named_in_errors_without_its_password`.
