"""Small models with one oddity each, and the dressing that puts them, tables, stops and checks into the
examples' scenarios."""

import json
import random
import re
import tomllib
from pathlib import Path

import fmpy
import numpy as np
from support.lab import Lab, var

SEATS, FLAWED_BUILDS = 3, 14
SWAPPED = "rotorwerk/meter"  # the model that its supplier replaces in mid-run
STATE_MARK = "a model's own state: 5e1c77b0a94d"  # in the binary and in every state of these models
SUPPLIERS = {
    name: {"hosts": 3, "round_trip_ms": ms, "models": f"models/{name}"}
    for name, ms in (("osprey", 30), ("petrel", 50))
}
TOP = r"""
#include <dirent.h>
#include <fcntl.h>
#include <time.h>
#define SITE "%s"
#define REAL (!getenv("PROMISES_ORACLE"))
static int stale;
static double clock_s(void) {
    struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + 1e-9 * t.tv_nsec;
}
static void note(const char *file, const char *line) {
    int fd = open(file, O_WRONLY | O_APPEND | O_CREAT, 0644);
    if (fd >= 0) { write(fd, line, strlen(line)); close(fd); }
}
/* When a live process began, as pids are soon used again; else 0. */
static long born(int pid) {
    char path[64], text[900] = "";
    sprintf(path, "/proc/%%d/stat", pid);
    int fd = open(path, O_RDONLY);
    if (fd < 0) return 0;
    read(fd, text, sizeof text - 1); close(fd);
    char *end = strrchr(text, ')');
    if (!end || end[2] == 'Z' || end[2] == 'X') return 0;
    for (int field = 2; field < 22; field++) end = strchr(end + 1, ' ');
    return atol(end);
}
/* One file for each live instance, named PID BORN ADDRESS HOST. */
static void seat_name(Model *m, char *path) {
    char *mounts = NULL; size_t size;  /* only they tell a confined instance whose folder it has */
    FILE *file = fopen("/proc/self/mountinfo", "r");
    getdelim(&mounts, &size, 0, file); fclose(file);
    char *host = strstr(mounts, "/nodes/") + 7;
    *strchr(host, '/') = 0;
    sprintf(path, SITE "/seats/%%d %%ld %%p %%s", getpid(), born(getpid()), m, host);
}
static int count_seats(char *line) {
    DIR *folder = opendir(SITE "/seats");
    int n = 0;
    line += sprintf(line, "%%.3f", clock_s());
    for (struct dirent *e; (e = readdir(folder));)
        if (e->d_name[0] != '.' && born(atoi(e->d_name)) == atol(strchr(e->d_name, ' ')))
            n++, line += sprintf(line, " %%s", strrchr(e->d_name, ' ') + 1);
    strcpy(line, "\n");
    closedir(folder);
    return n;
}
"""
PASS = [var("u", 1, "input", 0), var("y", 2, "output"), var("at", 3, "parameter", 0)]
FOLLOW = "R[2] = R[1] + 1e-9 * (m->s.k % 7);"


def build_model(folder, model, variables, fmi=2, **options):
    """FMPy wants every function of the standard, so those that the lab lacks are added, and give an error."""
    (supplier, name), lab = model.split("/"), Lab(folder)
    header = (Path(fmpy.__file__).with_name("c-code") / f"fmi{fmi}Functions.h").read_text()
    rest = "".join(
        f"__attribute__((weak)) int {function}(void) {{ return 3; }}\n"
        for function in re.findall(r"FullName\((fmi\d\w+)\)", header)
    )
    options["new"] = f'strcpy((char *)&R[20], "{STATE_MARK}");' + options.get("new", "")
    options["leave"] = "R[2] = R[1];" + options.get("leave", "")
    lab.fmu(name, variables, fmi, supplier=supplier, link=[lab.write("build/rest.c", rest)], **options)


