"""Builds each folder `src/convoy/PACKAGE/native/` into the extension module `convoy.PACKAGE._native`."""

from pathlib import Path

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            f"convoy.{folder.parent.name}._native",
            sources=sorted(map(str, folder.glob("*.c"))),
            depends=sorted(map(str, Path("src/convoy").glob("*/native/*.h"))),
            # A fused multiply-add would round `factor * x + offset` once, not twice.
            extra_compile_args=["-O3", "-ffp-contract=off", "-fvisibility=hidden", "-Wall"],
            libraries=["m", "dl"],
        )
        for folder in sorted(Path("src/convoy").glob("*/native"))
    ]
)
