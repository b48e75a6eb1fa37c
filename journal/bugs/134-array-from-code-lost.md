# 134: an array set from Python lost to the vehicle's element

**How it showed.** With `"gains[2]" = 5` in the file and `gains = [7, 8, 9]` from code, the run got 7, 5, 9. Found by a
tester (a model) of the clients.

**Cause.** Only units that a sweep had set carried their values' origins. In the others the file's values ranked as
code's, and an element wins among equals.

**Fix.** Every parameter from a file carries its origin.

**Cost.** A submitted scenario has each parameter's name twice, and up to 9 bytes more, before compression. Plans do not
grow.

**Test.** `test_code_wins_over_a_vehicle_that_has_no_sweep` in
`tests/scenario/resolve/test_assignment.py`.