def build_meter(folder, version):
    """The two builds differ a little. It also gives the results an Int32 and a Boolean, and takes a
    Boolean."""
    variables = [
        *PASS[:2],
        var("rises", 1, "output", kind="Integer"),
        var("rising", 2, "output", kind="Boolean"),
        var("rose", 3, "input", 0, kind="Boolean"),
    ]
    build_model(
        folder,
        SWAPPED,
        variables,
        edit=lambda text: text.replace('<Boolean  start="0"', '<Boolean start="false"'),
        step=f"N[1] += N[3]; N[2] = R[1] > R[5]; R[5] = R[1]; R[2] = R[1] * (1 + {version}e-4);",
    )


def add_meter(spec):
    """Puts the meter between the motor's heat and whatever takes it, and lets a second one count when
    that rose."""
    if wires := [wire for wire in spec["connections"] if wire["from"] == "motor.heat"]:
        for wire in wires:
            wire["from"] = "meter.y"
        spec["units"] |= {"meter": {"model": SWAPPED}, "counter": {"model": SWAPPED}}
        spec["connections"] += [
            {"from": "motor.heat", "to": "meter.u"},
            {"from": "meter.rising", "to": "counter.rose"},
        ]


def build_models(folder, extras):
    """Each passes `u` on to `y`, and does its odd thing only if the parameter `at` is set, which no probe
    does."""
    (site := folder / "site" / "seats").mkdir(parents=True)

    def model(name, supplier, fmi=2, variables=PASS, step="", **snippets):
        build_model(
            folder,
            f"{supplier}/{name}",
            variables,
            fmi,
            top=TOP % site.parent,
            step=FOLLOW + step,
            **snippets,
        )

    model("slow", "osprey", leave="if (REAL) usleep(R[3] * 1e6);")
    model("licensed", "osprey", 3, new='if (REAL && !access(SITE "/no-licence", F_OK)) return NULL;')
    model(
        "seated",
        "osprey",
        free="if (m->hidden) unlink(m->text);",
        leave=f"""if (REAL && R[3]) {{
        char line[4000]; seat_name(m, m->text); note(m->text, ""); m->hidden = 1;
        /* A worker may just be dying. */
        if (count_seats(line) > {SEATS}) {{ usleep(300000); count_seats(line); }}
        note(SITE "/seats.log", line); }}""",
    )
    model(
        "marked",
        "osprey",
        leave="""if (REAL && R[3]) {
        char line[80]; sprintf(line, "%.3f %.0f\\n", clock_s(), R[3]); note(SITE "/starts.log", line); }""",
    )
    model(
        "ender",
        "petrel",
        3,
        step="if (R[3] && m->s.k == R[3]) *ends = true; if (R[3] && m->s.k > R[3]) return 3;",
    )
    model("erring", "petrel", step="if (R[3] && m->s.k == R[3]) return 3;")
    model("nan", "petrel", 3, step="if (R[3] && m->s.k == R[3]) R[2] = NAN;")
    model(
        "crashing",
        "petrel",
        step="if (R[3] && m->s.k == R[3]) { if (!REAL) return 3; *(volatile int *)0 = 1; }",
    )
    burn = "if (REAL) for (volatile int i = 0; i < 500000; i++) {}"
    model("costly", "petrel", step=burn + "R[5] += 1e-6 * (R[1] - R[5]); R[2] += R[5];")
    for build in range(FLAWED_BUILDS * ("flawed" in extras)):  # a build that is caught gets no more snapshots
        model(
            f"flawed{build}",
            "petrel",
            step=burn
            + f"if (R[3]) m->hidden += {build + 1}e-7; if (R[3] && m->s.k >= R[3]) R[2] += m->hidden;",
        )
    for supplier in SUPPLIERS:
        model("echo", supplier, step="R[2] = 0.01 * R[1] + sin(0.01 * m->s.k);")
    stamps = [*PASS, var("tick", 4, "input", 0), var("tock", 5, "output")]
    for supplier in SUPPLIERS:  # `at` is the delay with which it must hear its twin's step number
        model(
            "stamp",
            supplier,
            variables=stamps,
            leave="""if (REAL && R[3]) {  /* now, as a scout that opens a file is ended */
                stale = open(SITE "/stale.log", O_WRONLY | O_APPEND | O_CREAT, 0644);
                if (stale < 0) abort(); note(SITE "/stamps.log", ".\\n"); }""",
            step="""R[5] = m->s.k;
            if (REAL && R[3] && R[4] != fmax(m->s.k - R[3], 0)) {
                char line[200]; sprintf(line, "%.3f step %ld got %.17g\\n", clock_s(), m->s.k, R[4]);
                write(stale, line, strlen(line)); }""",
        )


