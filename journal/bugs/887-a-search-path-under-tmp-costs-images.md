# 887: A library's search path under /tmp costs its images

**How it showed.** An OpenModelica that was installed under `/tmp` wrote that folder into its exports. The loader looks there, so all 16 models of `exported` were open. With another folder in its place, all were contained. Found by a tester (a model) of runners.

**Fix.** A runner finds what its model would find outside one: nothing, where a confined instance has an empty folder, and otherwise the host's file. Only a write there, or a look into a shared path, makes it open.
The guard also answers `readlink`, and allows `umask`, `fchmod`, `sendfile` and opening a folder of the host's. Those had cost the images of models with `realpath`, `std::filesystem::copy_file`, Fortran's scratch files or a locale.

**Test.** Under `tests/fmi/runner`, by this bug's number.
