# 2070: A Windows FMU with incomplete sources does not run (open)

**How it shows.** Its sources lack its solver. The run fails with "undefined symbol", though its DLL is whole. Found by a review of 7361b0ec with directed tests.

**Cause.** `binary.find` turns to the DLL only if the build fails, and a shared library links with undefined symbols.

**No fix was tried.** The built library could be checked for those when there is a DLL. Taking the sources out of the FMU avoids it.

**Test, expected to fail.** `test_a_windows_model_whose_sources_lack_its_solver_runs_under_wine`.
