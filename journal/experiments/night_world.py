# Runs at commit 572dd92, where it is bench/night_world.py.
"""A batch of real FMUs on a fake clock, on hosts whose cores and links are finite.

python bench/night_world.py --runs 20 --steps 12000 --slowdown 2     # CPU is short
python bench/night_world.py --runs 6 --steps 3000 --link-mbit-s 1    # voltcell's link is short

The fleet is the night's, in proportion. A host's cores are shared evenly among the workers that have work.
--rules takes the ways of giving way that lost. See journal/scout-window.md.
"""

import argparse
import math
from statistics import median

import msgspec
from convoy.examples import night
from convoy.examples.write import make
from convoy.host.base.worker_messages import Create
from convoy.master import forecasts, scouting, window
from convoy.scenario.read.file import load
from convoy.wire.formats.records import Kind
from support.loaded import Cores

import scout_world
from scout_world import Bench, prepared

FRAMING_BYTES = 50  # of WebSocket, TLS and TCP, for each message


def none_last():
    forecasts._LAST_MARGIN = math.inf


def worst_pace():
    """Runs give way to the worst of the latest paces, be it that of a run which is giving way."""
    none_last()
    window._RECOVERY_S, window._GAP_KEPT = -1.0, 0.8
    scouting.Scouting._mean_steps_per_s = lambda self: 0.0


RULES = {
    "package": lambda: None,
    "worst-pace": worst_pace,
    "none-last": none_last,
    "none-spare": lambda: setattr(window, "_SPARE", 0.0),
}


class Worker(scout_world.Worker):
    busy = False

    def __init__(self, host, events):
        super().__init__(host, events)
        self.world, self.cores = host.world, host.cores

    def send(self, message):
        super().send(message)
        if isinstance(message, Create):
            self.group.step_cost_s *= self.world.slowdown

    def _work(self):
        if self.events is None or self.busy:
            return
        before_s = self.group.busy_s
        self.stepper.work()
        answers, self.answers[:] = self.answers[:], []
        if answers:
            self.busy = True
            cpu_s = self.group.busy_s - before_s + self.world.exchange_s
            self.cores.run(cpu_s, lambda: self._answer(answers))

    def _answer(self, answers):
        self.busy = False
        super()._answer(answers)


class Host(scout_world.Host):
    worker_type = Worker

    def __init__(self, world, name, supplier, cores, line):
        round_trip_s = night.SUPPLIERS[supplier].round_trip_ms / 1000
        super().__init__(
            world, name, world.suppliers[supplier], round_trip_s, cores=cores, memory_bytes=1 << 32
        )
        self.cores, self.line = world.pool or Cores(world, cores), line

    def carry(self, message, deliver):
        """A line holds its bytes a second, and the time until which each way is taken."""
        data, now_s, way = msgspec.msgpack.encode(message), self.world.now_s, deliver == self.receive
        self.world.traffic["bytes"] += len(data) + FRAMING_BYTES
        self.line[way] = max(self.line[way], now_s) + (len(data) + FRAMING_BYTES) / self.line["bytes_per_s"]
        self.world.after(self.line[way] - now_s + self.round_trip_s / 2, deliver, data)


class Night(Bench):
    slowdown, exchange_s, tick_s = 1.0, 0.0, 0.05
    pool = None  # cores that all the hosts share

    def add_hosts(self, share, link_mbit_s):
        for supplier in self.suppliers:
            full = night.SUPPLIERS[supplier]
            capped = link_mbit_s and supplier == "voltcell"
            line = {True: 0.0, False: 0.0, "bytes_per_s": link_mbit_s * 125_000 if capped else math.inf}
            for number in range(math.ceil(full.hosts * share)):
                name, cores = (
                    f"{supplier}-{number}",
                    min(full.cores, math.ceil(full.hosts * full.cores * share)),
                )
                self.hosts[name] = Host(self, name, supplier, cores, line)

    def _tick(self):
        self.masters.tick(self.now_s, self.now_s)
        self.after(self.tick_s, self._tick)

    def night(self, example, scouts):
        self.run(2)
        for number, scenario in enumerate(example.scenarios):
            file = self.folder / f"night-{number}.toml"
            file.write_text(scenario.text(example.steps))
            self.submit(load(file)[0], self.interfaces, scouts=scouts)
        self.until(lambda: all(log.last(Kind.END) for log in self.logs), limit_s=math.inf)
        return [log.status() for log in self.logs]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=20)
    parser.add_argument("--steps", type=int, default=12_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--slowdown", type=float, default=1.0, help="of every model")
    parser.add_argument("--exchange-ms", type=float, default=0.4, help="of a host's CPU, for each answer")
    parser.add_argument("--host-cores", type=float, help="that all the hosts share, instead of their own")
    parser.add_argument("--link-mbit-s", type=float)
    parser.add_argument(
        "--tick-ms", type=float, default=50, help="over 54, the broker counts as short of CPU"
    )
    parser.add_argument("--no-scouts", action="store_true")
    parser.add_argument("--rules", choices=RULES, default="package")
    options = parser.parse_args()
    RULES[options.rules]()
    example = make("night", options.runs, options.steps, options.seed)
    with prepared(example) as arguments:
        world = Night(*arguments)
        world.pool = options.host_cores and Cores(world, options.host_cores)
        world.tick_s = options.tick_ms / 1000
        world.slowdown, world.exchange_s = options.slowdown, options.exchange_ms / 1000
        world.add_hosts(options.runs / night.NIGHT_RUNS, options.link_mbit_s)
        runs = world.night(example, not options.no_scouts)
    assert all(run.state == "finished" for run in runs)
    seconds = {run.name: run.ended_at - run.started_at for run in runs}
    last = sorted(seconds, key=seconds.get)[-3:]
    batch_s = max(run.ended_at for run in runs) - min(run.started_at for run in runs)
    busiest = max(world.hosts.values(), key=lambda host: host.cores.busy_s / host.cores.count)
    print(
        f"the batch {batch_s:.1f} s, the median run {median(seconds.values()):.1f} s;"
        f" last: {', '.join(f'{name} {seconds[name]:.0f} s' for name in last)};"
        f" scouts {world.traffic['scout_s']:.0f} s of CPU, links {world.traffic['bytes'] / 1e6:.0f} MB;"
        f" {busiest.name} {busiest.cores.busy_s / busiest.cores.count / batch_s:.0%} busy;"
        f" {sum(bool(loop.scouts_off) for run in runs for loop in run.loops)} loops ended without scouts;"
        f" {sum(len(run.moves) for run in runs)} units moved"
    )


if __name__ == "__main__":
    main()
