"""Measures the runs a second of a very large batch, on a cluster that is already there, and checks a sample.

python -m bench pace PROFILE DIR                    # DIR is a `campaign` example
python -m bench pace PROFILE DIR --cases 100000     # or holds plain scenarios, which are varied
python -m bench pace PROFILE DIR --check BATCH --fault-at UNIX_TIME

After --seconds the batch is paused. No run may have failed, and each case must be there once. The sample has
--checked runs each of the slowest, of those that were under way at the fault, and of all that have finished.
"""

import random
import time
from collections import Counter
from pathlib import Path
from statistics import median

from bench import backlog, campaign
from bench.support import Fleet, arguments, first_difference
from convoy.client.api import Client, load_scenarios
from convoy.errors import Unavailable
from convoy.wire.messages.status import ENDED, RunStatus

_LOOK_S = 5.0


def follow(client: Client, batch: str, began_s: float, seconds: float) -> None:
    looked_s, finished = time.monotonic(), 0
    while looked_s - began_s < seconds:
        time.sleep(_LOOK_S)
        asked_s = time.monotonic()
        try:
            reply = client.statuses([batch], brief=True, summary=True)
        except Unavailable as error:
            print(f"no status: {error}")
            continue
        states = sum((Counter(each.counts) for each in reply.unlisted), Counter(r.state for r in reply.runs))
        pace = (states["finished"] - finished) / (asked_s - looked_s)
        print(
            f"{asked_s - began_s:.0f} s: {pace:.1f} a second;",
            f"{dict(sorted(states.items()))}; status took {time.monotonic() - asked_s:.1f} s",
        )
        looked_s, finished = asked_s, states["finished"]
        if states.keys() <= ENDED:
            return
    client.pause(batch)


def sample(done: list[RunStatus], count: int, fault_at: float) -> set[str]:
    took_s = {run.id: (run.ended_at or 0) - (run.started_at or 0) for run in done}
    hit = [run.id for run in done if (run.started_at or 0) < fault_at < (run.ended_at or 0)]
    print(f"a run: median {median(took_s.values()):.1f} s, most {max(took_s.values()):.1f} s")
    drawn = (id for ids in (hit, list(took_s)) for id in random.sample(ids, min(count, len(ids))))
    return {*sorted(took_s, key=took_s.__getitem__)[-count:], *drawn}


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("profile", type=Path)
    parser.add_argument("folder", type=Path, metavar="DIR")
    parser.add_argument("--cases", type=int, help="without scouts; only every 600th can be checked")
    parser.add_argument(
        "--mixed", action="store_true", help="shuffle the studies' runs, which else go in turn"
    )
    parser.add_argument("--seconds", type=float, default=float("inf"))
    parser.add_argument("--check", metavar="BATCH", help="only check this batch")
    parser.add_argument("--checked", type=int, default=12)
    parser.add_argument("--fault-at", type=float, default=0)
    options = parser.parse_args()
    files = sorted(options.folder.glob("scenarios/*.toml"))
    fleet, began_s = Fleet(options.folder, files, deployed_profile=options.profile), time.monotonic()
    scenarios = load_scenarios(files)
    if options.cases:
        varied = (backlog.cases(each, options.cases // len(files)) for each in scenarios)
        scenarios = [case for turn in zip(*varied, strict=True) for case in turn]
    elif options.mixed:
        random.Random(0).shuffle(scenarios)
    with Client(options.profile) as client:
        if not (batch := options.check):
            batch = client.submit(scenarios, scouts=not options.cases, cold=True).batch
            print(f"batch {batch} was accepted after {time.monotonic() - began_s:.1f} s")
            follow(client, batch, began_s, options.seconds)
        began_s, runs = time.monotonic(), client.status(batch, brief=True)
        print(f"every status: {time.monotonic() - began_s:.1f} s")
        if failed := [run for run in runs if run.state == "failed"]:
            raise SystemExit(f"{len(failed)} runs failed, such as {failed[0].id}: {failed[0].error}")
        if [run.name for run in runs] != [each.name for each in scenarios]:
            raise SystemExit("the runs are not those that were submitted")
        done = [
            run for run in runs if run.state == "finished" and (run.name == "case-0" or not options.cases)
        ]
        chosen = sample(done, options.checked, options.fault_at)
        if options.cases:
            references = [fleet.reference(file) for file in files]
            for at, run in ((at, run) for at, run in enumerate(runs) if run.id in chosen):
                if difference := first_difference(client.result(run).table(), references[at % len(files)]):
                    raise SystemExit(f"{run.id} differs from the reference: {difference}")
        else:
            began_s, reports = time.monotonic(), client.report(batch).runs
            print(f"report: {time.monotonic() - began_s:.1f} s")
            campaign.check(fleet, reports, [run for run in reports if run.id in chosen])
    print(f"{len(chosen)} of {sum(run.state == 'finished' for run in runs):,} results equal the reference")
