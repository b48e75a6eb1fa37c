# The ways to a wrong row that remain

Four limits are accepted outright: a clone of a machine, what rows tell brokers, what an owner declares as a model's surroundings, and two hosts that fail alike.
We went through the others in [the known issues](../docs/known-issues.md#what-convoy-cannot-know), and asked of each whether a small rule or a refusal would close it.

| Limit | What would close it | Why it stays |
| --- | --- | --- |
| A host's fault shows only later, and that host has replayed in the sound copy's place | [Trails](trails.md) | **Closed.** |
| The faulty host is the only one | Save nothing without a second host | A supplier with one host could run nothing, and one with two would stall at each death. One host cannot show its own error. Another that comes in time checks those rows, and a run says so if those that are enrolled could not. |
| A twin saves a spoilt row, and the run then fails | Delete twins | It can be closed, with less code, but that is a trade. A costly pure model that has lost a line's snapshots would save nothing until it had replayed from step 0. No run *finishes* on a twin's word, and the error says that saved rows are in doubt. |
| An open model follows address bits that both layouts share | Fixed addresses, or refusing open models | Its threads and programs get theirs by timing. Any two layouts agree in some property, and no probe can try them all. A refusal would hit every model with a thread or an interpreter. |
| An open model notices a steady slow pace | The run's clock, or a replay at every slow step | Its timeouts need the true clock. A slow run's replay would never catch up with a rule that demands another. |
| An open model with `exact_state` acts on a wait over 4,096 steps later | No restored open copy after a wait | Built once, and [taken out](bugs/4500-a-restore-is-a-wait.md): every death is a wait, so `exact_state` would do nothing. Its owner has the same effect by not setting it. |
| A server is first called after the probe (4025) | Watch every run's sockets | The watch gives sound models `EINTR`, [which made wrong rows](open-models.md#servers-821). Unwatched, the call fails alike on every host, so the rows repeat. |
| Open instances notice each other (4026) | One instance a host for every open model | That would cost most of them nearly all their places, for a deed that no probe has seen. Those that a probe sees are refused. |
| A replaced build runs with no note, as no host has answered | A note that nobody could be asked | It would stand on every run that is submitted in an outage, and close nothing. The rows are right for the build that the plan and the manifest name. Refusing would break the promise that an outage refuses no work. |
| A table's times have drifted by whole steps | Nothing | The file is byte for byte one that means those steps. |
| `units = "inputs"` against a unit in running text | Refuse `"inputs"`, or read prose | The scenario has stated the units. Reading prose is a guess, and earlier ones bred bugs. |
