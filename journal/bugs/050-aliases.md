# 50: aliases counted as separate variables

**How it showed.** A sweep lost to the vehicle's value under another name. An input wired under two names stalled its run for 10 minutes.
Found by the directed tests of 0.4.0.

**Cause.** A published interface did not say which names were one variable.

**Fix.** They share an `alias_group`, in FMI 2.0 too. `scenario/assignment.py` chooses one value for each variable, and refuses two equally strong ones that differ. A second connection is refused.

**Cost.** A model with aliases publishes a new interface for the same build. Until an upgraded host has offered it, brokers know the old one.

**Test.** `tests/fmi/package/test_aliases.py` and `tests/scenario/resolve/test_assignment.py`.

**Set aside.** Publishing the name that an alias stands for, and renaming to it. That would show a name which the owner hides, and policies give terms by name.
