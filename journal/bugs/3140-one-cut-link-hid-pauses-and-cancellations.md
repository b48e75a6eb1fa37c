# 3140: One cut link let paused and cancelled runs go on

**Who found it.** The tester (a model) who checked a record against every promise, in `pauses` with seed 314002.

**How it showed.** Only the link between the directory's master and one other broker was cut. That broker's runs saved 7,282 steps from 8 to 18 s after a granted pause, and finished after a cancellation. Once it took over a run that had been shown as paused, and started it again.

**Cause.** Through the third broker it kept a majority for each run's log, but it got none of the directory's entries. Nothing asked how current a master's directory was. Cutting it off from everybody was harmless, and our faults mostly did that.

**Fix.** Heartbeats name the directory's master. A broker that has had none for 3 s, while a peer follows one that it cannot reach, is `cut off`: it gets no runs, hands its own over, and after 10 s stops leading any that are left.
A run whose log says that it is paused is led again only after the directory has caught up.

| Option | Why not |
| --- | --- |
| Relaying through a third broker | It would keep that broker at work, but liveness, write-offs and twins all rest on who has a link. |
| Moving the directory to a broker that all reach | With two cuts there may be none. |
| Passing for dead, as with a full disk | It would take votes from runs that need them. |
| Stopping whenever the directory has no master | We thought that nothing could be granted then. That was wrong: see [3443](3443-an-island-stepped-past-a-pause.md). |

**Cost.** A field in heartbeats, a new state, and a question to the directory's master for each resumed run. Such a broker acts on its old directory for the 4 to 8 s that it takes to notice and hand over.

**Test.** `tests/broker/upkeep/test_cut_off.py`. The tester's script passes on a fleet.
