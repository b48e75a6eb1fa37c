# 47: a `BaseUnit` that contradicted its name was believed

**How it showed.** 20 degC arrived as 20 K, 80 % as 80, and 50 Hz as 50 rad/s.
Found by the directed tests of 0.4.0.

**Cause.** Some exporters have no offsets and no radian, or leave `BaseUnit` empty. A model's definition always won over the name.

**Fix.** `measures.defined` compares the two, and refuses to convert where they disagree. Equal names pass unchanged, unless one has an offset that the name lacks (a gauge `bar`). A missing radian is restored. An empty definition of an unknown name counts as none. A display unit must agree with its name too.

**Cost.** Such connections need a `factor`, and such parameters a plain number.

**Test.** `tests/scenario/resolve/test_declarations.py`.

**Set aside.** Refusing every difference between name and definition. `g` as an acceleration, `Hz` as 2π rad/s and `rpm` as 1/60 of 1/s are sound, and converted rightly before.
