#!/usr/bin/env python3
"""Checks Convoy's promises from outside: records clients while nodes fail, and judges the records.

Exit status 0 if every promise held. The last line is a summary. With PYTHONPATH=tests:

    python -m rig --list                                          # the plans
    python -m rig --once --plans coupling images --load 0.5 --dir D
    python -m rig.judge D/images-123                              # judge a kept record again

Each plan takes 3 to 5 minutes, and three cores at that load. Its record is kept if it breaks a rule, or if no
run finished. The rule "others go on" wants a rising `saved_step`, or `computed_step` where a model may have
only one instance, so starved cores break it. The rule "a run starts and ends once" can break if a host and a
master fail together (bug 2263), or if a unit both meets a fault and moves for another reason.

It leaves out unsynced writes, hanging disks, S3, wrong clocks, upgrades, input clocks and widening.
"""

import argparse
import dataclasses
import json
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from rig import judge, workloads
from rig.clients import Clients, Record
from rig.faults import Nemesis
from rig.fleet import ARCHIVES, ENDED, Fleet, write_fleet
from rig.more_rules import batch_of
from rig.plans import PLANS

now = time.monotonic
STUCK_S = 90  # with every fault healed, a run that saves nothing for so long is stuck


def wind_down(clients, record, patience_s):
    """Waits for the runs to end. Those that are still saving after `patience_s` are cancelled, to bound
    the time."""
    began, moved, moving = now(), {}, set()
    while True:
        answer = clients.list_all(None, "closer")
        going = [run for run in answer.get("runs", ()) if run[2] not in ENDED]
        if answer["outcome"] == "ok" and not answer["stale"] and not going:
            return
        for batch in clients.large if now() - began > patience_s else ():
            clients.cancel(None, "closer", batch)
        for id, _, _state, saved, *_ in going:
            if id not in moved or (saved is not None and saved != moved[id][0]):
                moving.update([id] if id in moved and moved[id][0] is not None else [])
                moved[id] = saved, now()
            if now() - began > patience_s and id in moving:
                clients.cancel(None, "closer", id)
        if (
            now() - max([began, *(t for _, t in moved.values())]) > STUCK_S
            or now() - began > patience_s + 3 * STUCK_S
        ):
            record.add(
                "stuck", t0=began, t1=now(), text=f"{len(going)} runs: {going[:3]} {answer.get('text', '')}"
            )
            return
        time.sleep(0.5)


def inspect(fleet, clients):
    """What is amiss with hosts and brokers, given 30 s to settle."""
    deadline = now() + 30
    while True:
        hosts = clients.call(
            "hosts",
            None,
            "closer",
            lambda client: {
                "amiss": [
                    f"{h.name}: {h.units} units, connected {h.connected}"
                    for h in client.hosts()
                    if h.units or not h.connected
                ]
            },
        )
        brokers = [f"{name} is {state}" for name in clients.members if (state := fleet.health(name)) != "up"]
        if not (hosts.get("amiss", True) or brokers) or now() > deadline:
            return {"hosts": hosts.get("amiss", ["no answer"]), "brokers": brokers}
        time.sleep(1)


def look_into_archives(fleet, record, listed, known):
    """Gives them 40 s to hold the runs that are listed, and no batch without one."""
    deadline = now() + 40
    while True:
        fleet.prune()
        damaged, sound = map(fleet.archived, ARCHIVES)
        held = {batch_of(run) for run in {*damaged, *sound} & known}
        if (listed <= set(sound) and held <= set(map(batch_of, listed))) or now() > deadline:
            return record.add("archives", t0=now(), damaged=damaged, sound=sound)
        time.sleep(1)


