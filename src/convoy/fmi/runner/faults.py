"""Makes `rdtsc` raise SIGSEGV in every runner, and `cpuid` in some, and decides what becomes of each fault.

No model's handler may take those. So the kernel calls loader.c's handler, and the guard answers the models'
`sigaction` itself. That handler lets clock.c answer `rdtsc`, and asks the guard about all else.
"""

import signal
import struct
from collections.abc import Callable
from functools import cache

from convoy.fmi import _native
from convoy.fmi.runner import bpf, script
from convoy.fmi.runner.calls import Uncontained

FILTER = bpf.on(
    ["rt_sigaction"], bpf.when(bpf.equals(bpf.LOW_HALVES[0], signal.SIGSEGV), bpf.give(bpf.NOTIFY))
)
# For loader.c. An answer is the handler that gets faults unasked, an action, and some lines.
ANSWER_AT, _ANSWER = _native.ANSWER_AT, struct.Struct("Q56s")
_HANDLER_AFTER_ENTRY, _RESTORER_AFTER_ENTRY = 32, 96

_ACTION = struct.Struct("4Q")  # a handler, flags, a restorer and a mask
NO_ACTION = bytes(_ACTION.size)
_SA_RESTORER, _SA_ONSTACK, _SA_RESETHAND = 0x04000000, 0x08000000, 0x80000000
_PR_SET_TSC, _TSC_FAULTS, _ARCH_SET_CPUID = 26, 2, 0x1012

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


class Fault:
    """One that has come to the guard."""

    def __init__(self, context: bytes, read: Callable[[int, int], bytes]) -> None:
        """`read` gives the runner's memory at an address, of a size."""
        self.context = words = memoryview(bytearray(context)).cast("Q")
        self.is_the_loaders = words[_RIP] >> 32 == script.INTERPRETER_AT >> 32
        self._code = read(words[_RIP], len(_RDTSCP)) if words[_TRAP] == _GENERAL_PROTECTION else b""

    def settle(self, models_action: bytes, is_restored: bool) -> tuple[bytes, int]:
        """The answer for loader.c, and the count of its lines. Raises Uncontained."""
        if self._code.startswith((_RDTSC, _RDTSCP)):
            raise Uncontained("it uses rdtsc, and its run has no date")
        if self._code.startswith(_CPUID):
            if is_restored:
                raise Uncontained("it was restored from an image, and then uses cpuid")
            return _ANSWER.pack(0, NO_ACTION) + script.line("arch_prctl", _ARCH_SET_CPUID, 1), 1
        handler, flags, *rest = _ACTION.unpack(models_action)
        if handler <= signal.SIG_IGN:
            return _answer(0, NO_ACTION)
        if self._code or flags & _SA_RESETHAND:  # loader.c passes on no trap, and its handler must stay
            raise Uncontained("it handles a crash in a way that a runner cannot pass on")
        return _answer(handler, _ACTION.pack(_entry() + _HANDLER_AFTER_ENTRY, flags, *rest))

    def emulate(self) -> bool:
        """For ld.so, which notes what its start took and which core it was on. It changes `context`."""
        words = self.context
        if words[_TRAP] == _EMULATED:  # its call of the guard was restarted
            return True
        for instruction in filter(self._code.startswith, (_CPUID, _RDTSC, _RDTSCP)):
            if instruction == _CPUID:
                words[_RAX], words[_RBX], words[_RCX], words[_RDX] = _native.cpuid(words[_RAX], words[_RCX])
            else:
                words[_RAX], words[_RDX], words[_RCX] = 0, 0, words[_RCX] * (instruction == _RDTSC)
            words[_RIP], words[_TRAP] = words[_RIP] + len(instruction), _EMULATED
            return True
        return False


def _answer(handler: int, action: bytes) -> tuple[bytes, int]:
    return _ANSWER.pack(handler, action) + script.line("rt_sigaction", signal.SIGSEGV, ANSWER_AT + 8, 0, 8), 1
