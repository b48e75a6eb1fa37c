# A state stayed at a stiff limit after it should have left

**How it showed.** A full tank that began to drain was at 0.962 for 0.900, at any tolerance.
Found by a tester of the solver.

**Cause.** Nudges always went up, so the Jacobian and its probe reached over the brim, and found a stiffness that the falling level did not have.

**Fix.** A nudge has a sign. It follows the slope when the Jacobian is worked out, and the motion when a state's defect is large, or it keeps a slope without moving.

**Cost.** A level that rests on an upper limit under a jumping input takes 75 evaluations a step for 8. On a lower limit it takes 14 for 15,000.

**Test.** `test_a_level_leaves_a_stiff_limit_when_its_input_turns`, `test_it_leaves_even_by_less_than_a_nudge_in_a_step`, in `tests/fmi/run/test_solver_traces.py`.
