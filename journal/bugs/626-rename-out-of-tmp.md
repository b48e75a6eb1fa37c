# 626: a file could not be renamed from /tmp into the working folder

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). All of an instance's folders lie in one mount. A shared path is still another.
`tests/host/sandbox/test_fixed_paths.py` replaces the tests named below. The rest describes 0.5.0.

**How it showed.** A model renames a file so, and does not check. Its run finished with 0 for 7. 0.4.0 gave 7 where both lie on one file system; elsewhere such a model fails under any importer.
Found by a tester (a model) of rows. The fix of [bug 17](017-fixed-paths.md) caused it.

**Cause.** An instance's own `/tmp` is a mount, and Linux gives `EXDEV` between mounts.

**Fix.** That mount shows a folder which lies beside the instance's others. A `rename`, `renameat`, `link` or `linkat` of the model's process that fails with `EXDEV` is repeated
with that folder's own path (`fmi/native/moves.c`). So it stays atomic, and open files stay valid. The other path is used only if it leads to the same inode, as a shared path may be mounted within `/tmp`.

**Cost.** A call that succeeds, or fails otherwise, does nothing more. One that is repeated makes about ten more system calls.

**What failed.** A tester (a model) broke the first fix twice. It moved folders too, and a model that worked in such a folder then lost its path, as that still lay in the old mount: 0 for 7. And its 12 KiB of buffers crashed a thread
with the smallest stack. Folders now keep their `EXDEV`, and the buffers are mapped.

**What remains.** Folders, `linkat` through a link into `/tmp` (as for `O_TMPFILE`), `renameat2`, raw system calls, programs that the model starts, and moves into or out of a shared path still get `EXDEV`. So they do under a plain loop on a machine whose `/tmp` is a file system of its own. `mv` then copies.

| Considered, and not built | Why not |
| --- | --- |
| Reaching the unit's folder through that mount | It would change every path that a model is given, and `/var/tmp` would still be apart. |
| Making `/tmp` a link | It needs a new root for every instance, and `realpath` would no longer give `/tmp`. |
| Watching the calls as `bind` is watched | It would cover programs too, but a signal could then interrupt every `rename`, as in [590](590-without-namespaces-instances-still-share.md). |

**Tests.** In `tests/fmi/sandbox/test_plugins.py`: `test_a_file_is_renamed_out_of_tmp`, and `test_files_move_between_all_of_an_instances_folders_on_disk`. Without the fix they give 0 and 2.9 for 6.
`test_a_move_out_of_tmp_takes_little_stack_and_cuts_off_no_working_folder` fails with the first fix. `test_a_models_program_links_a_file_out_of_tmp` is expected to fail.
