"""Builds each folder `src/convoy/PACKAGE/native/` into `convoy.PACKAGE._native`, and the runner."""

import os
import platform
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

# The client is pure Python. Brokers and hosts run only on Linux.
CLIENT_ONLY = platform.system() != "Linux" or bool(os.environ.get("CONVOY_CLIENT_ONLY"))
SOURCE = Path("src/convoy")
RUNNER = SOURCE / "fmi/runner"
NOT_IN_RUNNER = {
    "module.c",
    "line.c",
    "platform.c",
    "logs.c",
    "addresses.c",
    "false_date.c",
    "neighbours.c",
    "full_disks.c",
}
NOT_UNDER_WINE = {
    "brought.c",
    "libc_names.c",
    "loader.c",
    "object.c",
    "own_names.c",
    "libc_calls.c",
    "trouble.c",
}
# A fused multiply-add would round `factor * x + offset` once, not twice.
FLAGS = ["-O3", "-ffp-contract=off", "-fvisibility=hidden", "-Wall"]


class Program(Extension):
    """It has no Python, but a module's file name, so that it is built, packed and installed as one."""


class Build(build_ext):
    def build_extension(self, ext):
        if not isinstance(ext, Program):
            return super().build_extension(ext)
        objects = self.compiler.compile(
            ext.sources, f"{self.build_temp}/{ext.name}", extra_postargs=ext.extra_compile_args
        )
        path = self.get_ext_fullpath(ext.name)
        return self.compiler.link_executable(objects, path, extra_postargs=ext.extra_link_args)


def described(kind, name, sources, flags=(), **more):
    headers = sorted(map(str, SOURCE.glob("*/*/*.h")))
    return kind(name, sorted(map(str, sources)), depends=headers, extra_compile_args=[*FLAGS, *flags], **more)


def modules():
    for folder in sorted(SOURCE.glob("*/native")):
        name = f"convoy.{folder.parent.name}._native"
        yield described(Extension, name, folder.glob("*.c"), libraries=["m", "dl"])


def programs():
    loop = [path for path in SOURCE.glob("fmi/native/*.c") if path.name not in NOT_IN_RUNNER]
    # It exports own_names.c's hooks, and has libm loaded, as some models use that without saying so.
    linking = "-pie -rdynamic -Wl,-z,now,--wrap=loop_step,--wrap=monotonic_s,--no-as-needed -lm -ldl"
    sources = [
        RUNNER / "runner.c",
        RUNNER / "attend.c",
        RUNNER / "channel.c",
        RUNNER / "clock.c",
        RUNNER / "stack.c",
        RUNNER / "scout_folder.c",
        *loop,
    ]
    yield described(
        Program, "convoy.fmi.runner._runner", sources, ["-DRUNNER"], extra_link_args=linking.split()
    )
    shared = [path for path in loop if path.name not in NOT_UNDER_WINE]
    sources = [SOURCE / "fmi/wine/serve.c", RUNNER / "channel.c", SOURCE / "fmi/native/logs.c", *shared]
    linking = "-shared -Wl,-z,now,-z,defs -lm"
    yield described(Program, "convoy.fmi.wine._loop", sources, ["-DWINE"], extra_link_args=linking.split())
    linking = "-static -nostdlib -no-pie -Wl,-Ttext-segment=0x200000"
    sources, flags = [RUNNER / "loader.c"], ["-fno-stack-protector"]
    yield described(Program, "convoy.fmi.runner._loader", sources, flags, extra_link_args=linking.split())


setup(
    cmdclass={"build_ext": Build},
    ext_modules=[] if CLIENT_ONLY else [*modules(), *(programs() if platform.machine() == "x86_64" else ())],
)
