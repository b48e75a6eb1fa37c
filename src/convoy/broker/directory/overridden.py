"""Reads what overrides left in the directory, each time that it is read. Releases after 0.6.0 have none.

An override let a cluster go on after it had lost entries. Those may have been revocations or closings. So it
ended the tokens and invitations made before it, and closed every model until its supplier reopened it.
"""

from convoy.broker.directory.batch_records import BatchRecords
from convoy.broker.directory.closings import Closing, Closings
from convoy.broker.directory.entries import LossesSettled, MetricsToken, TokenMade
from convoy.broker.directory.identities import Identities
from convoy.wire.messages.access_policy import Statement, Terms, model_of

_HOLD = Closing("a loss of the brokers' data", Terms())  # that text stands in a host's place


def hold_all(closings: Closings) -> None:
    for subject in sorted({*closings.holders, *closings.by_subject}):
        closings.close(subject, *_HOLD)


def release(closings: Closings, statement: Statement) -> None:
    """Ends the hold on what the host reopens, and on the builds of those models that it keeps."""
    for subject, known in (statement.reopened | statement.released).items():
        model = model_of(subject) or subject
        for each in subject, model, *(label for label in statement.builds if model_of(label) == model):
            made = closings.by_subject.get(each, {}).get(_HOLD)
            if made and made.position <= known:  # or the host had not heard of the override
                closings.lift(each, [_HOLD])


def settle(directory: BatchRecords, entry: LossesSettled) -> None:
    directory.settled_overrides = entry.overrides
    directory.is_retention_suspended |= directory.retention_overrides < entry.overrides
    for batch in directory.batches:  # any end may have been undone
        directory.running_time.forget(batch)
    for batch in directory.backlogs.keys() - directory.seals.keys():
        directory.backlogs[batch].forget_ends()


def end_secrets(
    waivers: int, identities: Identities, tokens: dict[str, TokenMade], metrics_token: MetricsToken | None
) -> MetricsToken | None:
    """Those that were made before so many overrides had given up data. Gives any metrics token left."""
    for token, invitation in identities.invitations.items():
        if invitation.waivers < waivers:
            identities.withdraw(token)
    for token in [token for token, made in tokens.items() if made.waivers < waivers]:
        del tokens[token]
    return metrics_token if metrics_token and (metrics_token.waivers or 0) >= waivers else None
