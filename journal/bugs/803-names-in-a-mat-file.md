# 803: A MAT-file's names were mixed up

**How it showed.** A workspace with `t` and an unused `T` was refused, with no way out. `gps.v` ran on a `time` outside its struct. Found by a tester (a model) of [stated inputs](../stated-inputs.md).

**Fix.** An exact name wins, and a struct's fields need `time`.

**Test.** Under `tests/scenario/read`, by this bug's number.
