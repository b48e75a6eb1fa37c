# 1644: A model whose late steps depend on addresses passes, with other rows than the reference

Contained units have no shifts any more, but [fixed addresses](../addresses.md).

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

**What remained.** The cluster alone said nothing of such a contained model. A dependence passes if it happens to give the same rows in both computations: that on a few bits of an address,
on what another unit of its group has left on the stack, or of an open model on the addresses of libc on one host. One pair of workers in 251 has the same shift. Where runners cannot start, the reference checks nothing.

**Tests.** `test_the_reference_names_a_unit_whose_late_rows_follow_addresses_or_unset_memory` and `test_an_open_unit_whose_late_rows_follow_addresses_fails_its_run_on_one_host`.

**Cost.** A sound model whose outputs depend on its folders' names is refused too, as a runner's differ. A host's probe sees that, and runs it as an open model. `--once` gives those rows.

**A false alarm.** A model whose rows depend on its folders' names gets no runner on a host, and finishes there. The reference refuses it without `--once`: see `test_every_instance_has_the_same_short_folders`.

## The cluster now sees it too

The table's first option had been dropped because pure models were computed once. Since bug 2014 they are computed twice, so that reason was gone.

**Fix.** Each copy of a contained group but a run's first shifts its runners' stack, heap and libraries, by one of 1,021 amounts that follows from its name.
Shifting only second copies would not do: the third replay would side with the first, and a second copy that had stood in would be checked by its like.
The shifts are multiples of 64 bytes and keep the order of objects, so vectorised sums and maps that are sorted by pointer give the same bits.

**Cost.** One more command at such a copy's start, and up to 6 MiB of addresses that take no memory. Such a model's run now fails, also one that is under way at the upgrade.

**Tests.** `test_a_late_use_of_an_address_fails_the_run_or_gives_the_references_rows` and `test_a_contained_unit_whose_late_rows_follow_addresses_fails_its_run`.
The reference's test used to let the cluster finish such a model, and now takes the cluster's rows from a run that ends before the habit begins.

**What remains.**

- With `compute_once`, pure models are not shifted. A sample must come to the first copy's very memory, pointers included, so this cannot be had without computing twice, which is the default. `test_a_late_use_of_an_address_is_found_under_compute_once` is expected to fail.
- A dependence passes if two computations happen to agree: on an address's lowest six bits, on one other bit, on libc's own addresses, or on an unset variable that holds no pointer.
  No number of computations rules that out, as a model can test for any property that all the tried layouts share. `convoy reference` tries one more.
