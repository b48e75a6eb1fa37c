"""On a real fleet, the copies that scouts and snapshots need change no real unit's inputs or rows."""

from support.lab import U, Y
from support.waiting import ENDED, find, until

from convoy.scenario.model.interface import SCOUT_DIFFERS

LAG = "R[2] += h * (sin(t) - R[1] - R[2]);"
RING = [("a.y", "b.u"), ("b.y", "a.u")]
# It reads 0 in a copy of its process.
MARK = {
    "top": "#include <sys/mman.h>\nstatic char *mark;",
    "leave": """mark = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        *mark = 1, madvise(mark, 1, MADV_WIPEONFORK);""",
}


def submit_loop(lab, model, stop):
    return lab.submit(lab.scenario("run", {"a": f"p/{model}", "b": "q/lag"}, RING, step=0.01, stop=stop))


def assert_scouts_end(lab, model, why):
    """In a run that is long enough for any number of tries."""
    run = submit_loop(lab, model, stop=10_000)
    status = lab.wait(
        run, lambda now: any(why in (loop["scouts_off"] or "") for loop in now.get("loops", ()))
    )
    assert status["state"] not in ENDED
    lab.convoy("cancel", run)


def test_taking_snapshots_changes_no_row_of_a_model_that_is_disturbed_by_it(lab):
    """Only once it has seen a snapshot in the vault does it stop burning CPU."""
    burn = f'if (R[3] && access("{lab.folder}/seen", F_OK)) for (volatile int i = 0; i < 3000000; i++) {{}}'
    step = f"R[3] = t > 2; {burn} R[2] += h; R[5] = t > 2;"
    lab.fmu("m", [U, Y], step=step, save="R[2] += R[5];")
    lab.up(more="exact_state = true\nrecovery_target_s = 0.1")
    before = set(find(lab.dir / "vaults", "snapshots/*/*.whole"))
    run = lab.submit(lab.scenario("run", {"a": "m"}, step=0.01, stop=500))
    status = lab.wait(run, lambda _: set(find(lab.dir / "vaults", "snapshots/*/*.whole")) - before)
    assert status["state"] == "running"
    lab.write("seen", "")
    assert lab.columns(run) == lab.reference()


def test_a_model_that_waits_for_its_own_child_never_gets_a_scout_instead(lab):
    helper = """if (m->s.k % 200 == 0) {
        int child = fork();
        if (!child) usleep(30000), _exit(0);
        R[2] += wait(NULL) != child;
    }"""
    lab.fmu("waits", [U, Y], supplier="p", top="#include <sys/wait.h>", step=helper + LAG)
    lab.fmu("lag", [U, Y], supplier="q", step=LAG)
    lab.up(round_trip_ms=4, more="scouts = true")
    run = submit_loop(lab, "waits", stop=8)
    assert lab.columns(run) == lab.reference()
    assert lab.status(run)["loops"][0]["scout_cpu_s"] > 0


def test_a_build_whose_probe_saw_its_scout_differ_gets_none(lab):
    lab.fmu("early", [U, Y], supplier="p", step=f"{LAG} if (m->s.k > 5 && !*mark) R[2] *= 0.999;", **MARK)
    lab.fmu("lag", [U, Y], supplier="q", step=LAG)
    lab.up(round_trip_ms=4, more="scouts = true")
    assert_scouts_end(lab, "early", f"p: {SCOUT_DIFFERS}")


def test_nor_does_one_whose_scout_differed_in_a_run_even_after_all_have_restarted(lab):
    lab.fmu("late", [U, Y], supplier="p", step=f"{LAG} if (m->s.k > 300 && !*mark) R[2] *= 0.999;", **MARK)
    lab.fmu("lag", [U, Y], supplier="q", step=LAG)
    lab.up(round_trip_ms=4, more="scouts = true")
    assert_scouts_end(lab, "late", "disagreed")
    until(lambda: list(lab.dir.glob("nodes/*/data/builds-without-scouts")))
    for verb in "kill", "start":
        assert not lab.fleet(verb, "p", "broker-1").returncode
    until(lambda: SCOUT_DIFFERS in lab.convoy("models", "--json").stdout)
    assert_scouts_end(lab, "late", f"p: {SCOUT_DIFFERS}")
    assert len(list(lab.dir.glob("nodes/*/data/builds-without-scouts"))) == 1
