"""`python -m bench NAME [OPTION...]`, from the root of a checkout. `NAME --help` gives its method."""

import importlib
import signal
import sys

BENCHMARKS = {
    "vehicles": "steps a round trip and scout steps a step, for single vehicles 60 ms away",
    "night": "an example's whole batch on one machine: time, CPU, bytes and memory",
    "lockstep": "the steady pace and the CPU of a step of exactly wired runs, beside their floors",
    "campaign": "a study of many short runs: time, CPU a run, processes, and its commands",
    "fair": "a colleague's run behind a busy batch, and what two companies get for their shares",
    "backlog": "what a batch of 100,000 waiting runs costs the brokers, and a colleague",
    "tiny": "what a run costs whatever its length: a lone one's time, and the CPU of one in a batch",
    "deployed": "the same on separate machines: time, CPU, scout bytes, the slowest runs and pauses",
    "meter": "records where one of those machines' time goes",
    "timetable": "the phases of such a batch, what each party's cores did, and its last runs",
    "pace": "the runs a second of a very large batch, on separate machines",
    "commands": "how long an engineer's commands and the dashboard take on a cluster",
    "morning": "how long the evening's and the morning's commands take: report, judging again, compare",
    "branches": "how soon a what-if from an earlier run takes a new step, and what sharing saves a batch",
    "peers": "Convoy beside HELICS, and loops with declared delays",
    "gainless": "what scouts cost a loop that they cannot help",
    "models": "what a step of each stand-in model costs",
    "instances": "what it costs to confine an instance, with 300 that bind one port",
    "exchange": "what a host spends on each guess and its answer, apart from its models",
    "brokers": "the steps that brokers save each second when they are the limit",
    "idle": "the CPU and bytes of an idle broker, among many brokers and hosts",
    "balance": "how evenly hosts share uneven units, and how runs leave a slow host",
    "sibling": "how much faster the runs of a saturated host go once an idle one joins",
    "standstill": "how long runs save nothing on overloaded hosts",
    "recovery": "how long runs pause when a host or a link fails, and what snapshots cost",
    "images": "how long a run pauses when a host dies late, and its units are restored from images",
    "crowded": "how long runs pause when one of two hosts with 300 instances each dies",
    "heir": "how long runs pause when one busy host must take over another's units",
    "takeover": "how long runs pause when a broker is killed, cut off or paused",
    "slow": "how soon the runs of a slow broker regain their pace",
    "sites": "how long runs and submissions pause when a whole site of brokers is lost",
    "near": "a batch whose suppliers are nearer to one site than to the others",
    "archive": "how long ended batches take to reach an archive, and to be read from it",
    "years": "a broker's memory and restart after a million ended runs",
    "soak": "each kind of model at full length and at ten times that: rows, time, memory and disks",
    "release": "small batches that an earlier release can run too, to compare two",
    "upgrade": "a rolling upgrade from an earlier release, with runs under way",
}

if __name__ == "__main__":
    name = sys.argv[1] if sys.argv[1:] else "--help"
    if name not in BENCHMARKS:
        print(__doc__, "", *(f"  {each:11} {summary}" for each, summary in BENCHMARKS.items()), sep="\n")
        sys.exit(0 if name in ("-h", "--help") else f"\nThere is no benchmark {name}.")
    sys.argv[:2] = [f"python -m bench {name}"]
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that fleets are stopped
    importlib.import_module(f"bench.{name}").main()
