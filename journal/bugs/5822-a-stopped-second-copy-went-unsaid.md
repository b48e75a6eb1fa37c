# 5822: A run whose second copy was stopped stayed `running` (fixed)

**Found** by a tester, with one SIGSTOP. The run saved nothing for a minute, and did not say why.

**Cause.** Before the last step, only the working copy was asked whether its worker was stuck.

**Fix.** The second is too, unless an interim copy keeps saving going.

**Test.** `test_a_stopped_second_copy_stalls_its_run_and_says_so`.
