# 3520: A unit was tried again before an early copy had freed its licence

**Who found it.** CI, while two full runs shared the machine.

**How it showed.** A sound run failed. Its rebuilt unit crashed again 66 ms after an early copy had been told to end.

**Cause.** The master released the early copy and rebuilt the unit in the same instant. A model has 5 s to terminate, and keeps its licence for so long. The second crash then counted as proof against the model. The record did not show who held the licence, but the fake clock fails in the same way.

**Fix.** After early copies have given way, a failed unit of that run is not rebuilt until they must have ended or been killed. Giving no strike was rejected, as two quick starts would still both fail.

**Cost.** A true error or crash beside such copies is reported 6 s later. A copy on a host that is cut off keeps its licence for longer.

**Test.** `test_early_copies_give_up_their_licences_before_another_units_error_is_believed[5]` fails without the fix.
