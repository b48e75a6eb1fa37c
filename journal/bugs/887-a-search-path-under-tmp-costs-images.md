# 887: A library's search path under /tmp costs its images

**How it showed.** An OpenModelica that was installed under `/tmp` wrote that folder into its exports. The loader looks there, so all 16 models of `exported` were open. With another folder in its place, all were contained. Found by a tester (a model) of runners.

**Open.** The guard could answer that nothing is there, where a confined instance would find nothing.
These make a model open too, though they need not: `realpath`, `std::filesystem::copy_file`, Fortran's scratch files, and `setlocale(LC_ALL, ...)` of a locale on the disk.

**Test.** Under `tests/fmi/runner`, by this bug's number.
