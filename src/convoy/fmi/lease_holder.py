"""A program that holds a read lease on each of some files, and names each one before it can be written.

Its standard input is a socket. That brings the paths, and takes a line with a path's number for each lease
that it lacks or gives up, and an empty line once it has asked for all. It ends when the socket closes.
"""

import fcntl
import os
import select
import signal
import sys


def _lease(path: bytes) -> int | None:
    """None if the file is open for writing, or if its file system or the limit on open files forbids it."""
    try:
        fd = os.open(path, os.O_RDONLY)
    except OSError:
        return None
    try:
        fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except OSError:
        os.close(fd)
        return None
    return fd


def main() -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGIO})
    paths = sys.stdin.buffer.read(int(sys.stdin.buffer.readline())).split(b"\0")
    held = {}
    for number, path in enumerate(paths):
        if (fd := _lease(path)) is None:
            os.write(0, b"%d\n" % number)
        else:
            held[number] = fd
    os.write(0, b"\n")
    fcntl.fcntl(0, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(0, fcntl.F_SETFL, os.O_ASYNC)  # so the socket's end is a SIGIO too
    while not select.select([0], [], [], 0)[0]:
        signal.sigwait({signal.SIGIO})
        for number, fd in list(held.items()):
            if fcntl.fcntl(fd, fcntl.F_GETLEASE) != fcntl.F_RDLCK:
                os.write(0, b"%d\n" % number)
                os.close(held.pop(number))


if __name__ == "__main__":
    main()
