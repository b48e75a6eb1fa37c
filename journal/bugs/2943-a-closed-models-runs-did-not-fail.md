# 2943: A closed model's runs did not fail after five minutes

**Fixed, but open while one of the supplier's hosts is away.** Found by a tester of the fix of [2340](2340-a-short-closing-fails-waiting-runs.md), which brought the first two cases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The model was in a loop with each of four variants, and each variant's runs waited five minutes in turn. | The count was for a group's whole set of models. | Each model has a count, and a group goes by its oldest. |
| The runs also needed a busy seat, and still stalled after 484 s. | They could ask only every 90 s, and a count was forgotten 60 s after the last refusal. | A count lasts while any refused run waits. |
| One of two hosts was dead, and the runs still stalled after 370 s. | No count begins while a host that is away might take the run. 7361b0ec has this rule too. | None |

**What was tried for the third.** The master took a refusal for the whole supplier's if the host's offer left the customer out. That passed on the fake clock, and was wrong: a real broker keeps offers without their
customers (`Kept`), so every refusal would have counted. A host's death could then fail a run that it would have taken. Nor is the whole offer proof, as a host also admits nobody to a build whose terms it lacks.
`Declined` would have to say that the closing is a recorded one. That was not built. Until then the runs stall, and take no seats meanwhile.

**Cost.** A run that waits for a seat fails only once it has had that seat, to ask. If its model is opened meanwhile, and is closed again just then, the two closings count as one.
A brief closing of one model can also fail its runs at once, if their batch has had it in a group with another that has been closed for five minutes.

**Tests.** Three in `tests/master/test_refused_runs.py`, of which the dead host's is expected to fail.
