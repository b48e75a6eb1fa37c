"""Keeps the values of the variables that no model has read out of a runner's images: they may be secrets.

In a runner's first stack, a mark comes before each variable. `getenv` changes it; see native/libc_calls.c.
"""

import re

from convoy.fmi._native import VARIABLE_LEFT_OUT, VARIABLE_READ, VARIABLE_UNREAD

# Some of these are read without `getenv`, so they count as read.
OF_LIBC = re.compile(
    r"(LC|LD|MALLOC|GLIBC|GCONV|RES|RESOLV)_.*|LANG(UAGE)?|(LOC|NLS)PATH|TZ(DIR)?|DATEMSK|OUTPUT_CHARSET"
    r"|POSIXLY_CORRECT|HOSTALIASES|LOCALDOMAIN"
)
# No text that `strtok` cuts begins with one of these.
READ, _UNREAD, _LEFT_OUT = (bytes([mark]) for mark in (VARIABLE_READ, VARIABLE_UNREAD, VARIABLE_LEFT_OUT))


def first_mark(name: str) -> bytes:
    return READ if OF_LIBC.fullmatch(name) else _UNREAD


def without_unread(texts: bytes) -> bytes:
    """Of the same length."""
    return b"\0".join(_left_out(each) if each.startswith(_UNREAD) else each for each in texts.split(b"\0"))


def _left_out(text: bytes) -> bytes:
    name = text.removeprefix(_UNREAD).partition(b"=")[0]
    return (_LEFT_OUT + name + b"=").ljust(len(text), b"?")
