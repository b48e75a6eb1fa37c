# 2070: A Windows FMU with incomplete sources did not run

**How it showed.** Its sources lacked its solver. The run failed with "undefined symbol", though its DLL was whole. Found by a review of 7361b0ec with directed tests.

**Cause.** `binary.find` turned to the DLL only if the build failed, and a shared library links with undefined symbols. It also links without any of FMI's functions.

**Fix.** Beside a DLL, sources count only if they also link with `--no-undefined`, and define a `DoStep`. The library that is used is linked as before, so its bits are the same.
With no DLL nothing changes, as a process may define what a library lacks.

**Cost.** One more link. Sources that rely on a preloaded library now run under Wine, if they come with a DLL.

**Test.** `test_a_windows_model_whose_sources_lack_its_solver_runs_under_wine`.
