"""An SSP system, flattened: its components, their values, and what each connector reads."""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from convoy.errors import Refused
from convoy.scenario.model import elements, limits, measures
from convoy.scenario.model.definition import at
from convoy.scenario.model.elements import Index
from convoy.scenario.model.interface import Variable
from convoy.scenario.ssp import values
from convoy.scenario.ssp.documents import Documents, XmlNode
from convoy.scenario.ssp.values import Bound, Hop
from convoy.text import quoted, suggestion

_DEEPEST = 50
_SUBSYSTEMS = ("application/x-ssp-definition", "application/x-ssp-package")
_DICTIONARY = "application/x-ssp-signal-dictionary"

# Whether a connector gives (1) or takes (-1), as its element's neighbours see it. Other kinds do either.
_FLOW = {
    "output": 1,
    "constant": 1,
    "calculatedParameter": 1,
    "input": -1,
    "parameter": -1,
    "structuralParameter": -1,
}


@dataclass(eq=False)
class Element:
    """A component, a system or a signal dictionary."""

    name: str  # from the top system down, with dots
    node: XmlNode
    is_component: bool = False
    kinds: dict[str, str] = field(default_factory=dict)  # of its connectors
    units: dict[str, Variable | None] = field(default_factory=dict)
    shapes: dict[str, tuple[int, ...]] = field(default_factory=dict)
    children: dict[str, "Element"] = field(default_factory=dict)
    bound: dict[str, Bound] = field(default_factory=dict)
    dictionary: "Element | None" = None  # the one that it refers to
    inlet: "Element | None" = None  # a reference's connectors as they are written to, rather than read
    steps_s: dict[float, XmlNode] = field(default_factory=dict)  # a component's, or its nearest subsystem's


class End(NamedTuple):
    """One end of a connection."""

    element: Element
    connector: str

    def __str__(self) -> str:
        return f"{self.element.name}.{self.connector}" if self.element.name else self.connector

    @property
    def unit(self) -> Variable | None:
        """An element is in its array's unit, unless it states one."""
        units = self.element.units
        return units.get(self.connector) or units.get(elements.split(self.connector)[0])


class Link(NamedTuple):
    """A connection, seen from the connector that it feeds. Indices are as the file has them."""

    source: End
    source_index: Index
    node: XmlNode


class Way(NamedTuple):
    """How a connector, or a part of it, is fed."""

    at: Index
    chain: list[tuple[End, Index, Hop]]  # the connectors, the nearest first, with the hop that leaves each


