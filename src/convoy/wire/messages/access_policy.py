"""The terms on which a supplier's hosts offer a model. Where they differ, every host's limits hold.

Hosts cannot reach each other. So each states its terms with its offer, the directory keeps them for the
time that the host is down, and brokers pass them on. Another host's terms can only narrow a host's own.
"""

from collections.abc import Iterable, Sequence
from typing import Annotated

from msgspec import Meta, Struct, structs

from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.model.patterns import matcher, require_affordable

EVERYONE = "*"

Names = tuple[str, ...]
Number = Annotated[int, Meta(ge=0, le=1 << 52)]


class Terms(Struct, frozen=True, omit_defaults=True):
    """One host's, for one model. They are stored, so a field may be added but never changed or removed."""

    customers: Names = ()
    parameters: Names | None = None  # None: the top level
    outputs: Names = ("*",)
    paths: Names = ()
    binaries: Names = ()
    seats: Number | None = None
    instances: Number | None = None
    scouts: bool = False

    def published(self, parameters: Sequence[Variable]) -> list[Variable]:
        """By default only the top level: exporters list every inner component's parameters, with values.

        An inner variable's start value is published only under its full name, never by a pattern.
        """
        if self.parameters is None:
            return [v for v in parameters if not v.local and "." not in v.name and v.type != "Binary"]
        named, fits = set(self.parameters), matcher(self.parameters)
        return [v for v in parameters if (v.name in named if v.local else fits(v.name))]


def unlimited(terms: Terms) -> Terms:
    """What stays with a build. Its model's present limits hold for all builds together."""
    return structs.replace(terms, seats=None, instances=None)


def model_of(label: str) -> str:
    return label.rpartition("/")[0]


class Statement(Struct, frozen=True):
    """A host's terms for every model that it holds or names. The highest `revision` is the newest.

    Under `MODEL/SHA256` are those on which it last held that build, if they differ.
    """

    revision: Number
    terms: dict[str, Terms]
    absent: Names = ()  # the models that it only names
    builds: Names = ()  # each `MODEL/SHA256`, oldest first. One without terms was last held on its model's

    @property
    def of_builds(self) -> dict[str, Terms]:
        return {label: terms for label, terms in self.terms.items() if "/" in label}

    @property
    def of_all_builds(self) -> dict[str, Terms]:
        """With those that were last held on their model's terms."""
        models = {label: self.terms.get(model_of(label)) for label in self.builds}
        return {label: unlimited(terms) for label, terms in models.items() if terms} | self.of_builds

    @property
    def of_replaced_builds(self) -> dict[str, Terms]:
        """All but the newest of each model that the host holds, unless that has terms of its own."""
        newest = {model_of(label): label for label in self.builds}
        current = {newest[model] for model in self.held & newest.keys()} - self.terms.keys()
        return {label: terms for label, terms in self.of_all_builds.items() if label not in current}

    @property
    def held(self) -> set[str]:
        return self.terms.keys() - self.absent


class Shared(Struct, frozen=True):
    """Terms for a model, and some of the hosts that state them."""

    model: str
    terms: Terms
    hosts: Names


def narrowed(interface: Interface, terms: Sequence[Terms]) -> Interface:
    """What is left of the interface once all the terms hold.

    Of a model that is open to nobody, that is only what names the build. Its other terms may be unfinished.
    Raises Refused if their patterns are past a limit.
    """
    customers = _in_all([interface.customers, *(each.customers for each in terms)])
    if customers == ():
        named = interface.supplier, interface.name, interface.sha256, interface.platform
        return Interface(*named, interface.fmi_version, repeatable=interface.repeatable, customers=())
    require_affordable((p for each in terms for p in each.outputs), len(interface.outputs))
    require_affordable((p for each in terms for p in each.parameters or ()), len(interface.parameters))
    outputs = shown = {v.name for v in interface.outputs}
    parameters: Sequence[Variable] = interface.parameters
    for each in terms:
        shown, parameters = set(filter(matcher(each.outputs), shown)), each.published(parameters)
    hidden = outputs - shown
    hidden |= {v.name for v in interface.parameters} - {v.name for v in parameters} - outputs

    def left(variables: Iterable[Variable]) -> tuple[Variable, ...]:
        return tuple(_with_fixed(v, hidden) if v.sized_by else v for v in variables if v.name not in hidden)

    paths, binaries = [matcher(each.paths) for each in terms], [matcher(each.binaries) for each in terms]

    def guard(variable: Variable) -> Variable:
        opens = paths if variable.type == "String" else binaries if variable.type == "Binary" else ()
        return (
            variable
            if all(each(variable.name) for each in opens)
            else structs.replace(variable, guarded=True)
        )

    return structs.replace(
        interface,
        customers=customers,
        inputs=left(map(guard, interface.inputs)),
        parameters=left(map(guard, parameters)),
        outputs=left(interface.outputs),
        scouts=interface.scouts and all(each.scouts for each in terms),
        scouts_problem=interface.scouts_problem if all(each.scouts for each in terms) else None,
    )


def _with_fixed(variable: Variable, sizes: set[str]) -> Variable:
    return structs.replace(
        variable, sized_by=tuple("" if name in sizes else name for name in variable.sized_by)
    )


def _in_all(lists: Iterable[Names | None]) -> Names | None:
    """The customers that every list admits. None is everyone."""
    limited = [set(names) for names in lists if names is not None and EVERYONE not in names]
    return tuple(sorted(set.intersection(*limited))) if limited else None
