# KB22: invalid lists, readable keys and the handshake thread

Known from the documents' caveats; a model tester showed all four parts on real processes.

| Part | Cause | Fix | Test |
|---|---|---|---|
| A list in DER, or one before a truncated list, revoked nothing | The file was parsed whole or not at all | Each list is parsed alone. Bytes that may be an unreadable list make the file invalid | `a_list_revokes_whatever_precedes_or_follows_it` |
| A file with only an unknown issuer's list withdrew all revocations | Any valid file replaced all entries | Entries are withdrawn only by a verified list of their issuer and distribution point, in a valid file | `only_a_verified_list_of_the_same_partition_withdraws_a_revocation` |
| A member key of mode 0644 was used | The commands only warned | `MemberKey::load` refuses it, like every other key | `a_member_key_that_every_user_can_read_is_refused` |
| Python's `load_config_file` still used such a key | It never read the mode | It raises `PermissionError`, by the same rule | `test_a_member_key_that_every_user_can_read_is_refused` |
| Clients without a certificate delayed members' handshakes from 10 to 300 ms | One FIFO queue | Addresses take turns on the thread | `a_handshake_does_not_wait_for_the_backlog_of_another_address` |

Each test fails without its fix. Three of the four scripts pass.

The script for the unknown issuer still reports its first half: a list with an unlisted intermediate authority's name and another key locks out the certificates that it names.
That is kept, since no rule can do better. Take the same two files and the same client chain in two histories. In one, a forger has made the list's key. In the other, the authority has rolled over to that key and revoked
a certificate of its old one, as RFC 5280 allows. The validator has no certificate of the new key in either, so a rule that ignores the forgery serves the revoked client.
`a_forged_list_of_an_unlisted_issuer_revokes_nothing` is expected to fail.
Whoever can write the list can also write `client_ca_file`, and listing the authority gets its lists checked. The script's second half, the withdrawal, no longer occurs.

Rechecked after KB167, which finds issuers by signature. The client's chain shows that the list is not from its issuer's key, but not whether it is from a successor, so the two histories stay equal.
`openssl verify -crl_check_all` also refuses that client, since it finds no valid list of the issuer. The test now asserts that.

Cost: a readable member key needs `chmod`. Withdrawing an entry of an unlisted issuer or of a removed partition needs a restart. A flood from many addresses still gets one turn for each.

## After release 0.5.0

Release 0.5.0 made the file strict, and applied it whole or not at all. So the first part returned: a model tester appended a truncated list to one that revoked a client, and the client was served 8 s later.

A strict file is needed to *withdraw* a revocation, not to add one. An invalid file now adds the entries of every list in it that a listed authority has signed, unless that list is older than the one in force.
That covers a truncated neighbor in PEM or DER, a list that was appended to its predecessor, a partitioned or delta list, and another authority's missing list.

| Rejected | Why |
|---|---|
| Replacing an authority's list by its valid one in an invalid file | The truncated list may be that authority's newer one, so the valid one could withdraw a revocation |
| Refusing every client while the file is invalid, or past `nextUpdate` | A copy that is not atomic, or one late publication, would stop all payments at all validators |

- **Tests.** `a_signed_list_revokes_whatever_else_its_file_holds` and `a_missing_list_of_one_authority_delays_no_revocation_by_another`.
  The case "has two lists" of `an_invalid_file_stops_the_start_and_leaves_the_previous_lists_in_force` required that a client whom the second list revokes is served. That list now names a third client.
  A model tester then showed that a refused delta list made the correct, complete list count as older. Only a complete list now raises the version: `a_complete_list_applies_after_a_newer_one_that_is_not_complete`.
- **Cost.** One scan of an invalid file when it changes.
- **Limit.** A revocation that is only in unreadable bytes is unknown. A start knows only the file, so it accepts an older list.