class Structure:
    """Everything that a system description holds or refers to."""

    def __init__(self, description: XmlNode, documents: Documents) -> None:
        self.components: list[Element] = []
        self.reads: dict[End, dict[Index, Link]] = {}  # by the connector and the part that is fed
        self.unused: dict[str, None] = {}  # parameters that fit no element
        self.unmapped: dict[str, None] = {}  # parameters that their binding's mapping leaves out
        self.valued: dict[End, None] = {}  # the connectors outside components that have a value
        self.units = values.Units()
        self._documents = documents
        self._items = 0
        self.top = self._element(_system_of(description), "", {}, 0)
        for end, links in self.reads.items():
            if both := elements.clash(list(links)):
                raise _wired_twice(end, links[both[1]], links[both[0]])

    def bind(self, element: Element, name: str, bound: Bound) -> None:
        """Gives the value to every variable of that hierarchical name, over any that it had."""
        self._count(element.node)
        if not _bind(element, name, bound, self.valued):
            self.unused[str(End(element, name))] = None

    def trace(self, end: End) -> Iterator[Way]:
        """The ways to this connector. Where one ends at a value, those to parts of it follow."""
        yield from self._ways(end, (), Way((), []))

    def _ways(self, end: End, wanted: Index, way: Way) -> Iterator[Way]:
        links = {} if way.chain and end.element.is_component else self.reads.get(end, {})
        if around := [wanted[:n] for n in range(len(wanted) + 1) if wanted[:n] in links]:
            parts = around
        else:
            yield way
            parts = [index for index in links if index[: len(wanted)] == wanted]
        for index in parts:
            source, source_index, connection = links[index]
            if len(way.chain) > 4 * _DEEPEST:
                raise Refused(f"{connection}: its signal goes round in a circle, or through too many systems")
            if index or source_index:
                self._count(connection)
            source_index += wanted[len(index) :]
            rest = index[len(wanted) :]
            nearer = [(each, at + rest, hop) for each, at, hop in way.chain]
            chain = [*nearer, (source, source_index, Hop(connection, end.unit))]
            yield from self._ways(source, source_index, Way(way.at + rest, chain))

    def indexed(self) -> Iterator[tuple[End, Index, XmlNode]]:
        """Every end of a connection that names a part of an array."""
        for end, links in self.reads.items():
            for index, (source, source_index, node) in links.items():
                yield from ((each, at, node) for each, at in ((end, index), (source, source_index)) if at)

    def _count(self, node: XmlNode) -> None:
        """A small file can describe a huge system by using one subsystem many times."""
        self._items += 1
        if self._items > limits.SSP_ITEMS:
            with at(str(node)):
                limits.require(self._items, limits.SSP_ITEMS, "elements, connectors, connections and values")

    def _element(self, node: XmlNode, name: str, dictionaries: dict[str, Element], depth: int) -> Element:
        self._count(node)
        if depth > _DEEPEST:
            raise Refused(f"{node}: systems nest more than {_DEEPEST} deep; does one contain itself?")
        earlier = len(self.components)
        if node.tag == "System":
            element = self._system(node, name, dictionaries, depth)
        elif node.tag == "SignalDictionaryReference":
            wanted = node.need("dictionary")
            if wanted not in dictionaries:
                raise Refused(
                    f"{node}: unknown dictionary {quoted(wanted)}{suggestion(wanted, dictionaries)}"
                )
            element = Element(name, node, dictionary=dictionaries[wanted])
            self._connectors(element, node)
            element.units |= {
                key: unit for key, unit in dictionaries[wanted].units.items() if not element.units.get(key)
            }
            element.inlet = replace(element)
        elif node.get("type") in _SUBSYSTEMS or node.get("source").startswith("#"):
            element = self._element(self._referenced(node), name, dictionaries, depth + 1)
            self._outer_units(element, node)
        else:
            element = Element(name, node, is_component=True)
            self._connectors(element, node)
            self.components.append(element)
            with at(str(node)):
                limits.require(len(self.components), limits.UNITS, "components")
        if depth and (steps_s := stated_steps_s(node)):
            for component in self.components[earlier:]:
                component.steps_s = component.steps_s or steps_s
        for target, bound in values.bindings(node, -depth, self._documents, self.units):
            if bound:
                self.bind(element, target, bound)
            else:
                self._count(node)
                self.unmapped[f"{target} ({name or 'the system'})"] = None
        return element

    def _referenced(self, component: XmlNode) -> XmlNode:
        file, _, fragment = component.need("source").partition("#")
        if file:
            return _system_of(self._documents.system_description(self._documents.follow(component), fragment))
        for system in component.top().all(".//System"):
            if system.get("id") == fragment:
                return system
        raise Refused(f"{component}: no system has the id {quoted(fragment)}")

    def _connectors(self, element: Element, node: XmlNode) -> None:
        for connector in node.all("Connectors/Connector"):
            self._count(connector)
            element.kinds[connector.need("name")] = connector.get("kind")
            element.shapes[connector.need("name")] = values.shape_of(connector)
            element.units[connector.need("name")] = self.units.of(connector, node.top())

    def _outer_units(self, system: Element, component: XmlNode) -> None:
        """A component that refers to a system describes that system's connectors a second time."""
        for connector in component.all("Connectors/Connector"):
            self._count(connector)
            name = connector.need("name")
            if outer := self.units.of(connector, component.top()):
                inner = system.units[name] = system.units.get(name) or outer
                with at(str(connector)):
                    if measures.conversion(outer, inner):
                        raise Refused(
                            f"{quoted(name)} is in {quoted(outer.unit)} here, but in {quoted(inner.unit)} "
                            f"in the system itself ({system.node}); state one unit"
                        )

    def _dictionary(self, node: XmlNode) -> Element:
        if node.get("type", _DICTIONARY) != _DICTIONARY:
            raise Refused(f"{node}: a dictionary of type {quoted(node.get('type'))} cannot be read; use SSB")
        contents = node.first("SignalDictionary") or node
        if node.get("source"):
            contents = self._documents.read(self._documents.follow(node), "SignalDictionary")
        dictionary = Element(node.need("name"), node)
        for entry in contents.all("DictionaryEntry"):
            self._count(entry)
            dictionary.shapes[entry.need("name")] = values.shape_of(entry)
            dictionary.units[entry.need("name")] = self.units.of(entry, contents)
        return dictionary

    def _system(self, node: XmlNode, name: str, dictionaries: dict[str, Element], depth: int) -> Element:
        system = Element(name, node)
        self._connectors(system, node)
        own = node.all("SignalDictionaries/SignalDictionary")
        dictionaries = dictionaries | {each.need("name"): self._dictionary(each) for each in own}
        for child in node.all("Elements/*"):
            local = child.need("name")
            if local in system.children:
                raise Refused(f"{child}: two elements are called {quoted(local)}")
            system.children[local] = self._element(child, str(End(system, local)), dictionaries, depth + 1)
        for connection in node.all("Connections/Connection"):
            self._count(connection)
            self._connect(system, connection)
        return system

    def _connect(self, system: Element, connection: XmlNode) -> None:
        """Start and end say nothing of direction. The connectors' kinds do."""
        source_index, index = (
            tuple(map(connection.integer, connection.get(f"{side}Indices").split()))
            for side in ("start", "end")
        )
        (start, gives), (end, takes) = _end(system, connection, "start"), _end(system, connection, "end")
        if gives == takes != 0:
            raise Refused(
                f"{connection}: both {quoted(str(start))} and {quoted(str(end))} {_verb(gives)} a value"
            )
        if gives < takes:
            start, end, source_index, index = end, start, index, source_index
        # A signal passes a reference's connector on its way into a dictionary, and another on its way out.
        if dictionary := start.element.dictionary:
            self._link(start, (), Link(End(dictionary, start.connector), (), start.element.node))
        if (dictionary := end.element.dictionary) and end.element.inlet:
            end = End(end.element.inlet, end.connector)
            self._link(End(dictionary, end.connector), index, Link(end, index, end.element.node))
        self._link(end, index, Link(start, source_index, connection))

    def _link(self, end: End, index: Index, link: Link) -> None:
        earlier = self.reads.setdefault(end, {}).setdefault(index, link)
        if earlier[:2] != link[:2]:
            raise _wired_twice(end, link, earlier)
        self.reads[end][index] = link


