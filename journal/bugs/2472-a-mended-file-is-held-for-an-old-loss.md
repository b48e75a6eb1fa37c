# 2472: after `reopen --all`, a mended FMU is put on hold for the old loss

**Open. Found by** a tester of the fixes of 2224 and 2227.

**How it shows.** Two hosts share a folder with a refused FMU. A loss is accepted, and one host reopens all. The file is mended later, and the other host prepares it first.
The new build is then on hold. A submission is refused with the wrong reason, that no host has the models, the memory and the seats. Another `reopen` ends that.

**Cause.** A host's first build of a model that it came back with counts as older than the loss. `Holds.release` ends that only for the host that reopens.

**Why it is open.** Ending it for all hosts would open a closed build that a spare is still preparing when another host reopens the model. A statement does not say whether a file is refused or is being prepared.

**Test.** In `tests/broker/directory/test_returning_hosts.py`, by this bug's number. It is expected to fail.
