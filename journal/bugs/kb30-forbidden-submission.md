# KB30: another member's certificate gave `Indeterminate`

**Found** while the Rust client was documented.

**Cause.** The submitter treated status 403 like any other refusal.

**Fix.** A transfer that `f + 1` validators, or all listed ones, refuse with 403 ends with `Error::Unauthorized`. Other transfers of the client continue.

**Test.** `a_transfer_that_the_certificate_may_not_submit_is_unauthorized`.
