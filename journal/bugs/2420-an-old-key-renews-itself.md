# 2420: A copy of a replaced key still works, and renews itself (open)

**How it shows.** A customer renewed its key and used the new one. After the broker's restart, a copy of the old key was admitted and got a new key of its own. Found by a review of the documents of 7361b0ec (K5).

**Cause.** A renewal voids nothing. `Renewer.renewed` is only in one broker's memory. Only revoking the name ends all its keys.

**No fix was tried.** The directory could void a key once its successor has been used. That would also shut out a host that is restored from a backup, and a profile that was copied to a second machine. A thief who renews first would shut out the owner.

**Test, expected to fail.** `test_a_copy_of_a_replaced_key_cannot_renew_itself`.
