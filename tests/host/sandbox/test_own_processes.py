"""On a real fleet and in the reference, each unit of a loop behaves as it does in a process of its own."""

import itertools
import os
import random

import pytest
from support.lab import GAIN, U, Y, var
from support.waiting import find, restored_steps

from convoy.fmi.sandbox import namespaces

RING = [("a.y", "b.u"), ("b.y", "a.u")]
LAG = "R[2] += h * (R[3] * sin(t) - R[1] - R[2]);"
LONER = "void *loner = fopen;"  # an import that changes nothing else
COUNTER = "double total; double add(double x) { return total += x; }"
OPENS = """#include <dlfcn.h>
static double add(Model *m, const char *name, int how) {
    char path[2200]; snprintf(path, sizeof path, "%s/%s", m->resources + 7, name);
    return ((double (*)(double))dlsym(dlopen(path, RTLD_NOW | how), "add"))(R[3]);
}"""


def pair(model):
    return {"a": model, "b": (model, "parameters.gain = 100")}


def habits(lab):
    """Models that never look at their inputs."""
    noise = lab.compile(
        '#include <string.h>\nchar *word(char *text) { return strtok(text, " "); }', "libw.so"
    )
    core = lab.compile(COUNTER, "core.so")
    return {
        "strtok_in_a_brought_library": {
            "files": {"binaries/linux64/libw.so": noise},
            "link": ["-L.", "-lw", "-Wl,-rpath,$ORIGIN"],
            "top": "char *word(char *);",
            "leave": 'for (int k = 0; k < 12; k++) sprintf(strchr(m->text, 0), "%g ", k * R[3]);',
            "step": "char *next = word(m->s.k == 1 ? m->text : NULL); R[2] = next ? atof(next) : -1;",
        },
        "global_symbols": {
            "files": {"resources/core.mexa64": core},
            "top": OPENS,
            "step": 'R[2] = add(m, "core.mexa64", RTLD_GLOBAL) + !!dlsym(dlopen(0, RTLD_NOW), "total");',
        },
        "chdir": {
            "files": {"resources/map": ""},
            "step": 'if (m->s.k == 2) chdir(m->resources + 7); R[2] = access("map", F_OK);',
        },
        "setenv": {
            "leave": 'sprintf(m->text, "%g", R[3]), setenv("CELL_GAIN", m->text, 1);',
            "step": 'R[2] += atof(getenv("CELL_GAIN"));',
        },
        "tmp": {
            "step": """FILE *file = fopen("/tmp/convoy-test-spool", "a");
                if (file) fputc(0, file), R[2] = ftell(file), fclose(file);"""
        },
        "errno": {
            "top": "#include <errno.h>",
            "leave": "errno = 0;",
            "step": "R[2] = errno; if (R[3] > 1) R[4] = exp(1e3 * R[3]);",
        },
    }


def test_no_habit_of_one_unit_reaches_another(lab):
    models = habits(lab)
    if namespaces.refusal():
        del models["tmp"]
    for name, parts in models.items():
        lab.fmu(name, [U, Y, GAIN], **parts)
    units = {f"{unit}_{name}": model for name in models for unit, model in pair(name).items()}
    unwired = lab.run(units)
    ring = [(f"{a}.y", f"{b}.u") for a, b in itertools.pairwise([*units, next(iter(units))])]
    assert lab.run(units, ring) == unwired == lab.reference()
    said = " ".join(lab.convoy("check", "run.toml").stderr.split())
    assert "these units get a process each" in said
    sharers = {unit: model for unit, model in units.items() if unit.endswith("errno")}
    found = lab.run(sharers, [("a_errno.y", "b_errno.u"), ("b_errno.y", "a_errno.u")])
    assert found == {name: unwired[name] for name in found} == lab.reference()
    assert "a process each" not in lab.convoy("check", "run.toml").stderr


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="the model is in assembly")
def test_nor_does_a_system_call_made_without_libc(lab):
    """Each unit sets its process's umask to its gain, and shows the one that it found."""
    top = """static long swap_umask(long mask) {
        long old; __asm__ volatile("syscall" : "=a"(old) : "a"(95L), "D"(mask) : "rcx", "r11"); return old;
    }"""
    lab.fmu("raw", [U, Y, GAIN], top=top, leave="swap_umask(R[3]);", step="R[2] = swap_umask(R[3]);")
    found = lab.run({"a": "raw", "b": ("raw", "parameters.gain = 2")}, RING)
    assert (found["a.y"][-1], found["b.y"][-1]) == (1, 2) and found == lab.reference()


def test_units_do_not_compete_for_static_thread_local_storage(lab):
    top = 'static __thread volatile double work[100] __attribute__((tls_model("initial-exec")));'
    lab.fmu("m", [U, Y], top=top, step="R[2] = work[0] += 1;")
    units, wires = dict.fromkeys("abcd", "m"), [(f"{a}.y", f"{b}.u") for a, b in itertools.pairwise("abcda")]
    lab.scenario("run", units, wires)
    assert lab.reference()["d.y"][-1] == 10
    assert lab.run(units, wires) == lab.reference()