def make_record(plan, seed, seconds, folder):
    suppliers, facts, secrets = workloads.build(folder, plan, seed)
    write_fleet(
        folder,
        suppliers,
        plan.brokers,
        plan.replicas,
        plan.witness,
        plan.sites,
        plan.archives,
        hosts=plan.hosts,
        **({"scouts": True, "exact_state": True} if plan.tuned else {}),
        **{"cores": 4} | plan.settings,
    )
    record = Record(folder / "record.jsonl")
    with Fleet(folder) as fleet:
        if "links" in plan.lanes:
            fleet.insert_splitter()
        if "full" in plan.lanes:
            fleet.shrink_disks("700m")
        for company, name in [("korvath", "colleague"), ("rival", "rival")] * plan.others:
            fleet.enrol(company, name)
        if plan.competitor:
            fleet.enrol("rival", "rival")
        record.add("facts", t0=now(), unix=time.time(), seed=seed, plan=dataclasses.asdict(plan), **facts)
        clients = Clients(fleet, record, facts, plan, seed)
        nemesis = Nemesis(fleet, clients, record, plan, seed)
        clients.start()
        time.sleep(6)
        nemesis.start()
        try:
            time.sleep(seconds)
            nemesis.heal()
            clients.submitting = False
            wind_down(clients, record, plan.patience_s)
            clients.stop()
            wind_down(clients, record, patience_s=0)  # a request that was under way may have added runs
            inspect(fleet, clients)
            listed = clients.list_all(None, "closer").get("runs", ())
            for run in listed if plan.restores_images else ():
                clients.status(None, "closer", [run[0]], full=True)
            for at in range(0, len(listed), 50) if plan.large_batches else ():  # for their moves
                clients.status(None, "closer", [run[0] for run in listed[at : at + 50]], full=True)
            if plan.archives:
                ids = {run[0] for run in listed}
                look_into_archives(fleet, record, ids, clients.runs.keys())
                nemesis.forget_caches()
                inspect(fleet, clients)
            for index, run in enumerate(listed):
                if clients.large and run[3] == -1 and index % 25:  # a thousand empty results would take long
                    continue
                via = clients.members[index % len(clients.members)]
                if plan.extras:
                    clients.report(via, "closer", clients.runs[run[0]], False, timeout_s=20.0)
                for _ in range(3):  # a damaged broker may have to exit and refill first
                    if (
                        clients.fetch(via, "closer", clients.runs[run[0]], run[2] != "finished")["outcome"]
                        != "unavailable"
                    ):
                        break
                else:
                    if (
                        clients.fetch(
                            None, "closer", clients.runs[run[0]], True, op="final rows", timeout_s=20.0
                        )["outcome"]
                        != "ok"
                    ):
                        break
            amiss = inspect(fleet, clients)
            logs = {
                name: path.read_text().splitlines()
                if (path := folder / "site" / f"{name}.log").exists()
                else []
                for name in ("stale", "seats", "stamps", "starts")
            }
            record.add("models", t0=now(), **logs)
            record.add("audit", t0=now(), copies=fleet.copies(now() - time.time()))
            record.add("keys", t0=now(), intermediates=fleet.intermediates())
            for name in clients.members:
                clients.list_all(name, "closer", op="final list")
        finally:
            clients.done.set()
            nemesis.stop()
            clients.close()
        fleet.do("kill", *fleet.named("broker"))
        searched, leaks = fleet.leaks(folder.glob("v*/models/*/*.fmu"), secrets)
    record.add("inspection", t0=now(), searched=searched, leaks=leaks, tracebacks=fleet.tracebacks(), **amiss)


def has_own_mounts():
    try:
        return os.readlink("/proc/self/ns/mnt") != os.readlink(f"/proc/{os.getppid()}/ns/mnt")
    except OSError:
        return False


