# 700: a model whose solver needs Intel's runtime was ended

**How it showed.** `libimf.so`, which Intel's compilers link, "lacks the usual start-up code" and uses its own `signgam` and `sqrt`. The model was ended, whether its solver was linked, a plugin,
or loaded by `ctypes`. 0.4.0 ran all three. Found by a tester (a model) of the loader. The fixes of bugs [12](012-symbols-taken-from-the-process.md), [488](488-libc-before-an-indirect-library.md)
and [622](622-a-plugin-shared-nothing.md) caused it, before any release.

**Cause.** A library that needed rebinding and never called the start-up hook was refused, as its constructors might have run before. This one has none.

**Fix.** A library with neither `DT_INIT` nor `DT_INIT_ARRAY` is put right at the first call of the hook in its load. Only another's constructor could have run it before,
so each library of that load that has constructors must call the hook, or the model is ended as before.

**Cost.** The hook lists the loaded libraries once more for each that comes with a C model. The time was not measured.

**Considered.** Exempting such a library outright. One that is linked with `-nostartfiles` could then call it from a constructor, get libm's `gamma`, and give wrong rows.

**What remains.** A model that loads such a library alone, ahead of its user, is still ended. No hook is called then, so nothing tells whether the model has used it since.
Its runs stalled for ten minutes. Since 0.6.0 it is [refused](../refusing-names.md).

**Tests.** `tests/fmi/sandbox/test_no_constructors.py`. The three forms were also run with Intel's real files (2026.3.1), and gave a plain program's values.
