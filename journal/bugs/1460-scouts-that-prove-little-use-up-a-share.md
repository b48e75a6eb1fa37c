# 1460: Scouts that prove little use up a share

**Open.** Two companies with 500 `campaign` runs each made 325 to 1,100 steps a second together on one core, where one alone made 1,600. Without scouts it was 790 against 850.

**Probable cause.** The CPU is divided rightly, 2.9 to 1, and workers get four fifths of it. But a scout that has [a turn](../fair-shares.md#a-hosts-cpu) never misses its deadline, so it never [rests as a starved one does](../starved-scouts.md).
The comparison is also uneven, as these runs' first 350 steps are far cheaper than the rest.

**A fix would** count the wait for a turn against a scout's deadline.

**Test.** None, as it is a matter of speed: `python -m bench fair --steps 600`.
