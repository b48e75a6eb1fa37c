"""The plans: each is a workload, a fleet and its faults."""

import dataclasses


@dataclasses.dataclass
class Plan:
    name: str
    mix: dict  # workload: (scenarios, steps). See workloads.py
    lanes: tuple  # each makes faults of these groups, beside the others
    tuned: bool = True  # scouts and exact_state; otherwise the defaults
    open_runs: int = 30
    brokers: int = 3
    replicas: int = 3
    sites: int = 1
    witness: bool = True
    hosts: int = 3
    gap_s: float = 4.0
    loops: bool = True  # a third of the `open` scenarios keep one
    solo: bool = False  # one fault at a time, for recovery times
    cancels: bool = True
    flips: bool = (
        True  # a flipped disk lacks data until it is emptied, which shields the other brokers' disks
    )
    partition_s: float = 0.0  # how long each lasts, if not by lot
    settings: dict = dataclasses.field(default_factory=dict)  # for every supplier
    scoutless: float = 0.1
    most_rows: int = 4_000_000  # bounds the disk
    extras: dict = dataclasses.field(default_factory=dict)  # oddity: its share of the scenarios. See odd.py
    others: bool = False  # a colleague and a second customer
    patience_s: float = 20.0  # after the faults, until runs that still go on are cancelled
    large_batches: int = 0  # which are paused, resumed and cancelled
    last_batch_runs: int = 600  # the others have 600
    same_names: bool = False  # each batch has the names of the last, changed or not
    burst_gap_s: float = 0.0  # submissions come only this often, so that links rest between
    archives: bool = False  # two folders
    banded: bool = False  # scenarios have [coupling]
    pauses: bool = False  # of batches under way
    restores_images: bool = False  # or its record fails
    competitor: bool = False  # a second company, which runs the same scenarios


