"""`convoy compare`."""

from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING, Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, table
from convoy.client.api import Client
from convoy.client.base.wording import count
from convoy.client.compare.tolerances import by_pattern
from convoy.text import listed

if TYPE_CHECKING:
    from convoy.client.compare.comparison import Change, Comparison, Difference

_AMOUNT = "[PATTERN=]X"
_SHOWN = 15
_VALUE_CHARACTERS = 40


def compare(
    before: Annotated[
        str | None,
        typer.Argument(help="A run or batch [default: the newest earlier batch with like-named runs]."),
    ] = None,
    after: Annotated[str | None, typer.Argument(help="A run or batch [default: last].")] = None,
    signals: options.Signals = None,
    abs_tol: Annotated[
        list[str] | None, typer.Option(metavar=_AMOUNT, help="Allow this distance, as in 0.01 or '5 mV'.")
    ] = None,
    rel_tol: Annotated[
        list[str] | None,
        typer.Option(metavar=_AMOUNT, help="And this share of the earlier value: 1e-4, 0.1%."),
    ] = None,
    time_tol: Annotated[
        list[str] | None, typer.Option(metavar=_AMOUNT, help="Let values come so many seconds early or late.")
    ] = None,
    exit_code: Annotated[
        bool, typer.Option("--exit-code", help="Exit with 1 unless all are identical or within tolerance.")
    ] = False,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Show which models, settings, verdicts and figures changed, and where and how far the results differ.

    The runs of two batches are paired by name. `previous` as BEFORE is the run or batch before AFTER.
    Each tolerance may be repeated, for other signals. Without one, bits must be equal.
    """
    from convoy.client.compare.comparison import ALIKE

    with Client(profile) as client:
        after = "last" if after is None else after
        if before in (None, "previous"):
            first = client.status(after)[0]
            if after == "last" or after not in (first.id, first.name):
                before, after = client.batch_before(first.batch), first.batch
            else:
                before, after = client.run_before(first).id, first.id
        comparisons = client.compare(
            before,
            after,
            signals=signals or (),
            abs_tol=by_pattern(abs_tol or ()),
            rel_tol=by_pattern(rel_tol or ()),
            time_tol=by_pattern(time_tol or ()),
        )
    if as_json:
        print_json({"before": before, "after": after, "runs": comparisons})
    elif len(comparisons) == 1:
        _show_pair(comparisons[0], tolerant=bool(abs_tol or rel_tol or time_tol))
    else:
        verdicts = Counter(each.verdict for each in comparisons)
        say(
            f"{before} → {after}: {', '.join(f'{n} {verdict}' for verdict, n in verdicts.items())}", bold=True
        )
        _show_batches(comparisons)
    if exit_code and any(each.verdict not in ALIKE for each in comparisons):
        raise typer.Exit(1)


def _value(value: object) -> str:
    text = repr(value)
    return text if len(text) <= _VALUE_CHARACTERS else text[: _VALUE_CHARACTERS - 1] + "…"


def _section(headings: Sequence[str], rows: Sequence[Sequence[object]]) -> None:
    if rows:
        say()
        table(headings, rows[:_SHOWN], indent="  ")
    if len(rows) > _SHOWN:
        say(f"  and {len(rows) - _SHOWN:,} more; --json has them all")


def _changes(heading: str, changes: Sequence["Change"]) -> None:
    _section([heading, "before", "after"], [[c.what, c.before or "-", c.after or "-"] for c in changes])


def _show_pair(pair: "Comparison", tolerant: bool) -> None:
    say(f"{pair.name} ({pair.before} → {pair.after}): {pair.verdict}", bold=True)
    for caveat in pair.caveats:
        say(f"  {caveat}", colour="yellow")
    if pair.differences:
        first = pair.differences[0]
        name = first.element.name if first.element else first.signal
        say(f"  The first difference is in {name}, at step {first.step:,} ({first.time_s:g} s).")
    if pair.redefined:
        say(f"  The type, shape, unit or items of {listed(pair.redefined)} have changed.")
    elif pair.rows and not pair.differences:
        say(f"  What both have is the same, bit for bit: {count(pair.rows, 'row')}.")
    _changes("unit", pair.models)
    _changes("interface", pair.interfaces)
    _changes("setting", pair.changes)
    _changes("outcome", pair.outcomes)
    _section(
        ["signal", ">from step", "before", "after", ">rows", ">by at most", ">moved", "tolerance"],
        [
            [
                *(d.signal, f"{d.step:,}", _value(d.before), _value(d.after), f"{d.rows:,}"),
                *(_largest(d), _share(d), _outside(d) if tolerant else None),
            ]
            for d in sorted(pair.differences, key=lambda each: not each.rows_outside)
        ],
    )


def _largest(difference: "Difference") -> str | None:
    return None if difference.largest is None else f"{difference.largest:.3g} {difference.unit or ''}".strip()


def _share(difference: "Difference") -> str:
    return f"{float(f'{100 * difference.moved:.2g}'):g}%"


def _outside(difference: "Difference") -> str:
    if difference.step_outside is None:
        return "within"
    return f"{count(difference.rows_outside, 'row')} outside, from step {difference.step_outside:,}"


def _show_batches(comparisons: Sequence["Comparison"]) -> None:
    from convoy.client.compare.comparison import ranked

    builds = Counter(pair for each in comparisons for pair in {(c.before, c.after): 0 for c in each.models})
    _section(
        ["model before", "model after", ">runs"],
        [[before or "-", after or "-", runs] for (before, after), runs in builds.most_common()],
    )
    _changes("interface", [change for each in comparisons for change in each.interfaces])
    settings = Counter(change.what for each in comparisons for change in each.changes)
    _section(["changed", ">runs"], settings.most_common())
    outcomes = [(each, change) for each in ranked(comparisons) for change in each.outcomes]
    _section(
        ["name", "verdict before", "verdict after"],
        [[each.name, c.before, c.after] for each, c in outcomes if c.what == "verdict"],
    )
    by_what: dict[str, list[tuple[str, str | None, str | None]]] = {}
    for each, change in (pair for pair in outcomes if pair[1].what != "verdict"):
        by_what.setdefault(change.what, []).append((each.name, change.before, change.after))
    _section(
        ["changed", ">runs", "such as", "before", "after"],
        [[what, len(found), *found[0]] for what, found in by_what.items()],
    )
    _section(
        ["name", "before", "after", "result", ">moved", "most in", ">by", "first difference", "new models"],
        [_batch_row(each) for each in ranked(comparisons) if each.verdict != "identical"],
    )
    _section(["name", "caveat"], [[each.name, text] for each in ranked(comparisons) for text in each.caveats])


def _batch_row(pair: "Comparison") -> list[object]:
    furthest = pair.furthest
    size = [_share(furthest), furthest.signal, _largest(furthest)] if furthest else [None] * 3
    first = next((f"{d.signal} at {d.time_s:g} s" for d in pair.differences), None)
    models = dict.fromkeys(change.after.partition(" ")[0] for change in pair.models if change.after)
    return [pair.name, pair.before, pair.after, pair.verdict, *size, first, listed(models, 3)]
