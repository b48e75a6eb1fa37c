"""Keeps a model's own handler from taking the SIGSEGV of a trapped instruction, which must end its runner.

In such a runner the kernel calls loader.c's handler, which passes only other faults on. The guard answers the
models' `sigaction`. If they set one that the kernel would deliver in another way, every fault is fatal.
"""

import signal
import struct
from functools import cache

from convoy.fmi.runner import bpf, script

FILTER = bpf.on(
    ["rt_sigaction"], bpf.when(bpf.equals(bpf.LOW_HALVES[0], signal.SIGSEGV), bpf.give(bpf.NOTIFY))
)
NEXT_HANDLER_AT, _AFTER_ENTRY_BYTES = 0x3FF000, 32  # these are in loader.c too
_HANDLER = struct.Struct("Q")  # with which an action begins


@cache
def _first_handler() -> bytes:
    with script.LOADER.open("rb") as file:
        (entry,) = struct.unpack("24xQ", file.read(32))
    return _HANDLER.pack(entry + _AFTER_ENTRY_BYTES)


def plan_handler(plan: script.Script, action: bytes) -> None:
    if any(action):
        plan.call("rt_sigaction", signal.SIGSEGV, _first_handler() + action[_HANDLER.size :], 0, 8)
        plan.write(NEXT_HANDLER_AT, action[: _HANDLER.size])


def next_handler(planned: bytes, action: bytes) -> bytes:
    """What to put at `NEXT_HANDLER_AT` once the models set that action in the place of the planned one."""
    is_alike = action[_HANDLER.size :] == planned[_HANDLER.size :]
    return action[: _HANDLER.size] if is_alike else bytes(_HANDLER.size)
