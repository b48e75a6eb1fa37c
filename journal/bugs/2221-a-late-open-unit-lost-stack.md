# 2221: A late unit of an open group had up to 1 MiB less stack (fixed)

The mechanism below is gone: [each unit has its own stack and heap](../own-memory.md).

**How it showed.** Of 16 open units that each need 7.5 MB of an 8 MiB stack, the fifteenth crashed. 7361b0ec finished that run. Found by a tester of the hosts.

**Cause.** For [1931](1931-units-share-a-stack.md), each unit skips 64 KiB for each earlier one. Only runners' stacks were made that much larger.

**Fix.** The fork server, and `host replay`, lift the limit, grow the stack once, and put the limit back. A stack keeps its size, also in forks. That takes 9 MiB of addresses, and one page of memory.
Leaving the limit raised would change it for models' programs and for runners, whose memory follows it. A stack of our own could mislead a model that asks libc for its bounds.

A hard limit, as `ulimit -s` sets, leaves no room to grow. There the stack is grown to that limit, and plain memory is mapped right below it, at the same cost.
Skipping nothing there would have traded a clear failure for the wrong rows of 1931.

**Test.** `test_an_open_groups_sixteenth_unit_has_a_whole_stack`, with and without a hard limit.
