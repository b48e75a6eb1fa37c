"""What the supplier's closings mean for this host, and how that is put to its owner."""

import shlex
from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec import structs

from convoy.host.owner.config import HostConfig
from convoy.text import listed
from convoy.wire.messages.access_policy import Shared, Statement, Terms, model_of, unlimited

OVERRULED = (
    "it was reopened on another host, wider than this host allows; "
    "give this host the same policy, or close it again with `convoy host reopen` here"
)


def overruled(own: Statement, saved_revision: int, in_force: Mapping[str, Sequence[Terms]]) -> set[str]:
    """The subjects that are open wider than this host allows, though the directory has had its terms.

    The host must not offer these, or it would be sent runs that it has to refuse.
    """
    return {
        subject
        for subject, terms in own.subjects.items()
        if terms
        and 0 < own.recorded.get(subject, 0) <= saved_revision
        and not any(
            t.is_within(terms) for each in (subject, model_of(subject)) for t in in_force.get(each, ())
        )
    }


def limits(config: HostConfig, label: str, shared: Iterable[Shared]) -> Iterator[str]:
    """A sentence for each closing that holds this build tighter than the host's file does."""
    model = model_of(label)
    own, reopen = config.terms_of(model), f"`convoy host reopen {shlex.quote(model)}`"
    for each in shared:
        hosts = listed(sorted(filter(None, each.hosts))) or "too many different policies"
        if each.model == model and not own.is_within(each.terms):
            advice = f"Undo that there, or run {reopen} here"
            if each.hosts == (config.name,):
                hosts, advice = "an earlier file of this host", f"To lift that, run {reopen}"
            yield f"it is limited by {hosts}: {differences(own, each.terms)}. {advice}"
        elif each.model == label and not own.is_within(each.terms):
            yield (
                f"its build {label[len(model) + 1 :][:12]} keeps the limits with which it left {hosts}: "
                f"{differences(unlimited(own), each.terms)}. Replace the file, or run {reopen} here"
            )


def differences(here: Terms, there: Terms) -> str:
    return "; ".join(
        f"{key} is {_shown(getattr(here, key))} here and {_shown(value)} there"
        for key, value in structs.asdict(there).items()
        if value != getattr(here, key)
    )


def _shown(value: object) -> str:
    if isinstance(value, tuple):
        return f"[{listed(value)}]"
    return "not set" if value is None else str(value).lower()
