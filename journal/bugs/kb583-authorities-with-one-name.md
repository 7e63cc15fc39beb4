# KB583: three authorities with one name can lock out a valid client

- **Found by** a model that ran the stricter form of a [loosened test](../loosened-tests.md): OpenSSL accepts a client that the server refuses. Open.
- **Cause.** Three or more keys of one name can exceed the limit of the search for a certificate path ([strict revocation](../strict-revocation.md)). No fix was tried.
- **Test.** `a_valid_client_is_served_however_many_authorities_share_a_name`, an expected failure.
