"""Setting open units' stacks and addresses apart takes no room from them."""

import resource
import subprocess
import sys

import pytest
from support.lab import U, Y

SHIFTED = """
import ctypes, mmap, os, psutil
from convoy.fmi import _native
for number in range(251):
    if not os.fork():
        before = psutil.Process().memory_info().vms
        _native.shift_addresses(number)
        taken = psutil.Process().memory_info().vms - before
        maps = [mmap.mmap(-1, size, mmap.MAP_PRIVATE) for size in (4096, 100 << 10, 1900 << 10, 8 << 20)]
        print(taken, *(ctypes.addressof(ctypes.c_char.from_buffer(each)) for each in maps), flush=True)
        os._exit(0)
    assert not os.wait()[1]
"""


@pytest.mark.parametrize("layout", [[], ["setarch", "-L"]], ids=["downwards", "upwards"])
def test_each_line_has_other_addresses_and_keeps_its_address_space(layout):  # bug 2222
    if subprocess.run([*layout, "true"]).returncode:
        pytest.skip("this machine refuses that layout")
    command = [*layout, "prlimit", f"--as={2 << 30}", sys.executable, "-c", SHIFTED]
    lines = subprocess.check_output(command).splitlines()
    taken, *addresses = zip(*(map(int, line.split()) for line in lines), strict=True)
    assert max(taken) < 16 << 20
    assert [len(set(each)) for each in addresses] == [251] * 4


@pytest.mark.skipif(0 < resource.getrlimit(resource.RLIMIT_STACK)[1] < 10 << 20, reason="stacks are capped")
@pytest.mark.parametrize("hard_limit", ["", 8 << 20])
def test_an_open_groups_sixteenth_unit_has_a_whole_stack(lab, hard_limit):  # bug 2221
    step = "volatile char a[7500 << 10]; for (int i = sizeof a - 1; i >= 0; i -= 1024) a[i] = 1; R[2] = 1;"
    lab.fmu("deep", [U, Y], step=step)
    lab.fmu("plain", [U, Y])
    lab.prefix = ["prlimit", f"--stack={8 << 20}:{hard_limit}"]
    lab.up(more="defaults.images = false")
    wires = [(f"u{n:02}.y", f"u{(n + 1) % 16:02}.u") for n in range(16)]
    assert lab.run({f"u{n:02}": "plain" for n in range(15)} | {"u15": "deep"}, wires)["u15.y"][-1] == 1
