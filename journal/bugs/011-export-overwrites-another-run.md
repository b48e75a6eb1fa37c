# Exporting one run overwrote another's file

**How it showed.** A sweep with long parameter names was exported, and then its second run alone. Both files then held
the second run.
Found by the directed tests of 0.4.0.

**Cause.** A file's name was the run's, cut to 180 bytes, which took off the hash that told the runs apart. Only a
counter within one export kept them distinct. The same went for `a:b` and `a?b`, for `Car` and `car` on a disk that
ignores case, and for a name that a batch repeats.

**Fix.** A name that has to be cut or mended gets a hash of the whole name. Before a file in a folder is replaced, its
manifest is read: it must hold the same run, or the like-named run of another batch. Otherwise the new file gets a
number. If the folder has more like-named runs than are being written, the export is refused.

**Cost.** Files of long or mended names are called otherwise than before. Exporting into a used folder reads one
manifest for each file that it replaces.

**Test.** `tests/client/batches/test_folder.py`, and `test_exporting_a_run_again_leaves_the_others_files` in
`tests/client/api/test_commands_on_nights.py`.

**Tried.** The name alone cannot be enough. To keep `Car` and `car` apart, every name with a capital would need a hash,
and files that earlier releases wrote would still be overwritten. Keeping every night's file of one name was rejected
too: a reused folder would grow without limit, and replacing is what its users ask for.
