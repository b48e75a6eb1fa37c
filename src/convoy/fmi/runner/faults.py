"""Makes `rdtsc` and `cpuid` raise SIGSEGV in a runner, and decides what becomes of each such signal.

No model's handler may take those. So the kernel calls loader.c's handler, which asks the guard, and the guard
answers the models' `sigaction` itself.
"""

import signal
import struct
from functools import cache

from convoy.fmi import _native
from convoy.fmi.runner import bpf, script

FILTER = bpf.on(
    ["rt_sigaction"], bpf.when(bpf.equals(bpf.LOW_HALVES[0], signal.SIGSEGV), bpf.give(bpf.NOTIFY))
)
# These are in loader.c too. An answer is the handler that gets faults unasked, an action, and some lines.
ANSWER_AT, _ANSWER = 0x3FF000, struct.Struct("Q56s")
_HANDLER_AFTER_ENTRY, _RESTORER_AFTER_ENTRY = 32, 96

_ACTION = struct.Struct("4Q")  # a handler, flags, a restorer and a mask
NO_ACTION = bytes(_ACTION.size)
_SA_RESTORER, _SA_ONSTACK, _SA_RESETHAND = 0x04000000, 0x08000000, 0x80000000
_PR_SET_TSC, _TSC_WORKS, _TSC_FAULTS, _ARCH_SET_CPUID = 26, 1, 2, 0x1012

CONTEXT_BYTES = 208
_RBX, _RDX, _RAX, _RCX, _RIP, _TRAP = 16, 17, 18, 19, 21, 25  # words of a `ucontext_t`
_GENERAL_PROTECTION, _EMULATED = 13, 256  # trap numbers; no CPU has the second
_CPUID, _RDTSC, _RDTSCP = b"\x0f\xa2", b"\x0f\x31", b"\x0f\x01\xf9"


@cache
def _entry() -> int:
    with script.LOADER.open("rb") as file:
        return int.from_bytes(file.read(32)[24:], "little")


def set_traps(plan: script.Script, has_cpuid: bool) -> None:
    flags, restorer = _SA_RESTORER | _SA_ONSTACK, _entry() + _RESTORER_AFTER_ENTRY
    action = _ACTION.pack(_entry() + _HANDLER_AFTER_ENTRY, flags, restorer, 0)
    plan.call("rt_sigaction", signal.SIGSEGV, action, 0, 8)
    plan.call("prctl", _PR_SET_TSC, _TSC_FAULTS)
    if not has_cpuid:
        plan.call("arch_prctl", _ARCH_SET_CPUID, 0)


def lift_traps(models_action: bytes) -> tuple[bytes, int]:
    """An answer after which the runner is as one that never had any, and the count of its lines."""
    lines = script.line("prctl", _PR_SET_TSC, _TSC_WORKS), script.line("arch_prctl", _ARCH_SET_CPUID, 1)
    return _answer(0, models_action, *lines)


class Fault:
    """One that has come to the guard."""

    def __init__(self, context: bytes) -> None:
        self.context = memoryview(bytearray(context)).cast("Q")
        self.instruction_at = self.context[_RIP]

    def pass_on(self, models_action: bytes) -> tuple[bytes, int]:
        """A trap is fatal. So is a fault for a handler that serves once, as that would displace ours."""
        handler, flags, *rest = _ACTION.unpack(models_action)
        if self.context[_TRAP] == _GENERAL_PROTECTION or handler <= signal.SIG_IGN or flags & _SA_RESETHAND:
            return _answer(0, NO_ACTION)
        return _answer(handler, _ACTION.pack(_entry() + _HANDLER_AFTER_ENTRY, flags, *rest))

    def emulate(self, code: bytes) -> bool:
        """For ld.so, which notes what its start took and which core it was on. It changes `context`."""
        words = self.context
        if words[_TRAP] == _EMULATED:  # its call of the guard was restarted
            return True
        for instruction in filter(code.startswith, (_CPUID, _RDTSC, _RDTSCP)):
            if instruction == _CPUID:
                words[_RAX], words[_RBX], words[_RCX], words[_RDX] = _native.cpuid(words[_RAX], words[_RCX])
            else:
                words[_RAX], words[_RDX], words[_RCX] = 0, 0, words[_RCX] * (instruction == _RDTSC)
            words[_RIP], words[_TRAP] = words[_RIP] + len(instruction), _EMULATED
            return True
        return False


def _answer(handler: int, action: bytes, *lines: bytes) -> tuple[bytes, int]:
    lines += (script.line("rt_sigaction", signal.SIGSEGV, ANSWER_AT + 8, 0, 8),)
    return _ANSWER.pack(handler, action) + b"".join(lines), len(lines)
