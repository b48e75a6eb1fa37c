# 5790: A program's late call of an unlisted server is missed (open)

It is what the fix of [4025](4025-a-server-that-no-probe-calls.md) leaves.

**How it shows.** With `network = "own"` and no `forward`, a model's program first calls a server after the probe's steps, and goes on without it. `ip link` asks for cards with a plain `send`, which no filter stops.

**Cause.** Only a filter sees a program's calls, and a timer can interrupt a call that waits there ([343](343-a-timer-interrupted-a-watched-call.md)).

**Not built.** The network's count of packets with no route would show a call of another machine, and interrupt nothing. It names no address, so `absent` could not excuse one, and it misses a server on the same machine.

**What to do.** One `forward` entry has the programs watched.

**Test.** `test_nor_if_its_program_calls_that_server`, which is expected to fail.
