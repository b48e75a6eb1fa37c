# 480: a leftover in the host's /tmp stalled every run of a model

**How it showed.** Found by a tester (a model) of operations. The model of [bug 350](350-a-library-in-an-instances-own-tmp.md) had run under 0.4.0, and left its library in the host's `/tmp`.
Once a build brought other bytes, its runs stalled at row 0 for good, while `host check` said `ok`. No release had it.

**Cause.** The fix of 350 took a library for the instance's own only if the host had no file at that path. With a leftover there, the host stamped that, and each worker found other content.
The platform also digested the leftover, in place of what was loaded.

**Fix.** `confinement.privacy` says which paths an instance has to itself, from the lists that confine it. A library there is never watched, and counts in the platform as the probe loaded it. It costs nothing.

**Test.** `test_a_model_that_unpacks_a_library_into_its_own_tmp_runs` in `tests/host/models/test_platform_changes_fleet.py`.
