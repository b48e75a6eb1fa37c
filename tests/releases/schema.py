"""Lists all that parties send each other or brokers store for each other, one fact a line.

At a release, write down what later ones must keep:

    python tests/releases/schema.py
"""

import importlib
import pkgutil
from pathlib import Path

from msgspec import NODEFAULT, Struct, inspect, structs

from convoy import capabilities
from convoy.broker.directory.entries import AnyEntry
from convoy.wire import formats, messages
from convoy.wire.formats.records import Kind
from convoy.wire.messages import admin, peers, stepping
from convoy.wire.trust.handshake import PROTOCOL

FILE = Path(__file__).with_name("schema.txt")
MODULES = [
    *(
        each.name
        for it in (formats, messages)
        for each in pkgutil.iter_modules(it.__path__, f"{it.__name__}.")
    ),
    "convoy.wire.trust.handshake",
    "convoy.log.messages",
    "convoy.master.runlog",
]
# What travels inside bytes, and is defined elsewhere.
PACKED = ["convoy.scenario.model.definition.Scenario", "convoy.broker.directory.batches.Details"]
SKIPPED_IF_UNKNOWN = {
    "ToHost": stepping.ToHost,
    "FromHost": stepping.FromHost,
    "PeerMessage": peers.PeerMessage,
    "AnyRequest": admin.AnyRequest,
    "AnyReply": admin.AnyReply,
}


def name_of(kind):
    return f"{kind.__module__.rpartition('.')[2]}.{kind.__name__}"


class Schema:
    def __init__(self):
        self.lines, self._seen = set(), set()

    def add(self, kind, where=""):
        self._text(inspect.type_info(kind), where)
        return self

    def _text(self, it, where):
        """Of a type. Its structs get lines of their own, and so do the choices of a tagged union."""
        if isinstance(it, inspect.StructType):
            return self._struct(it)
        if isinstance(it, inspect.Metadata):
            assert "capability" not in (it.extra or {}), f"{where}: mark the whole field"
            return self._text(it.type, where)
        if isinstance(it, inspect.UnionType):
            tagged = [each for each in it.types if getattr(each, "tag", None)]
            self.lines.update(f"{where} may be {self._struct(each)}{_needs(each.cls)}" for each in tagged)
            plain = {"tagged" if each in tagged else self._text(each, where) for each in it.types}
            return " | ".join(sorted(plain))
        if isinstance(it, inspect.EnumType):
            return str({each.name: each.value for each in it.cls})
        if isinstance(it, inspect.Type):
            parts = ((key, part) for key, part in structs.asdict(it).items() if part is not None)
            inner = (self._text(part, where) if "type" in key else f"{key}={part}" for key, part in parts)
            return f"{type(it).__name__.removesuffix('Type')}({', '.join(inner)})".removesuffix("()")
        return ", ".join(self._text(each, where) for each in it)

    def _struct(self, it):
        name = name_of(it.cls)
        if it.cls not in self._seen:
            self._seen.add(it.cls)
            assert not it.forbid_unknown_fields, f"{name} must skip unknown fields"
            self.lines.add(f"{name} is {'an array' if it.array_like else 'a map'}, tag {it.tag}")
            for place, each in enumerate(it.fields):
                where, kind, mark = f"{name} {each.encode_name}", each.type, ""
                if isinstance(kind, inspect.Metadata) and "capability" in (kind.extra or {}):
                    kind, mark = kind.type, f" needs {kind.extra['capability']}"
                default = each.default if each.default_factory is NODEFAULT else each.default_factory()
                default = "its defaults" if isinstance(default, Struct) else repr(default)
                said = f"{self._text(kind, where)} {'required' if each.required else f'= {default}'}"
                self.lines.add(f"{where}{f' at {place}' * it.array_like}: {said}{mark}")
        return name


def _needs(kind):
    return f" needs {kind.capability}" if hasattr(kind, "capability") else ""


def current():
    schema = Schema().add(AnyEntry, "AnyEntry")
    for name, union in SKIPPED_IF_UNKNOWN.items():
        schema.add(union, name)
    for module in MODULES:
        for each in vars(importlib.import_module(module)).values():
            if isinstance(each, type) and issubclass(each, Struct) and each.__module__ == module:
                schema.add(each)
    for name in PACKED:
        schema.add(pkgutil.resolve_name(name))
    kinds = (f"Kind may be {each.value} {each.name}" for each in Kind)
    return {
        f"protocol {PROTOCOL}",
        *schema.lines,
        *kinds,
        *(f"capability {c}" for c in capabilities.CAPABILITIES),
    }


def breaches(released, now):
    """The changes that a party of that release would not survive, or would misread."""
    found = [f"changed or gone: {line}" for line in released - now]
    known = {line.split()[0] for line in released}
    for line in now - released:
        owner, (_, marked, capability) = line.split()[0], line.partition(" needs ")
        if owner == "Kind":
            marked, capability = True, line.split()[-1].lower()
        if marked and f"capability {capability}" not in now:
            found.append(f"list the capability {capability}: {line}")
        elif owner in known and line.partition(" needs ")[0].endswith(" required"):
            found.append(f"give it a default: {line}")
        elif " may be " in line and not (marked or owner in SKIPPED_IF_UNKNOWN or owner not in known):
            is_new_field = not any(each.startswith(line.partition(" may be ")[0] + " ") for each in released)
            found += [f"give it a capability: {line}"] * (not is_new_field)
    return sorted(found)


def write():
    FILE.write_text("".join(f"{line}\n" for line in sorted(current())))


if __name__ == "__main__":
    write()
