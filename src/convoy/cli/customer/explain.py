"""`convoy explain`."""

import os
import time
from collections import Counter
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, table
from convoy.client.api import Client
from convoy.client.base.wording import count, duration
from convoy.client.progress.forecast import Basis, Forecast, Hop, RunForecast
from convoy.errors import Refused
from convoy.text import listed

_BASES: dict[Basis, str] = {
    "measured": "from its own pace",
    "earlier runs": "from what scouts gained in earlier runs of this loop",
    "model": "from round trips and step costs",
    "guess": "a guess from the kind of its loops, as only a run shows what scouts gain",
}


def explain(
    subjects: Annotated[
        list[str],
        typer.Argument(metavar="FILE... | RUN | BATCH", help="Scenario files, or what was submitted."),
    ],
    delay_steps: Annotated[
        int | None, typer.Option(min=2, metavar="N", help="Say what a declared delay of N steps would save.")
    ] = None,
    no_scouts: options.NoScouts = False,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Forecast the finish, and say what limits it and what would help. It never changes a scenario."""
    with Client(profile) as client:
        if len(subjects) > 1 or subjects[0].endswith(".toml") or os.path.exists(subjects[0]):
            forecast = client.forecast(subjects, scouts=not no_scouts, delay_steps=delay_steps)
        elif no_scouts:
            raise Refused("--no-scouts applies to scenario files, not to runs that are already submitted")
        else:
            forecast = client.explain(subjects[0], delay_steps=delay_steps)
    if as_json:
        print_json(forecast)
    else:
        show_forecast(forecast)


def show_forecast(forecast: Forecast) -> None:
    slowest = forecast.runs[0]
    subject = slowest.name if len(forecast.runs) == 1 else count(len(forecast.runs), "run")
    if forecast.remaining_s is None or forecast.finish_at is None:
        say(f"{subject}: no forecast", bold=True)
    elif slowest.run and not forecast.remaining_s:
        say(f"{subject}: ended", bold=True)
    else:
        day = "%a " if forecast.remaining_s > 12 * 3600 else ""
        at = time.strftime(f"{day}%H:%M", time.localtime(min(forecast.finish_at, 2**35)))
        when = f"left, until {at}" if slowest.run else f"if submitted now, until {at}"
        between = None if forecast.reason or slowest.basis == "measured" else _range(forecast.runs)
        about = f"about {duration(forecast.remaining_s)}" + (f" ({between})" if between else "")
        say(f"{subject}: {about} {when}", bold=True)
    if forecast.reason:
        say(f"  {forecast.reason}", colour="yellow")
    if len(forecast.runs) > 1:
        say()
        causes = Counter((run.cause, listed(run.suppliers)) for run in forecast.runs)
        table([">runs", "limited by", "at"], ([n, *cause] for cause, n in causes.most_common(8)), indent="  ")
        say()
        say(f"The slowest is {slowest.name}" + (f" ({slowest.run})" if slowest.run else ""), bold=True)
    _show_run(slowest)


def _range(runs: list[RunForecast]) -> str | None:
    """How long the slowest of the runs may take, if guesses leave that open."""
    hoped_s = max(run.hoped_s or run.total_s for run in runs)
    feared_s = max(run.feared_s or run.total_s for run in runs)
    return f"from {duration(hoped_s)} to {duration(feared_s)}" if feared_s > 1.2 * hoped_s else None


def _show_run(run: RunForecast) -> None:
    say(f"  The whole run takes {duration(run.total_s)}: {_BASES[run.basis]}.")
    if between := _range([run]):
        say(f"  Such loops take {between}, and the worst gain nothing.")
    if run.lockstep_s > 1.2 * run.total_s:
        say(f"  Without scouts it would take {duration(run.lockstep_s)}.")
    say(f"  The limit is {run.reason}.")
    if run.remedy:
        say(f"  {run.remedy}")
    if run.may_gain_by_coupling:
        say("  If its models have adaptive solvers, `[coupling]` makes it faster, but not exact.")
    if run.cycle and not run.limit:  # with scouts, the slowest cycle in lockstep may not matter at all
        say()
        say(f"The limiting loop holds {', '.join(run.units)}. Its slowest cycle:", bold=True)
        for index, hop in enumerate(run.cycle):
            _show_hop(hop, "┌─▶" if index == 0 else "│  ", "└──" if hop is run.cycle[-1] else "│  ")
    if run.savings:
        _show_savings(run)


def _show_savings(run: RunForecast) -> None:
    say()
    say("A delay can change the results wholly, so declare only one that the real system has:", bold=True)
    for saving in run.savings:
        effect = f"the run takes {duration(saving.total_s)}, which saves {duration(saving.saved_s)}"
        say(f"  delay_steps = {saving.delay_steps} ({duration(saving.delay_s)}) on {saving.where}")
        say(f"    {listed(saving.connections)}")
        say(f"    {effect if saving.saved_s else 'is not sure to save anything'}")


def _show_hop(hop: Hop, head: str, tail: str) -> None:
    link = hop.connection
    timing = (("delay", link.delay_steps), ("sampled every", link.sample_steps))
    declared = "".join(f", {word} {steps} steps" for word, steps in timing if steps > 1)
    declared += ", in the same step" * (link.delay_steps == 0) + ", averaged" * link.average
    costs = f"{duration(hop.round_trip_s)} round trip, {duration(hop.step_cost_s)} a step"
    say(f"  {head} {listed(hop.units)} at {hop.supplier} ({costs})")
    say(f"  {tail}   {link.source} → {link.target}{declared}")
