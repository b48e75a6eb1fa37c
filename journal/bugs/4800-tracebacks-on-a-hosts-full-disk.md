# 4800: A host's full disk puts tracebacks in its log

**Seen.** Hosts' ext4 disks were filled under load, at `6049a868`. Their runs stalled with the right reason, went on once there was room, and had the right rows.
But two hosts' logs had nine Python tracebacks among their JSON lines, each of `OSError: [Errno 28] No space left on device`.

**Causes.** `fork_server._work` does not expect `worker.make_folder` to fail. And `driver._drive` closes a copy's output file outside its `try`, where the last flush can fail.

**To reproduce.** Put a host's `data` on a small file system. While runs start there, use up its inodes for the first, and its blocks for the second.

**State.** Open, with no test. It costs no row and no time, but a collector of logs meets lines that are not JSON.
