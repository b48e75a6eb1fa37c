"""Turns the entries of releases before 0.6.0 into closings, each time that the directory is read.

They lift what they lifted then, and nothing else. A replaced build keeps its terms, also where those releases
went on to forget them.
"""

import msgspec
from msgspec import structs

from convoy.broker.directory.closings import EARLIER_RELEASE, Closing, Closings
from convoy.scenario.model.interface import Interface
from convoy.wire.messages.access_policy import EVERYONE, Statement, Terms, model_of, unlimited


def take(closings: Closings, host: str, statement: Statement) -> None:
    """Such a statement took the place of the host's last. Its `builds` had the files too, as the newest."""
    newest = {model_of(label): label for label in statement.builds}
    held = statement.held
    files = {label: None for model, label in newest.items() if model in held and label not in statement.terms}
    builds = tuple(label for label in statement.of_builds if label not in files)
    statement = structs.replace(statement, builds=builds, files=tuple(files))
    _withdraw(closings, host, statement)
    for subject, terms in statement.subjects.items():
        made = closings.by_subject.get(subject, ())
        closings.lift(subject, [each for each in made if each.host in (host, EARLIER_RELEASE)])
        if terms:
            closings.close(subject, host, terms)
    closings.forget_oldest()


def retire(closings: Closings, host: str) -> None:
    """A revocation lifted the host's terms for models."""
    _withdraw(closings, host, None)


def _withdraw(closings: Closings, host: str, successor: Statement | None) -> None:
    before = closings.statements.get(host, Statement(0, {}))
    closings.set_statement(host, successor)
    for label in before.files or ():
        is_known = label in closings.by_subject or label in closings.holders
        if not is_known and (terms := before.terms.get(model_of(label))):
            closings.close(label, EARLIER_RELEASE, unlimited(terms))
    for model, terms in before.of_models.items():
        closings.lift(model, [Closing(host, terms)])


def take_published(closings: Closings, version: bytes) -> None:
    """Before 0.5.0 no terms were kept for builds. What one last published as its model's file stands in."""
    try:
        interface = msgspec.msgpack.decode(version, type=Interface)
    except msgspec.DecodeError:
        return
    unguarded = [each for each in (*interface.inputs, *interface.parameters) if not each.guarded]
    terms = Terms(
        customers=(EVERYONE,) if interface.customers is None else interface.customers,
        parameters=tuple(each.name for each in interface.parameters),
        outputs=tuple(each.name for each in interface.outputs),
        paths=tuple(each.name for each in unguarded if each.type == "String"),
        binaries=tuple(each.name for each in unguarded if each.type == "Binary"),
        scouts=interface.scouts,
    )
    label = f"{interface.name}/{interface.sha256}"
    closings.lift(label, list(closings.by_subject.get(label, ())))
    closings.close(label, EARLIER_RELEASE, terms)
    closings.forget_oldest()
