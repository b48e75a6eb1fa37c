# 2282: The audit log lies in a folder that may be emptied (K42)

**Who found it.** A review of 7361b0ec, by reading. A test confirmed it.

**How it showed.** A supplier who emptied `data`, as the manual allows, lost the records from which it bills. Only hosts that had joined by invitation kept them elsewhere.

**Cause.** The default was `data/audit`.

**Fix.** The default is `credentials/audit`. A host's next start moves the files, and commands read both places until then.

| Other default | Why not |
| --- | --- |
| Beside `host.toml`, or beside `data` | Neither need be writable, and a host that cannot write its audit log starts no unit. `credentials` is the only other folder that must be. |
| As it was, with an exception in the manual | A weaker promise, and `data` is often a scratch disk. |

**Cost.** Scripts that read `data/audit` need the new path. The credentials' disk now takes the log's growth.

**Test.** `test_it_outlasts_an_emptied_data_folder`.
