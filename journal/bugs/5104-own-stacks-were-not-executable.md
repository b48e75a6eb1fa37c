# 5104: Nested functions crashed on a unit's own stack

**Who found it.** A tester of the suppliers' side.

**How it showed.** A model passed a nested function to its integrator, as Fortran does with an internal procedure. It crashed at step 1. It ran in 0.6.0.

**Cause.** The compiler puts a few instructions on the stack for that. The loader makes the process's stack executable for such a library, but knew nothing of the unit's.

**Fix.** A unit's stack is made executable if its library asks for that, before any constructor runs. Many libraries ask by accident, so giving them a process each would have slowed sound models.

**Cost.** None.

**Test.** `test_a_library_that_wants_to_run_code_on_its_stack_can`.
