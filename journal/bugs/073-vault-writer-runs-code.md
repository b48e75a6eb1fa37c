# 73. Whoever could write to a vault ran code on its hosts

**How it showed.** A script with no key put an FMU into a vault's folder. Within a minute the host had loaded it, with no run submitted.
Found by the directed tests of 0.4.0.

**Cause.** The list of builds to fetch, the file and its hash all came from the vault. Snapshots, which a model deserialises, had only a checksum.
Read: a link in a folder vault led a host's clean-up to its own files, and junk with a right checksum raised errors that nothing caught.

**Fix.** A host fetches only a hash that an unfinished run pins, and checks it before unpacking. Snapshots are signed with the host's
key, for their name in the vault (`vault/proof.py`). The folder store follows no link, and objects have a largest size, before and
after decompression. [Pins and proof](../pins-and-proof.md) has the options.

**What earlier releases left.** Their builds are used, as the pinned hash proves them. Their snapshots are not: such a unit replays from step 0,
and they are deleted when their run ends.

**Cost.** About 600 bytes and one signature for each snapshot. A revoked host's snapshots are lost to its successors.

**Limit.** Someone who can both write to the vault and enrol a host in the supplier's name passes for one of its hosts.

**Test.** `tests/vault/test_untrusted.py`, and `tests/releases`, whose runs pin a build that is left only in an old vault.