NIGHT = {"night": (7, 2000), "hard": (3, 1000), "open": (4, 12000), "delayed": (2, 8000)}
LOCKSTEP = {"night": (5, 1000), "open": (6, 2000), "delayed": (3, 2000)}
HEAVY = {"heavy": (6, 5000), "open": (3, 20000)}
# So that short runs get snapshots, of their models' own state.
SNAPSHOTS = {"recovery_target_s": 1, "link_mbit_s": 8000, "defaults.images": False}
STORM = ("brokers", "hosts", "hosts", "stores")
MEANING = {
    "table": 0.6,
    "resolution": 0.5,
    "stop": 0.4,
    "ender": 0.25,
    "failing": 0.2,
    "checks": 0.8,
    "stamps": 0.5,
}
IMAGES = SNAPSHOTS | {"defaults.images": True}
CHAINS = {"open": (13, 9000), "delayed": (3, 9000), "night": (4, 1500)}
ODD_STORM = ("brokers", "hosts", "hosts", "stores+odd+late")
PLANS = {
    plan.name: plan
    for plan in [
        Plan("endings", CHAINS, ODD_STORM, extras=MEANING, others=True, hosts=2, open_runs=24),
        Plan(
            "endings-loops",
            {"night": (14, 3000)},
            ODD_STORM,
            extras=MEANING | {"stop": 0.6, "ender": 0.4, "failing": 0.3},
            hosts=2,
            open_runs=16,
        ),
        Plan(
            "endings-defaults",
            {"open": (16, 1200), "night": (4, 600)},
            ODD_STORM,
            tuned=False,
            extras=MEANING | {"licensed": 0.3},
            others=True,
            hosts=2,
        ),
        Plan(
            "own-states",
            {"open": (14, 16000)},
            ("costly", "costly", "hosts", "stores+odd", "brokers"),
            extras=MEANING | {"costly": 0.4, "flawed": 0.7, "stamps": 0},
            settings=SNAPSHOTS,
            hosts=2,
            open_runs=4,
            gap_s=4,
            cancels=False,
            scoutless=0,
        ),
        Plan(
            "flawed",
            {"open": (14, 30000)},
            ("costly", "outages"),
            extras={"flawed": 1, "checks": 1, "stop": 0.4, "ender": 0.3, "table": 0.5},
            settings=SNAPSHOTS,
            hosts=3,
            open_runs=3,
            gap_s=4,
            scoutless=0,
        ),
        Plan(
            "seats",
            {"open": (14, 4000), "night": (3, 800)},
            ("brokers", "hosts", "hosts", "odd"),
            hosts=3,
            open_runs=16,
            extras={"seated": 0.7, "licensed": 0.4, "costly": 0.3, "table": 0.5, "checks": 0.3},
            settings=SNAPSHOTS,
        ),
        Plan(
            "seats-links",
            {"open": (14, 4000)},
            ("links", "brokers+hosts", "hosts"),
            hosts=3,
            open_runs=12,
            extras={"seated": 0.8, "costly": 0.6, "checks": 0.3},
        ),
        Plan(
            "slow",
            {"open": (12, 4000), "night": (4, 1000)},
            ("brokers+hosts", "hosts+odd"),
            hosts=2,
            open_runs=16,
            gap_s=7,
            extras={"slow": 0.4, "licensed": 0.4, "table": 0.5, "checks": 0.5},
        ),
        Plan(
            "solo-slow",
            {"open": (6, 4000), "night": (6, 2500)},
            ("brokers+hosts",),
            hosts=2,
            open_runs=12,
            gap_s=16,
            solo=True,
            extras={"slow": 0.4},
        ),
        Plan(
            "late",
            {"open": (12, 1500)},
            ("late", "late", "brokers"),
            hosts=2,
            open_runs=30,
            gap_s=2,
            others=True,
            extras={"table": 0.6, "checks": 0.6},
        ),
        Plan(
            "tables",
            {"open": (14, 3000)},
            ("members", "disks", "brokers", "hosts+late"),
            brokers=6,
            hosts=2,
            open_runs=40,
            gap_s=3,
            extras={"table": 1, "checks": 0.6, "stop": 0.3},
        ),
        Plan(
            "long",
            {"open": (12, 1500)},
            ("long", "outages+late", "hosts"),
            brokers=5,
            hosts=2,
            open_runs=8,
            gap_s=9,
            most_rows=2_500_000,
            extras={"table": 1, "checks": 0.6, "stamps": 0.5},
        ),  # it needs --seconds 400
        Plan(
            "thin",
            {"open": (8, 3000), "night": (4, 800)},
            ("brokers", "hosts", "odd"),
            hosts=2,
            open_runs=8,
            gap_s=7,
            settings={"link_mbit_s": 1},
            extras=MEANING,
        ),
        Plan(
            "give-up",
            {"open": (12, 3000), "night": (3, 1500)},
            ("give-up", "hosts"),
            hosts=2,
            open_runs=20,
            gap_s=6,
            extras=MEANING,
        ),
        Plan(
            "full",
            {"open": (12, 3000)},
            ("full", "full", "outages"),
            hosts=2,
            open_runs=20,
            most_rows=1_500_000,
            extras={"table": 0.6, "checks": 0.6},
        ),
        Plan(
            "two-disks",
            {"open": (12, 3000)},
            ("two disks", "hosts"),
            hosts=2,
            open_runs=20,
            gap_s=8,
            extras={"table": 0.6, "checks": 0.6, "stop": 0.3},
        ),
        Plan(
            "power",
            {"open": (12, 3000)},
            ("power", "disks", "hosts"),
            hosts=2,
            open_runs=20,
            flips=False,
            others=True,
            extras=MEANING,
        ),
        Plan(
            "coupling",
            {"open": (10, 4000), "delayed": (2, 4000), "night": (4, 1000)},
            ODD_STORM,
            extras=MEANING | {"coupling": 1},
            hosts=2,
            open_runs=20,
        ),
        Plan(
            "bands",
            {"night": (5, 2000), "delayed": (1, 3000)},
            ODD_STORM,
            extras={"resolution": 0.3, "stop": 0.4, "checks": 0.6, "coupling": 0.4, "pure": 0.5},
            hosts=2,
            open_runs=8,
            scoutless=0.0,
            banded=True,
            pauses=True,
            archives=True,
        ),
        Plan(
            "coupling-defaults",
            {"open": (12, 1200), "night": (3, 600)},
            ODD_STORM,
            tuned=False,
            extras=MEANING | {"coupling": 1},
            hosts=2,
        ),
        Plan(
            "images",
            {"open": (10, 8000)},
            ("costly+costly supplier", "hosts+stores", "brokers"),  # a lone loss is met by a stand-in
            restores_images=True,
            gap_s=7,
            tuned=False,
            settings=IMAGES,
            hosts=2,
            open_runs=6,
            cancels=False,
            extras={"hoarder": 1, "coupling": 0.6, "table": 0.5, "checks": 0.6, "stop": 0.3},
            loops=False,
        ),
        Plan(
            "images-few",  # few runs and few faults, so that restored runs finish
            {"open": (6, 8000)},
            ("costly+costly supplier",),
            restores_images=True,
            gap_s=12,
            tuned=False,
            settings=IMAGES,
            hosts=2,
            open_runs=3,
            cancels=False,
            extras={"hoarder": 1, "checks": 0.6},
            loops=False,
            patience_s=180,
        ),
        Plan(
            "images-loops",
            {"open": (8, 4000), "night": (4, 1500)},
            ODD_STORM,
            settings=IMAGES,
            hosts=2,
            open_runs=12,
            extras=MEANING | {"hoarder": 0.6, "coupling": 0.5},
        ),
        Plan(
            "sites",
            {"open": (12, 3000)},
            ("sites", "outages+late", "hosts"),
            brokers=6,
            sites=3,
            hosts=2,
            open_runs=24,
            gap_s=6,
            extras=MEANING | {"coupling": 0.5},
        ),
        Plan(
            "site-night",
            {"night": (10, 3000)},
            ("sites in turn",),
            brokers=9,
            sites=3,
            hosts=1,
            open_runs=24,
            gap_s=8,
            solo=True,
            cancels=False,
            scoutless=0,
        ),
        Plan(
            "deltas",
            {"open": (8, 6000)},
            ("costly+moves+costly supplier", "moves+stores", "brokers"),
            restores_images=True,
            gap_s=5,
            tuned=False,
            settings=IMAGES,
            hosts=3,
            open_runs=6,
            cancels=False,
            extras={"hoarder": 1, "ballast": 1, "checks": 0.6},
            patience_s=90,
            loops=False,
        ),
        Plan(
            "drivers",
            {"open": (8, 4000), "night": (4, 1500)},
            ("drivers", "drivers+driver storms", "brokers+hosts"),
            gap_s=3,
            settings=IMAGES,
            hosts=2,
            open_runs=16,
            extras=MEANING | {"hoarder": 0.3, "coupling": 0.5},
        ),
        Plan(
            "stopped-drivers",
            {"open": (6, 4000), "night": (3, 1500)},
            ("stopped drivers", "stopped drivers"),
            settings={"defaults.hang_timeout_s": 3},
            gap_s=10,
            hosts=1,
            open_runs=12,
            cancels=False,
        ),
        Plan("runners", {"open": (8, 4000)}, ("runners",), hosts=1, open_runs=24, gap_s=5),
        Plan(
            "campaign",
            {"tiny": (3, 8)},
            ("any broker", "brokers", "hosts"),
            gap_s=8,
            hosts=2,
            extras={"marked": 1},
            large_batches=3,
        ),
        *(
            Plan(name, {"tiny": (3, 8)}, lanes, hosts=2, flips=False, extras={"marked": 1}, large_batches=3)
            for name, lanes in [("campaign-power", ("power", "disks")), ("campaign-restores", ("two disks",))]
        ),
        Plan(
            "nights",
            {"night": (3, 3000)},
            ("brokers+crawl", "hosts+drivers"),
            gap_s=6,
            hosts=2,
            open_runs=8,
            same_names=True,
            extras={"resolution": 0.5, "checks": 0.5, "stop": 0.3},
        ),
        Plan(
            "resting",
            {"open": (6, 800)},
            ("outages", "hosts", "hosts"),
            brokers=12,
            gap_s=9,
            hosts=2,
            open_runs=12,
            burst_gap_s=24,
            extras={"seated": 0.4, "checks": 0.3},
        ),
        Plan(
            "crawl",
            {"open": (8, 4000), "night": (4, 1500)},
            ("crawl", "hosts+brokers"),
            gap_s=5,
            hosts=2,
            open_runs=12,
            extras={"seated": 0.4, "checks": 0.5, "stop": 0.3},
        ),
        *(
            Plan(
                name,
                {"open": (5, 1200), "tiny": (4, 2500)},
                lanes,
                brokers=brokers,
                hosts=1,
                open_runs=16,
                gap_s=5,
                archives=True,
                extras={"table": 0.6, "failing": 0.15, "checks": 0.7},
            )
            for name, brokers, lanes in [
                ("archive", 3, ("archives", "outages", "late+hosts")),
                ("archive-power", 3, ("archives", "power", "disks")),
                ("archive-members", 4, ("archives", "members+rotate", "disks")),
                ("archive-restores", 3, ("archives+rotate", "two disks")),
                ("archive-give-up", 3, ("archives+rotate", "give-up")),
            ]
        ),
        Plan(
            "pure",
            {"tiny": (5, 8000)},
            ("costly+hosts", "hosts+stores+moves", "brokers"),
            tuned=False,
            open_runs=8,
            competitor=True,
            extras={"pure": 1},
        ),
        Plan(
            "shares",
            {"open": (5, 5000), "night": (2, 2000)},
            ("outages+hosts", "hosts+shares"),
            hosts=2,
            open_runs=14,
            gap_s=9,
            pauses=True,
            competitor=True,
            settings={"cores": 1},
            extras={"pure": 0.6, "seated": 0.4, "checks": 0.5, "stop": 0.3, "stamps": 0.4},
        ),
        Plan(
            "rotate",
            {"open": (6, 3000), "night": (2, 1000)},
            ("rotate", "brokers+members", "hosts"),
            hosts=2,
            open_runs=12,
            gap_s=7,
            extras={"checks": 0.5},
        ),
        Plan(
            "teams",
            {"tiny": (4, 1500), "open": (3, 2000)},
            ("sites in turn",),
            brokers=24,
            sites=3,
            hosts=1,
            open_runs=24,
            gap_s=8,
            solo=True,
        ),
        Plan(
            "teams-campaign",
            {"tiny": (3, 8)},
            ("sites",),
            brokers=24,
            sites=3,
            hosts=1,
            gap_s=8,
            extras={"marked": 1},
            large_batches=3,
        ),
        Plan(
            "crowd",  # of 32 runs or more on each broker
            {"pair": (4, 500)},
            ("outages", "hosts", "hosts"),
            hosts=2,
            open_runs=260,
            gap_s=9,
            scoutless=0.8,
            settings={"cores": 32},
            extras={"checks": 0.3},
            patience_s=60,
        ),
        Plan(
            "backlog",  # hosts hold runs back, and scouts take turns
            {"pair": (3, 60)},
            ("any broker", "hosts"),
            gap_s=10,
            hosts=2,
            settings={"cores": 1},
            extras={"marked": 1},
            large_batches=3,
            last_batch_runs=1100,
            competitor=True,
        ),
        Plan(
            "open-loops",  # their models' own states are restored
            {"pair": (10, 5000)},
            ("costly", "hosts+outages"),
            hosts=3,
            open_runs=8,
            gap_s=12,
            cancels=False,
            scoutless=0,
            settings=SNAPSHOTS,
            extras={"costly": 0.7, "flawed": 0.5, "checks": 0.5},
            patience_s=60,
        ),
        Plan("storm", NIGHT, STORM),
        Plan("defaults", LOCKSTEP, STORM, tuned=False, open_runs=40),
        Plan(
            "five",
            NIGHT | {"ring": (3, 6000)},
            ("brokers", "disks", "hosts", "stores"),
            brokers=5,
            replicas=5,
            gap_s=3,
        ),
        Plan(
            "heavy",
            HEAVY,
            ("hosts", "hosts", "stores", "brokers"),
            open_runs=20,
            gap_s=7,
            settings=SNAPSHOTS,
            scoutless=0,
        ),
        Plan(
            "snapshots",
            {"open-heavy": (3, 60000), "open": (2, 60000)},
            ("hosts", "hosts", "stores", "brokers"),
            open_runs=12,
            gap_s=6,
            settings=SNAPSHOTS,
            most_rows=3_000_000,
        ),
        Plan(
            "restores",
            {"open-heavy": (3, 60000)},
            ("hosts", "hosts", "brokers"),
            open_runs=8,
            gap_s=8,
            cancels=False,
            settings=SNAPSHOTS,
            most_rows=3_000_000,
        ),
        Plan("disks", {"open": (12, 3000)}, ("disks", "disks", "brokers"), open_runs=60, hosts=2, gap_s=2),
        Plan(
            "solo", {"night": (10, 6000)}, ("brokers+hosts",), open_runs=20, gap_s=7, solo=True, scoutless=0
        ),
        Plan(
            "members",
            {"open": (12, 3000), "night": (3, 1000)},
            ("members", "disks", "brokers", "hosts"),
            brokers=4,
            open_runs=50,
            hosts=2,
        ),
        Plan("wipes", {"open": (12, 3000)}, ("disks", "disks"), open_runs=40, hosts=2, gap_s=1, flips=False),
        Plan(
            "links",
            {"open": (9, 3000), "night": (2, 1000)},
            ("links", "links", "brokers+hosts"),
            open_runs=20,
            hosts=2,
            gap_s=3,
        ),
        Plan(
            "no-witness",
            {"costly": (4, 3000), "open": (9, 4000)},
            STORM,
            witness=False,
            open_runs=20,
            gap_s=5,
            settings=SNAPSHOTS,
        ),
        Plan("hundred", {"open": (18, 3000), "ring": (2, 3000)}, STORM, open_runs=100, brokers=5),
        Plan(
            "solo-defaults",
            {"night": (10, 2500)},
            ("brokers+hosts",),
            tuned=False,
            open_runs=20,
            gap_s=7,
            solo=True,
        ),
        Plan(
            "solo-links",
            {"night": (6, 2500)},
            ("links",),
            tuned=False,
            open_runs=12,
            hosts=2,
            gap_s=8,
            solo=True,
            partition_s=20,
        ),
        Plan(
            "solo-packs",
            {"open-heavy": (3, 180000)},
            ("pack",),
            open_runs=3,
            gap_s=14,
            solo=True,
            cancels=False,
            settings={"link_mbit_s": 200},
            most_rows=6_000_000,
        ),
        Plan(
            "solo-packs-defaults",
            {"open-heavy": (3, 180000)},
            ("pack",),
            tuned=False,
            open_runs=3,
            gap_s=14,
            solo=True,
            cancels=False,
            most_rows=6_000_000,
        ),
        Plan(
            "solo-heavy",
            {"heavy": (3, 60000)},
            ("pack",),
            open_runs=3,
            cancels=False,
            gap_s=10,
            solo=True,
            scoutless=0,
        ),
    ]
}