def stated_steps_s(node: XmlNode) -> dict[float, XmlNode]:
    """SSP has no step size, but OMSimulator and libcosim annotate theirs. There, 0 stands for none."""
    annotations = node.all("Annotations/Annotation//*")
    if node.element.getparent() is node.top().element:
        annotations += node.top().all("Annotations/Annotation//*")
        annotations += node.top().all("DefaultExperiment/Annotations/Annotation//*")
    found = {}
    for each in annotations:
        text = each.get("stepSize") or each.get("baseStepSize") or "0"
        if step_s := each.number(each.need("value") if each.tag == "StepSizeHint" else text):
            found[step_s] = each
    return found


def _wired_twice(end: End, link: Link, other: Link) -> Refused:
    return Refused(f"{link.node}: {quoted(str(end))} is wired twice; see also {other.node}")


def _verb(flow: int) -> str:
    return "give" if flow > 0 else "take"


def _system_of(description: XmlNode) -> XmlNode:
    if system := description.first("System"):
        return system
    raise Refused(f"{description}: holds no System")


def _end(system: Element, connection: XmlNode, side: str) -> tuple[End, int]:
    name, connector = connection.get(f"{side}Element"), connection.need(f"{side}Connector")
    if name and name not in system.children:
        raise Refused(f"{connection}: unknown element {quoted(name)}{suggestion(name, system.children)}")
    element = system.children[name] if name else system
    if connector not in element.kinds and not element.dictionary:
        raise Refused(
            f"{connection}: {quoted(name or 'the system')} has no connector {quoted(connector)}"
            + suggestion(connector, element.kinds)
        )
    flow = _FLOW.get(element.kinds.get(connector, ""), 0)
    return End(element, connector), flow if name else -flow


def _bind(element: Element, name: str, bound: Bound, valued: dict[End, None]) -> bool:
    """Elements' names may hold dots too, so one name can fit several variables, and then it sets them all."""
    fits = element.is_component or name in element.kinds
    if fits:
        holder = element.dictionary or element
        holder.bound[name] = bound
        if not element.is_component:
            valued[End(holder, name)] = None
    dots = (
        [place for place, character in enumerate(name[:1000]) if character == "."] if element.children else []
    )
    for dot in dots:
        if child := element.children.get(name[:dot]):
            fits |= _bind(child, name[dot + 1 :], bound, valued)
    return fits