def build_contained_models(folder, has_ballast):
    """These share no path and make no system call, so they can have images."""
    # Its outputs hang on its time, its step's length and every input that it ever had.
    mix = "R[5] = 0.999 * R[5] + h * (R[1] + R[4]) + 1e-3 * t; R[2] = R[1] + 1e-9 * sin(R[5]);"
    for fmi in 2, 3:
        build_model(
            folder,
            f"heron/mixer{fmi}",
            [*PASS, var("bias", 4, "input", 0.5), var("sum", 5, "output")],
            fmi,
            step=mix,
        )
    # These two read no environment, so they begin pure. One takes in random bytes, once, at step `at`.
    burn = "for (volatile int j = 0; j < 150000; j++) {}" + mix
    draw = """if (R[3] && m->s.k == R[3]) {
        struct timespec c;
        getrandom(&c, sizeof c, 0);
        R[5] += c.tv_nsec % 1000000007; }"""
    for name, step in ("pure", burn), ("fickle", burn + draw):
        variables = [*PASS, var("sum", 5, "output")]
        top = "#include <time.h>\n#include <sys/random.h>"
        build_model(folder, f"heron/{name}", variables, step=step, top=top)
    # Its state is in a global, the heap and libc's generator. One build cannot save; the other saves none
    # of those. The first reads its environment, so its images serve only second copies. The other is pure.
    hoard = """
        if (!IS_HURRIED) for (volatile int j = 0; j < 500000; j++) {}
        double **cell = &cells[m->s.k % 64], *fresh = malloc(8 + lrand48() % 5000);
        *fresh = drand48() + R[1]; total = 0.999 * total + (*cell ? **cell : 0);
        free(*cell); *cell = fresh; R[5] = total; R[2] = R[1] + 1e-9 * sin(total);"""
    fill = ""
    if has_ballast:  # 12 MB of noise, of which each step changes a word and reads another
        fill = "for (int j = 0; j < WORDS; j++) ballast[j] = drand48();"
        hoard = "total += ballast[lrand48() % WORDS]; ballast[lrand48() % WORDS] += total;" + hoard
    for saves in 0, 1:
        build_model(
            folder,
            f"heron/hoarder{saves}",
            [*PASS, var("total", 5, "output")],
            2 + saves,
            xml={"saves": bool(saves)},
            step=hoard.replace("IS_HURRIED", "0" if saves else 'getenv("PROMISES_ORACLE")'),
            top="#define WORDS 1500000\nstatic double total, *cells[64]"
            + ", ballast[WORDS]" * has_ballast
            + ";",
            new="total = 0; memset(cells, 0, sizeof cells); srand48(7);" + fill,
        )


def couple(spec, rng, insert):
    """Gives units their own steps, and adds delays of 0, means, periods and events."""
    steps, wires, units = round(spec["stop"] / spec["step"]), spec["connections"], spec["units"]
    spec["events"] = []
    for n in range(rng.randint(2, 4)):
        every = rng.choice([1, 2, 4, 5, 10])
        insert(name := f"mixer{n}", f"heron/mixer{rng.choice([2, 3])}", 0, step=every / 100)
        if every > 1 and rng.random() < 0.6:
            wires[-1]["average"] = True
        elif rng.random() < 0.4:
            wires[-1]["sample_steps"] = rng.choice([2, 3, 7])
        if rng.random() < 0.3:
            wires[-1].update(factor=1.0001, offset=1e-5, resolution=1e-6)
        for _ in range(rng.randrange(4)):
            at, target = (
                rng.choice([0, rng.randrange(steps - 20), rng.randrange(steps - 20)]),
                rng.choice(["u", "bias"]),
            )
            event = {
                "input": f"{name}.{target}",
                "at": at / 100,
                "add" if target == "u" else rng.choice(["set", "add"]): rng.random() / 1000,
            }
            spec["events"].append(
                event | ({"until": rng.randint(at + every, steps) / 100} if rng.random() < 0.6 else {})
            )
    for name in sorted(units.keys() & {"weather", "route", "cabin"}):
        if rng.random() < 0.5:
            units[name]["step"] = rng.choice([0.02, 0.05])
    order = [*spec.get("tables", ()), *rng.sample(list(units), len(units))]
    for wire in wires:
        producer, consumer = (order.index(wire[end].split(".")[0]) for end in ("from", "to"))
        if producer < consumer and "delay_steps" not in wire and rng.random() < 0.5:
            wire["delay_steps"] = 0


