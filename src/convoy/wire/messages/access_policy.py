"""The terms on which a supplier offers its models.

Hosts cannot reach each other. So each states its terms with its offer, the directory records them as
closings, and brokers pass those on. A closing can only narrow a host's own terms.
"""

from collections.abc import Iterable, Sequence
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct, msgpack, structs

from convoy.scenario.model.elements import has_start
from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.model.patterns import matcher, require_affordable

EVERYONE = "*"

Names = tuple[str, ...]
Number = Annotated[int, Meta(ge=0, le=1 << 52)]
Position = tuple[int, int]  # the epoch and index of an entry of the directory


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
    values: Names = ()  # the parameters whose start values customers see
    model_exchange: bool = True  # of a model that has a solver of its own too
    locals: Names = ()  # full names, never patterns

    def published(self, parameters: Sequence[Variable]) -> list[Variable]:
        """By default only the top level: exporters list every inner component's parameters.

        An inner variable's start value is published only under its full name, never by a pattern.
        """
        if self.parameters is None:
            return [v for v in parameters if not v.local and "." not in v.name and v.type != "Binary"]
        named, fits = set(self.parameters), matcher(self.parameters)
        return [v for v in parameters if (v.name in named if v.local else fits(v.name))]

    @property
    def digest(self) -> bytes:
        import hashlib  # only now: workers import this module, and a model would get its libcrypto

        return hashlib.sha256(msgpack.encode(self)).digest()[:16]

    def is_within(self, other: "Terms") -> bool:
        """Whether these allow nothing that the others do not, of any model. Patterns are compared as text."""
        keys = "customers", "outputs", "paths", "binaries", "values"
        lists = ((getattr(self, key), getattr(other, key)) for key in keys)
        counts = (self.seats, other.seats), (self.instances, other.instances)
        if self.parameters is None:
            has_parameters = other.parameters is None or "*" in other.parameters
        else:  # not even "*" stands for an inner variable's name
            has_parameters = set(self.parameters) <= set(other.parameters or ())
        return (
            has_parameters
            and set(self.locals) <= set(other.locals)
            and all("*" in theirs or set(own) <= set(theirs) for own, theirs in lists)
            and all(most is None or (own is not None and own <= most) for own, most in counts)
            and self.scouts <= other.scouts
            and self.model_exchange <= other.model_exchange
        )


def unlimited(terms: Terms) -> Terms:
    """What stays with a build. Its model's present limits hold for all builds together."""
    return structs.replace(terms, seats=None, instances=None)


def model_of(label: str) -> str:
    return label.rpartition("/")[0]


class Undone(NamedTuple):
    """An edit has taken a model's terms out of a host's file."""

    model: str
    digest: bytes  # of those terms
    revision: int  # of the last statement that had them


class Shared(Struct, frozen=True):
    """Terms that hold on all a supplier's hosts, and some of the hosts that have set them."""

    model: str  # or a build's label
    terms: Terms
    hosts: Names


class Statement(Struct, frozen=True):
    """A host's terms and builds, and its owner's acts. It is stored. The highest `revision` is the newest.

    A subject is a model, or a build under its label, `MODEL/SHA256`.
    """

    revision: Number
    terms: dict[str, Terms]  # of each model that it holds or names, and of `builds` whose terms differ
    absent: Names = ()  # the models that it only names
    builds: Names = ()  # those that were its owner's files, and that it still keeps
    files: Names | None = None  # the builds that are its owner's files. None before 0.6.0
    recorded: dict[str, Number] = {}  # by subject: the revision under which it saw the same saved
    undone: tuple[Undone, ...] = ()
    reopened: dict[str, Position] = {}  # by build: the newest closings that it knew of, at `reopen`
    released: dict[str, Position] = {}  # only up to 0.6.0: see `broker.directory.overridden`
    losses: Number | None = None  # None before protocol 7. Its value means nothing any more
    brought: tuple[Shared, ...] = ()  # its supplier's closings, as it heard them in the cluster that it left

    @property
    def of_models(self) -> dict[str, Terms]:
        return {model: terms for model, terms in self.terms.items() if "/" not in model}

    @property
    def of_builds(self) -> dict[str, Terms]:
        """The terms on which each was last its owner's file."""
        models = {label: self.terms.get(model_of(label)) for label in self.builds}
        own = {label: terms for label, terms in self.terms.items() if "/" in label}
        return {label: unlimited(terms) for label, terms in models.items() if terms} | own

    @property
    def subjects(self) -> dict[str, Terms | None]:
        """All that it names. A build that is its owner's file has no terms of its own."""
        return {**self.of_models, **self.of_builds, **dict.fromkeys(self.files or ())}

    @property
    def held(self) -> set[str]:
        return self.terms.keys() - self.absent


def by_subject(shared: Iterable[Shared]) -> dict[str, tuple[Terms, ...]]:
    terms: dict[str, dict[Terms, None]] = {}
    for each in shared:
        terms.setdefault(each.model, {})[each.terms] = None
    return {subject: tuple(each) for subject, each in terms.items()}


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
    require_affordable(
        (p for each in terms for p in each.values), len(interface.parameters + interface.outputs)
    )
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

    values, inner = [matcher(each.values) for each in terms], [set(each.locals) for each in terms]

    def veil(variable: Variable) -> Variable:
        if variable.start is None or all(each(variable.name) for each in values):
            return variable
        return structs.replace(variable, start=None, private=not variable.shape or has_start(variable))

    return structs.replace(
        interface,
        customers=customers,
        inputs=left(map(guard, interface.inputs)),
        parameters=left(veil(guard(each)) for each in parameters),
        outputs=left(map(veil, interface.outputs)),
        locals=tuple(v for v in interface.locals if all(v.name in names for names in inner)),
        scouts=interface.scouts and all(each.scouts for each in terms),
        scouts_problem=interface.scouts_problem if all(each.scouts for each in terms) else None,
        model_exchange=interface.model_exchange
        and (not interface.own_solver or all(each.model_exchange for each in terms)),
    )


def _with_fixed(variable: Variable, sizes: set[str]) -> Variable:
    return structs.replace(
        variable, sized_by=tuple("" if name in sizes else name for name in variable.sized_by)
    )


def _in_all(lists: Iterable[Names | None]) -> Names | None:
    """The customers that every list admits. None is everyone."""
    limited = [set(names) for names in lists if names is not None and EVERYONE not in names]
    return tuple(sorted(set.intersection(*limited))) if limited else None
