# 1644: A model whose late steps depend on addresses passes, with other rows than the reference

**How it showed.** One model added an address to its output, and another an unset array on its stack, both only after the probe's steps. Their runs finished, also with `compute_once = false`. Found by a tester (a model).

**Cause.** All runners have the same addresses and the same stack, so such a model repeats itself in them. `convoy reference` runs it in Python's process.
An open model with an address of its stack or its globals passed too, if one host computed it twice: all its workers are forks of one process.

**Fix.** Two whole computations with different addresses are now compared, by the cluster for an open model and by the reference for a contained one.

- The reference gives each unit's inputs, in blocks, to a second instance in a runner. At the first row that differs it fails: the unit "does not repeat itself". Its result still comes from the plain loop alone.
- Each worker shifts its models' stack and libraries by its number.

| Option | Verdict |
| --- | --- |
| Second computations and samples with other addresses | A sample begins at an image, whose addresses are fixed, and covers a sixteenth of the steps. Every pure model would be computed twice again, on every night. |
| A reference in runners | It would check them no more. Nor would it agree: a unit's addresses depend on the rest of its group. |
| Fill unset memory with a pattern | Models that rely on fresh zeros agree everywhere today, and would fail. |
| A second run of the plain loop | Twice the time, two Python processes may leave the same on their stacks, and open models would write and draw licences twice. |
| **A second instance in a runner** | A `hard` vehicle of 20,000 steps took 3.2 and 3.4 s of CPU, against 2.7 and 2.8 with `--once`. A costly model takes up to twice its CPU. |

**What remains.** The cluster alone says nothing of such a contained model. A dependence passes if it happens to give the same rows in both computations: that on a few bits of an address,
on what another unit of its group has left on the stack, or of an open model on the addresses of libc on one host. One pair of workers in 251 has the same shift. Where runners cannot start, the reference checks nothing.

**Tests.** `test_the_reference_names_a_unit_whose_late_rows_follow_addresses_or_unset_memory` and `test_an_open_unit_whose_late_rows_follow_addresses_fails_its_run_on_one_host`.

**Cost.** A sound model whose outputs depend on its folders' names is refused too, as a runner's differ. A host's probe sees that, and runs it as an open model. `--once` gives those rows.

**A false alarm.** A model whose rows depend on its folders' names gets no runner on a host, and finishes there. The reference refuses it without `--once`: see `test_every_instance_has_the_same_short_folders`.
