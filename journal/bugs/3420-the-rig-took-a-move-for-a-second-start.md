# 3420: The rig took a move for a second start (fixed)

**Who found it.** The rig, in `backlog` 260039.

**How it showed.** Two runs broke "a run starts and ends once". In each, a unit began on a host whose link had come back 4 to 5 s before. Within a second it got a copy on the other host, which took over. Status listed one move. The third start was the second computation.

**Cause.** The rule excused no move without a fault, though units also leave hosts that lag or are busy.
The record does not say why these left. Probably their host counted as slow: it did not drain, and a wish of a busy host is not granted for a run with under 10 s left. The flight from a slow host asks no such question. These runs had about 3 s left, so they gained little.

**Fix.** A unit may have one further start for each move that status lists for it, but not for an audit, a stand-in or an image. Moves are not added to the copies that faults excuse, as a drain would count twice: the greater number holds. So a unit with both a fault and an unrelated move can still break the rule. Older records do not name the moved unit, and are judged as before.

**Tests.** Two in `tests/rig/test_excuses.py`.
