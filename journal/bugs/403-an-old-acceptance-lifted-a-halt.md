# 403. An old acceptance lifted a later halt

**How it showed.** Found by a tester (a model) of restores. A loss had once been accepted. Much later two brokers came back with empty or old disks while the third was down, and halted.
When the third returned all went on, with no operator, and a confirmed batch was denied.

**Cause.** Those disks had counted no acceptance. They took the survivor's count for an acceptance of the present halt.

**Fix.** An acceptance [empties the claims](396-claims-outlived-an-accepted-loss.md). So if it arrives with a claim of the receiver's own, the receiver had heard of it and has forgotten.
It takes the count, keeps its losses and excuses none. A broker whose disk is known to be old drops the losses that it read from that disk, since a backup made during the earlier halt holds those.
Its merge then counts the old disks again. Nothing new is stored or sent.

**Tried.** Telling an old acceptance by `settled`. That misses a survivor that went down before the override had settled, and counts write-offs too.
Comparing lives was rejected on paper: an empty disk begins with a low one, and a halted broker that reboots with a new one.

**Cost.** By reading: one machine that is restored with its memory, from a snapshot taken during an accepted halt, halts the others until the loss is accepted again.

**Test.** `tests/log/test_old_acceptances.py`.
