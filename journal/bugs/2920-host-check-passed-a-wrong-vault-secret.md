# 2920: `host check` passed a wrong `vault_secret` (fixed)

**Found by** a tester of the fix of [2422](2422-an-operator-can-sign-snapshots.md).

**How it showed.** A host whose secret differed from its colleagues' could load nothing of theirs, and its check was all ok.

**Cause.** The check only wrote an object and read it back.

**Fix.** It counts the builds' vouchers that this host's secrets give, and those that they do not. Only foreign ones are a problem. Both kinds are a note, as the vault cannot tell which host is wrong, nor a wrong secret from a former one.
The signed marks would name the other host, but each host writes over them.

**Cost.** One listing. After a change of the secret, the note stays until the builds of that time have expired.

**Test.** `test_check_tells_a_secret_that_the_vault_was_not_written_with`.
