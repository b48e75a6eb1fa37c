"""An unpacked FMU, as a worker needs it. It never leaves its owner's host."""

from msgspec import Struct

from convoy.scenario.interface import Variable


class Binary(Struct, frozen=True, omit_defaults=True):
    """A model's library, and what it would share with the other units of a process."""

    path: str  # within the model's folder
    prefix: str = ""  # of its functions' names, which a library built from sources may have
    exclusive: tuple[str, ...] = ()  # what a copy would still share: libraries that it brings, and rand48
    draws_random: bool = False  # it calls rand() or random()
    unique_symbols: tuple[int, ...] = ()  # file offsets of C++ symbols that the loader merges across copies


class Model(Struct, frozen=True, omit_defaults=True):
    name: str  # the FMU's file name without .fmu
    folder: str
    sha256: str
    fmi_version: str
    identifier: str
    guid: str
    binary: Binary
    inputs: tuple[Variable, ...]
    outputs: tuple[Variable, ...]
    parameters: tuple[Variable, ...]
    references: dict[str, int]  # each of those variables' value reference
    structural: tuple[str, ...] = ()  # the parameters that are set in configuration mode
    guarded_text: tuple[str, ...] = ()  # the String inputs that may not name a path
    default_step_s: float = 0.01
    can_serialize: bool = False  # as declared; see qualify
    needs_tool: bool = False
    uses_events: bool = False
    version: str = ""
    description: str = ""
    tool: str = ""  # the exporter

    @property
    def major_version(self) -> int:
        return int(self.fmi_version[0])
