"""Makes a later release out of this one, by additions alone.

It has new fields in its commonest messages, a new message and kind of frame on every link, a new request and
entry of the directory, and a capability: a unit named `twice` gets twice its gain. A host that ran that unit
without the capability would give other rows.
"""

import ast
import shutil
from pathlib import Path

import convoy

VERSION = "99.0"
MARKED = "from typing import Annotated\nfrom convoy.capabilities import needing\n"
DOUBLED = 'doubled: Annotated[bool, needing("doubling")] = False'
FIELDS = {
    "wire/messages/hosting.py": ["Load", "Pulse", "Offer"],
    "wire/messages/stepping.py": ["Reserve", "Inputs", "Outputs"],
    "wire/messages/peers.py": ["Beat"],
    "wire/messages/requests.py": ["Request", "Reply"],
    "wire/messages/status.py": ["RunStatus"],
    "wire/formats/records.py": ["Job"],
    "wire/trust/handshake.py": ["Proof", "Welcome"],
    "log/messages.py": ["Envelope", "Append"],
}
ENDINGS = {
    "capabilities.py": f"""
VERSION, CAPABILITIES = "{VERSION}", CAPABILITIES | {{"doubling"}}
OURS = Software(VERSION, CAPABILITIES)""",
    "wire/link/channel.py": """
def _tick(link, *given, tick=Link.tick):
    if link._proven and link.software != OURS and not link.closed:
        is_request = OURS_IS_A_CLIENT and link.peer.role == "broker"
        link.send({"type": "Wave", "id": -1} if is_request or link.peer.role in PEOPLE else ["Wave", 1])
        link._write(bytes([77, 1, 2]))
    tick(link, *given)
import sys
Link.tick, OURS_IS_A_CLIENT = _tick, "--config" not in sys.argv""",
    "broker/directory/entries.py": """
class Greeted(Entry, frozen=True):
    capability = "doubling"
AnyEntry |= Greeted""",
    "broker/cluster/adoption.py": """
async def review(cluster, plain=review):
    from contextlib import suppress
    from convoy.broker.directory.entries import Greeted
    await plain(cluster)
    with suppress(Refused):
        await cluster.directory_log.propose(Greeted())
        log.info("greeted")""",
    "wire/messages/requests.py": '''
class Wave(Request):
    """No broker knows it."""''',
    "host/agent.py": """
def _reserve(self, broker, place, plain=Agent._reserve):
    all = (replace(u, parameters={"gain": (1 + u.doubled) * u.parameters["gain"]}) for u in place.spec.units)
    plain(self, broker, replace(place, spec=replace(place.spec, units=tuple(all))))
Agent._reserve = _reserve""",
    "wire/messages/offers.py": """
def with_needs(offer, plain=with_needs, replace=msgspec.structs.replace):
    marked = (replace(m.interface, doubled=m.interface.name == "novel") for m in offer.models)
    return plain(replace(offer, models=[replace(m, interface=i) for m, i in zip(offer.models, marked)]))""",
    "broker/submit/resolving.py": """
def resolve_all(*given, plain=resolve_all):
    def doubled(group):
        units = tuple(structs.replace(u, doubled=u.name == "twice") for u in group.spec.units)
        return structs.replace(group, spec=structs.replace(group.spec, units=units))
    return [structs.replace(plan, groups=tuple(map(doubled, plan.groups))) for plan in plain(*given)]""",
}


def _add_field(path, name, field):
    lines = (text := path.read_text()).splitlines(keepends=True)
    (found,) = (each for each in ast.parse(text).body if getattr(each, "name", "") == name)
    lines.insert(found.end_lineno, f"    {field}\n")
    path.write_text("".join(lines))


def build(folder):
    """Gives the environment in which `python -m convoy` is that release."""
    root = shutil.copytree(Path(convoy.__file__).parent, folder / "convoy")
    for file, names in FIELDS.items():
        for name in names:
            _add_field(root / file, name, 'weather: tuple[str, ...] = ("fair",)')
    for file, name in ("plan.py", "UnitSpec"), ("interface.py", "Interface"):
        _add_field(path := root / "scenario/model" / file, name, DOUBLED)
        path.write_text(MARKED + path.read_text())
    for file, code in ENDINGS.items():
        (root / file).write_text(f"{(root / file).read_text()}{code}\n")
    return {"PYTHONPATH": str(folder)}