def test_a_group_of_several_processes_wires_its_units_as_one_process_does(lab):
    """Its signals stay on the host. Each random system is run with and without the import that parts it."""
    more = [var("v", 4, "input", 0.5), var("z", 5, "output")]
    parts = {"get": "R[5] = 0.25 * R[1] + R[3];", "step": LAG + "R[2] += h * R[4];"}
    lab.fmu("sharer", [U, Y, GAIN, *more], **parts)
    lab.fmu("loner", [U, Y, GAIN, *more], top=LONER, **parts)
    lab.fmu("far", [U, Y, GAIN, *more], supplier="t", **parts)
    for seed in range(4):
        dice, names = random.Random(seed), "abcde"
        wires = [(f"{a}.y", f"{b}.u") for a, b in itertools.pairwise([*names, "a"])]
        wires += [(f"{dice.choice(names)}.{dice.choice('yz')}", f"{name}.v") for name in names]
        options = ["delay_steps = 3", "sample_steps = 4", "factor = -0.3", "resolution = 0.001"]
        wires = [(*wire, "\n".join(dice.sample(options, dice.randrange(4)))) for wire in wires]
        found = []
        for models in ["sharer"] * 4, ["loner", *dice.choices(["loner", "sharer"], k=3)]:
            chosen = zip(names, [*models, "t/far" if seed % 2 else "sharer"], strict=True)
            units = {name: (model, f"parameters.gain = {ord(name)}") for name, model in chosen}
            found.append(lab.run(units, wires, stop=4))
        assert found[0] == found[1] == lab.reference()


def test_a_loop_of_one_supplier_waits_for_no_round_trip(lab):
    lab.fmu("m", [U, Y, GAIN], top=LONER, step=LAG)
    lab.up(round_trip_ms=100)  # a round trip a step would take half an hour
    assert lab.run(pair("m"), RING, step=0.001, stop=20) == lab.reference()


def test_a_loop_of_several_suppliers_keeps_its_scouts(lab):
    for supplier in "st":
        lab.fmu("m", [U, Y, GAIN], top=LONER, step=LAG, supplier=supplier)
    lab.up(round_trip_ms=4, more="scouts = true")
    wires = [("a.y", "b.u"), ("b.y", "c.u"), ("c.y", "a.u")]
    run = lab.submit(lab.scenario("run", pair("m") | {"c": "t/m"}, wires, step=0.01, stop=10))
    assert lab.columns(run) == lab.reference()
    (loop,) = lab.status(run)["loops"]
    assert loop["scout_cpu_s"] > 0 and not loop["scouts_off"]


@pytest.mark.parametrize(
    ("deed", "words"),
    [
        ("return 3;", "error"),
        ("abort();", "crashed"),
        ("{ if (!fork()) pause(); exit(0); }", "crashed"),
        ("pause();", "hung"),
    ],
)
def test_a_unit_that_fails_in_its_own_process_is_named(lab, deed, words):
    lab.fmu("m", [U, Y, GAIN], top=LONER, step=f"if (R[3] > 1 && m->s.k == 5) {deed}")
    lab.up(more=f"defaults.hang_timeout_s = {2 if words == 'hung' else 60}")
    status = lab.wait(lab.submit(lab.scenario("run", pair("m"), RING)))
    assert status["state"] == "failed" and status["error"].startswith('Unit "b" ')
    assert "step 5" in status["error"] and words in status["error"]
    said = lab.convoy("reference", "run.toml", "-o", "out.csv", "--hang-timeout", 2)
    assert "run: b " in said.stdout + said.stderr and "step 5" in said.stdout + said.stderr


def test_each_attempt_at_initialising_has_new_processes(lab):
    """The second unit must not be read before its input is set, and none can start twice in a process."""
    once = 'if (getenv("STARTED")) return 3; setenv("STARTED", "1", 1);'
    lab.fmu("m", [U, Y, GAIN], enter=once, get="R[2] = 1;", step=LAG)
    lab.fmu("shy", [U, Y, GAIN], enter=once, status="if (!R[1]) return 3;", step="R[2] += R[1];")
    found = lab.run({"a": "m", "b": "shy"}, RING)
    assert found["b.y"][-1] == 10 and found == lab.reference()


@pytest.mark.parametrize("seats", ["defaults.seats = 8", ""], ids=["two copies", "one at a time"])
def test_such_a_groups_snapshot_serves_only_its_second_copy(lab, seats):
    """It burns CPU until a snapshot is worth having, and then holds still until its host is killed."""
    gate, burning = lab.write("gate", ""), lab.write("burning", "")
    step = f"""{LAG} R[2] += 1e-12 * rand();
        if (t > 2 && !access("{burning}", F_OK)) for (volatile int i = 0; i < 3000000; i++) {{}}"""
    lab.fmu("m", [U, Y, GAIN], step=f'{step} while (t > 499 && !access("{gate}", F_OK)) usleep(9999);')
    lab.fmu("sharer", [U, Y, GAIN], step=LAG)
    lab.up(more=f"exact_state = true\nrecovery_target_s = 0.1\ndefaults.images = false\n{seats}")
    wires = [("a.y", "b.u", "delay_steps = 7"), ("b.y", "c.u", "sample_steps = 3"), ("c.y", "a.u")]
    run = lab.submit(lab.scenario("run", pair("m") | {"c": "sharer"}, wires, step=0.01, stop=500))
    assert lab.wait(run, lambda _: any(find(lab.dir / "vaults", "snapshots/*/*.whole")))["state"] == "running"
    burning.unlink()
    lab.wait(run, lambda status: status["saved_step" if seats else "computed_step"] > 40_000, seconds=300)
    lab.fleet("kill", "s-1")
    gate.unlink()
    lab.fleet("start", "s-1")
    status = lab.wait(run, seconds=300)  # it replays 40,000 steps of three processes, twice
    assert lab.columns(run) == lab.reference()
    assert {each["from_step"] > 0 and not each["stood_in"] for each in status["recoveries"]} == {False}
    assert "unfaithful" not in str(status["notes"])
    assert restored_steps(lab.dir, run, "a") or not seats  # a lone instance replays twice: bug 4160
