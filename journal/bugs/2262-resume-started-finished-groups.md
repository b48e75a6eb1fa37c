# 2262: A resumed run started groups that had nothing left to do

**Who found it.** The rig, once [a pause excused only the copies that it had ended](../strict-checks.md): 20 runs of `campaign` 226000.

**How it showed.** A run that was paused in its second computation started its model twice on resuming. The first of the two was released a moment later. It could take a licence. Rows were right.

**Cause.** A run that gets its places back launched a copy in each, though the group's rows were all saved.

**Fix.** Such a group's place is released, unless the run must keep its seats.

**Cost.** None.

**Test.** `test_a_resumed_run_does_not_start_a_group_whose_rows_are_all_saved`.