def list_plans():
    for plan in PLANS.values():
        notes = (
            [f"{plan.brokers} brokers"] * (plan.brokers != 3)
            + ["default settings"] * (not plan.tuned)
            + ["no witness"] * (not plan.witness)
        )
        notes += (
            ["one fault at a time"] * plan.solo
            + ["other people"] * plan.others
            + [name for name, share in plan.extras.items() if share]
        )
        notes += {"long": ["NEEDS --seconds 400"], "full": ["NEEDS unshare --mount"]}.get(plan.name, [])
        print(
            f"{plan.name:20} {', '.join(plan.mix):28} faults: {', '.join(plan.lanes)}"
            + f"; with: {', '.join(notes)}" * bool(notes)
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="of the first record; default: a new one"
    )
    parser.add_argument(
        "--minutes", type=float, default=15, help="no record is begun that would end much later"
    )
    parser.add_argument(
        "--plans", nargs="+", choices=PLANS, metavar="PLAN", default=list(PLANS), help="taken in turn"
    )
    parser.add_argument("--seconds", type=float, default=90, help="of faults in each record")
    parser.add_argument(
        "--load", type=float, default=1, help="scales the open runs and the rows, for small machines"
    )
    parser.add_argument("--dir", type=Path, help="default: a temporary folder")
    parser.add_argument("--list", action="store_true", help="show the plans, and exit")
    parser.add_argument("--once", action="store_true", help="one record of each plan, whatever --minutes is")
    parser.add_argument(
        "--lean", action="store_true", help="of a record that breaks a rule, keep no broker's disk"
    )
    parser.add_argument("--keep", action="store_true", help="keep records that hold, too")
    args = parser.parse_args()
    if args.list:
        return list_plans()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("promises: stopped"))
    if "full" in args.plans and not has_own_mounts():
        print("The plan `full` is left out: it mounts disks, so it needs `unshare --mount python ...`")
        if not (plans := [name for name in args.plans if name != "full"]):
            return 2
        args.plans = plans
    root = (args.dir or Path(tempfile.mkdtemp(prefix="promises-"))).resolve()
    deadline, verdicts = now() + 60 * args.minutes, []
    seconds = args.seconds if args.once else min(args.seconds, max(20, 60 * args.minutes - 50))
    while len(verdicts) < len(args.plans) if args.once else not verdicts or now() + seconds + 45 < deadline:
        plan, seed = PLANS[args.plans[len(verdicts) % len(args.plans)]], args.seed + len(verdicts)
        plan = dataclasses.replace(
            plan,
            open_runs=max(3, round(plan.open_runs * args.load)),
            most_rows=int(plan.most_rows * args.load),
        )
        folder = root / f"{plan.name}-{seed}"
        make_record(plan, seed, seconds, folder)
        verdicts.append(judge.Judge(folder).verdict())
        (root / f"{folder.name}.json").write_text(json.dumps(verdicts[-1]))
        judge.show(verdicts[-1])
        if verdicts[-1]["violations"]:
            print(f"  kept in {folder}", flush=True)
            for bulk in [
                *folder.glob("fleet/nodes/*/data" if args.lean else "fleet/nodes/[!b]*/data"),
                folder / "fleet" / "vaults",
                *folder.glob("backup-*"),
                folder / "first-disks",
            ]:
                shutil.rmtree(bulk, ignore_errors=True)
        elif args.keep:
            for bulk in [
                *folder.glob("fleet/nodes/*/data"),
                folder / "fleet" / "vaults",
                *folder.glob("backup-*"),
                folder / "first-disks",
            ]:
                shutil.rmtree(bulk, ignore_errors=True)
        else:
            shutil.rmtree(folder)
    judge.show_times(verdicts)
    counts = sum((Counter(verdict["counts"]) for verdict in verdicts), Counter())
    broken = Counter(violation["rule"] for verdict in verdicts for violation in verdict["violations"])
    broken += sum((Counter(verdict["admitted"]) for verdict in verdicts), Counter())
    if not (args.dir or args.keep or any(verdict["violations"] for verdict in verdicts)):
        shutil.rmtree(root)
    rules = "; ".join(f"{rule} ({n})" for rule, n in broken.items())
    print(
        f"{'BROKEN ' + rules if broken else 'All promises held'}: seed {args.seed}, "
        f"{len(verdicts)} records, {counts['faults']} faults, {counts['answers']:,} answers, "
        f"{counts['rows']:,} rows compared"
    )
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
