# 5102: Units shared the text that `getenv` gives

**Who found it.** A tester of the suppliers' side.

**How it showed.** A model split a variable with `strtok_r`, in place. Its second unit found only the first of three factors, and gave 2 for 30 in both copies.

**Cause.** `getenv` counted as harmless, but points into the process's one environment.

**Fix.** A unit that shares its process gets its own copy of a value as it first asks, and the same one from then on. Giving such models a process each would have cost 30 µs a step, and needed namespaces. No other harmless name gives a pointer to shared memory that a model may write.

**Cost.** A copy of each value that is read.

**Test.** `test_each_unit_has_its_own_text_of_a_variable`.
