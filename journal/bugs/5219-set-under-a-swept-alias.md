# 5219: `--set` does nothing if every case sets the same parameter under an alias

**Found** by reading the fix of [5206](5206-settings-that-did-nothing.md).

**How it showed.** With `gain` and `factor` as two names of one variable, `--set units.a.parameters.gain=5` is accepted under a sweep over `a.factor`. The cases' values count.

**Cause.** Layers are merged where no model is known, and the broker is not told which values came from `--set`.

**Fix.** A scenario lists the parameters that `--set` has given under a sweep. The resolver refuses a case that sets one of them under another name.

**Cost.** That also refuses a sweep in which only some cases use the alias. With one name it is taken.

**Test.** `test_a_set_under_a_swept_alias_is_refused`.
