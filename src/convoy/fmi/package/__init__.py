"""Reads an FMU's archive, description and libraries, and runs none of its code.

`archive` unpacks it, and `checksums` later tells whether the files are still whole. `description`,
`variables` and `exchange` read its XML. `binary` finds a Linux library, builds one from `sources`, or falls
back on `windows`. `elf` and `symbols` inspect that without loading it. The outcome is a `model`, which is all
that a worker needs.
"""
