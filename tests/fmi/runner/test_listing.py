"""A contained model finds a folder's entries in the order that an open one would."""

import ctypes
import os
import struct

from support.fmi import take

from convoy.fmi.runner import file_numbers

LISTS = """DIR *d = opendir(resources); y = 0;
    for (struct dirent *e; (e = readdir(d));) y = 10 * y + strlen(e->d_name);"""


def test_the_dots_lie_where_the_file_system_has_them(model, contained, monkeypatch):  # bug 2242
    def as_ext4_may(function, number, fd, address, room_bytes):
        if os.lseek(fd, 1, os.SEEK_CUR) > 1:
            return 0
        entries = b"".join(struct.pack("16xHx5s", 24, name) for name in (b"abc", b"..", b"abcd", b"."))
        ctypes.memmove(address, entries, len(entries))
        return len(entries)

    group = contained(model(step=LISTS, files={"resources/abc": "", "resources/abcd": ""}))
    assert sorted(f"{take(group, [0])[0]:.0f}") == list("1234")
    monkeypatch.setattr(file_numbers, "call", as_ext4_may, raising=False)
    assert take(group, [0]) == [3241]
