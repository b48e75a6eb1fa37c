# A unit's clock is a fact of its run

## The problem

A unit has [its run's clock](the-runs-clock.md) only in a runner, and each copy decided afresh whether it got one. Anything that ended a runner counted as "the model is open", and that verdict lived in the master's memory.
So a pause, a crash, a policy edit or a takeover changed the clock. Two new copies then agreed with each other, and outvoted the sound one: 6000 for 4000 in one case, and 828 wrong rows in another (bugs 5050 to 5057).

## The rule

- A group's first copy reports which clock each unit got. The master saves that with the places, and every later `Start` names it. `host/unit_clocks.py` gives those clocks, or refuses the copy.
- Only an unwatched runner that began at step 0 shows that a model is open. A restored one is replaced by a replay, and a watched one by an unwatched one.
- That verdict is for one unit (bug 5370), and is saved too. [When it counts](when-an-opening-counts.md) has a page of its own.

| Choice | Taken | Not taken |
| --- | --- | --- |
| Where the clocks are kept | With the places, which are saved before any row of a new copy. | In the group's `Beginning`, which cannot change when a unit turns open. |
| Who checks them | The host, before it starts a worker. | The master, from `Attached`, as for paths. A copy on the wrong clock can fail as "differs" before that, and would have a vote. |
| `images = false` or `shared_paths` during a run | A unit that may read a clock keeps its runner, takes no snapshot, and does not get the new paths. | Refusing the copy. An edit on all hosts would stall each such run for good, where the manual promises a replay. |
| A date that a host no longer believes | It refuses the copy. | Going on until the model reads a clock. That is one more path, for runs that are 60 days old. |
| A segfault in a watched runner | One more try, unwatched. | Counting it as a crash at once. It may be the watch's own trap on `cpuid`, met while the model blocks the signal. |
| The step that a replay must pass before a restored copy leads again | In memory. A new master repeats one try. | In the log. It decides no row. |
| A model that repeats itself on both clocks, with other rows | Refused until its owner chooses. | Giving it the host's clock. A timer that relies on simulated time looks the same to a probe as a watchdog that must not trip. |

A first version made all of a group's units open when a unit that was already open was named again. But the second copy, still in its runner, names the same unit. The master now asks what that copy was told.

## What is left

- A broker can claim that a run began with the run's clock, and so get it for a model with `images = false`. The date must still be within `date_days` and 30 days.
- A run of 0.7.0 has no clocks on record until its working copy reports them.
- A probe sees only its own few steps (bug 5059).