def text_of(spec):
    def value(v):
        return (
            "{ " + ", ".join(f"{k} = {value(x)}" for k, x in v.items()) + " }"
            if isinstance(v, dict)
            else json.dumps(v)
        )

    lines = [f"{key} = {value(spec[key])}" for key in ("step", "stop", "coupling") if key in spec]
    for kind in "tables", "units", "stops", "checks", "figures":
        for name, entry in spec.get(kind, {}).items():
            lines += [f"[{kind}.{name}]", *(f"{k} = {value(v)}" for k, v in entry.items())]
    for kind in "connections", "events":
        for entry in spec.get(kind, ()):
            lines += [f"[[{kind}]]", *(f"{k} = {value(v)}" for k, v in entry.items())]
    return "\n".join(lines) + "\n"


def dress(path, index, extras, is_real, seed):
    """Rewrites a scenario. `extras` gives each oddity's share of the scenarios."""
    spec, rng = tomllib.loads(path.read_text()), random.Random(f"{seed}/{path.stem}")
    steps, wires, units = round(spec["stop"] / spec["step"]), spec["connections"], spec["units"]
    real = [
        wire
        for wire in wires
        if is_real(units[wire["from"].split(".")[0]]["model"], wire["from"].split(".")[1])
    ]
    chosen = {name for name, share in extras.items() if rng.random() < share}

    def insert(name, model, at, **more):
        wire = rng.choice(real)
        units[name] = {"model": model, "parameters": {"at": at}, **more}
        wires.append({"from": wire["from"], "to": f"{name}.u"})
        wire["from"] = f"{name}.y"

    if "table" in chosen and any(wire["from"] == "route.speed" for wire in wires):
        table = path.with_name(f"cycle-{steps}.csv")
        speeds = 9 - 9 * np.cos(np.arange(steps + 1) / 900) + 0.001 * (np.arange(steps + 1) % 13)
        table.write_text(
            "time,speed\n" + "".join(f"{k / 100},{v!r}\n" for k, v in enumerate(speeds.tolist()))
        )
        spec["tables"] = {"cycle": {"file": table.name, "interpolation": "hold", "units": {"speed": "m/s"}}}
        for wire in wires:
            wire["from"] = "cycle.speed" if wire["from"] == "route.speed" else wire["from"]
    if "resolution" in chosen:
        share = rng.choice([0.4, 1.0])
        for wire in real:
            if rng.random() < share:
                wire["resolution"] = rng.choice([2.0**-20, 1e-6, 1e-4])
            if rng.random() < 0.1:
                wire.update(factor=1.0001, offset=1e-5)
    late = rng.randrange(steps // 3, steps)
    for name, at in ("slow", rng.choice([10, 10, 20, 30])), ("licensed", 1), ("seated", 1), ("marked", 0):
        if name in chosen:
            insert(name, f"osprey/{name}", at)
    if "seated" in chosen and rng.random() < 0.3:
        insert("seated2", "osprey/seated", 1)
    if "ender" in chosen:
        insert("ender", "petrel/ender", late, may_end=True)
    if "failing" in chosen:
        insert(
            "failing",
            f"petrel/{rng.choice(['erring', 'nan', 'crashing'])}",
            late + rng.choice([0, 1, -300, 200]),
        )
    if "costly" in chosen:
        insert("costly", "petrel/costly", 1)
    if "flawed" in chosen:
        insert(
            "flawed", f"petrel/flawed{index % FLAWED_BUILDS}", int(steps * rng.uniform(0.7, 0.95))
        )  # it shows from then on
    if "hoarder" in chosen:
        insert("hoarder", f"heron/hoarder{index % 2}", 1)
    if "pure" in chosen:
        insert("pure", "heron/pure", 0)
    if "coupling" in chosen:
        couple(spec, rng, insert)
    if "stamps" in chosen:
        delay = 400 if path.stem.startswith(("open", "delayed")) else 1
        for name, supplier in zip(("stamp1", "stamp2"), SUPPLIERS, strict=False):
            insert(name, f"{supplier}/stamp", delay) if delay == 1 else units.update(
                {name: {"model": f"{supplier}/stamp", "parameters": {"at": delay}}}
            )
        wires += [
            {"from": f"stamp{a}.tock", "to": f"stamp{3 - a}.tick", "delay_steps": delay} for a in (1, 2)
        ]
    path.write_text(text_of(spec))
    return chosen


def draw_rules(rng, rows, measures, prefix=""):
    """Checks and figures whose limits lie among the values that these rows take."""
    columns = list(measures)
    lively = [i for i in range(len(columns)) if len(np.unique(rows[:, i])) > len(rows) // 2]
    checks, figures = {}, {}
    lively = lively or [0]

    def rule():
        entry = {"signal": columns[i := rng.choice(lively)]}
        values = rows[:, i]
        alike = [j for j in lively if j != i and measures[columns[j]] == measures[columns[i]]]
        if alike and rng.random() < 0.3:
            entry["minus"], values = columns[j := rng.choice(alike)], values - rows[:, j]
        if rng.random() < 0.4:
            entry["from"] = rng.randrange(len(rows)) / 100
        if rng.random() < 0.3:
            entry["to"] = (
                entry.get("from", 0) + rng.randrange(len(rows) - round(entry.get("from", 0) * 100)) / 100
            )
        return entry, np.sort(values)

    for n in range(3):
        entry, values = rule()
        loose = rng.random() < 0.7
        for key, at in rng.sample(
            [("min", 0 if loose else len(values) // 20), ("max", -1 if loose else -len(values) // 20)],
            rng.randint(1, 2),
        ):
            entry[key] = float(values[at])
        if (
            rng.random() < 0.4
            and (longer := rng.choice([0.01, 0.3, 2]))
            < entry.get("to", len(rows) / 100) - entry.get("from", 0) - 0.02
        ):
            entry["longer_than"] = longer  # one that could never fail is refused
        checks[f"{prefix}c{n}"] = entry
    for take in "min", "max", "final", "mean", "rms", "integral", "crossing":
        entry, values = rule()
        figures[f"{prefix}{take}"] = (
            entry
            | {"take": take}
            | ({rng.choice(["above", "below"]): float(rng.choice(values))} if take == "crossing" else {})
        )
    return {"checks": checks, "figures": figures}


def add_limits(path, chosen, rows, measures, seed):
    """Adds a stop, checks and figures, now that the rows are known. Gives other rules too, for `report
    --checks`."""
    spec, rng, columns = (
        tomllib.loads(path.read_text()),
        random.Random(f"{seed}/{path.stem}/limits"),
        list(measures),
    )
    if "stop" in chosen:
        at = rng.randrange(len(rows) // 3, len(rows))
        rising = [
            i
            for i in range(len(columns))
            if rows[at:, i].max() > rows[:at, i].max() and len(np.unique(rows[:, i])) > 2
        ]
        if rising:
            column = rng.choice(rising)
            spec["stops"] = {
                "high": {
                    "signal": columns[column],
                    "max": float(rows[:at, column].max()),
                    "longer_than": rng.choice([0, 0, 0.5, min(4, len(rows) // 300)]),
                }
            }
    if "checks" in chosen:
        spec |= draw_rules(rng, rows, measures)
    path.write_text(text_of(spec))
    return {kind: spec.get(kind, {}) for kind in ("stops", "checks", "figures")}, draw_rules(
        rng, rows, measures, "late_"
    )
