# 4902: Both copies replayed after both their hosts died (fixed in part)

**Found** by a test that killed hosts until a unit had been restored.

**How it showed.** Both hosts of a supplier died and came back. Both copies of a unit then replayed from step 0, though it had snapshots.

**Cause.** That of [4801](4801-a-pause-can-cost-a-pure-unit-a-replay.md). A host that had lost a copy was shunned, so each line went to the other's host.

**Fix.** The same.

**What is left.** If one host is alone for over 4 s, it runs both lines, so that the run goes on. Another host must then give those steps too, and the second line's snapshots now have the first host's steps in them. So it replays, while a twin keeps saving going.
Keeping that line's older snapshots would spare this. It would need a vote that counts for a line only up to where it changed its host, and was not built.

**Tests.** `test_neither_copy_replays`, and `test_nor_if_only_one_host_is_up_for_a_while`, which is expected to fail.
