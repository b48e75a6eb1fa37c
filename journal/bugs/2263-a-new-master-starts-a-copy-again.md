# 2263: A new master can start a copy again (narrowed)

**Who found it.** The rig. Its judge had been made to allow this, and no longer does. One run of `campaign` 226000 showed it.

**How it showed.** A run changed its master just as a copy started. Its model was then started three times in place of two. The spare copy was released as a stray. Rows were right, and the run was admitted once.

**Cause.** A master started a copy while the record of its place was still being saved. The next master knows only what was saved.

**Fix.** A copy that queued for its place starts only once that is saved. That covers first copies, second copies and those of a resumed run. `Roster` holds the `Start` back, with what follows it. Grants that come during one save share the next.
If the master dies between the save and the start, the next one finds that the copy is missing, and replaces it. The model is still started once.

**Cost.** Those starts wait for a majority's fsync, 3 ms on the fake clock. It was not measured on a fleet. A second copy that is replaced so may land on the first one's host, as after any loss.

**What remains.** A recovery, an audit, a move, a standby, a sample or a second copy on another platform can still be started once more, if the master changes in that moment.
Most of those take their places by force, which only their `Start` does. If it waited, a queued run could take the seat that a lost copy had freed, and stall the run under way. The others are in no record.
Adopting them would need hosts to say what each was started as, and a wrong word would count one computation as two. We did not try either.

**Tests.** In `tests/broker/runs/test_starting_once.py`. That of a recovery is expected to fail. Two older tests withheld the first record of the places. One now lets that be saved, and the other turns the wait off.

**On the rig.** `campaign` 339901 held, with 407 finished runs. `backlog` 260039 still broke the rule in two runs of 285, but all their copies had one epoch, so no master had changed.
In each, the model got a further copy on the other host while its first one worked, and the first ended soon after. That is how a move goes, and the rule excuses no move. It is unchanged.
