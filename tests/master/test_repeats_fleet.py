"""Second copies, seats and licences, on a fleet."""

import time

import pytest
from support.lab import GAIN, U, Y

WAITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4221: it waits for the other host")


@pytest.mark.parametrize("other_ends", [True, pytest.param(False, marks=WAITS)])
def test_a_run_with_all_its_rows_does_not_lose_its_seat_to_a_later_run(lab, other_ends):
    gate = f'while (R[3] == 2 && m->s.k == 5 && access("{lab.folder}/go", F_OK)) usleep(10000);'
    lab.fmu("m", [Y, GAIN], step=f"if (R[3] == 3) usleep(2000); {gate}")
    lab.up(hosts=2, more="defaults.host_seats = 1")
    long = lab.scenario("long", {"a": ("m", "parameters = { gain = 3 }")}, stop=100_000)
    first = lab.submit(lab.scenario("short", {"a": ("m", "parameters = { gain = 2 }")}))
    lab.wait(first, lambda status: status["state"] == "running")
    lab.wait(other := lab.submit(long), lambda status: (status["computed_step"] or 0) > 0)
    for _ in range(4):
        lab.submit(long)
    lab.write("go", "")
    lab.wait(first, lambda status: status["computed_step"] == status["steps"], seconds=30)
    if other_ends:
        lab.convoy("cancel", other)  # its second copy needs that host, for which the later runs wait too
    assert lab.wait(first, seconds=30)["state"] == "finished"


@pytest.mark.parametrize("killed", [2, 1], ids=["second copy", "first copy"])
def test_a_killed_worker_does_not_give_its_seat_to_a_later_run(lab, killed):
    count = f'FILE *f = fopen("{lab.folder}/starts", "a"); fputs("x", f); N[5] = ftell(f); fclose(f);'
    gate = f'while (access("{lab.folder}/go", F_OK)) usleep(10000); if (N[5] == {killed}) raise(SIGKILL);'
    step = f"if (R[3] == 3) usleep(2000); if (R[3] == 2 && m->s.k == 5) {{ {gate} }}"
    lab.fmu("m", [Y, GAIN], top="#include <signal.h>", leave=f"if (R[3] == 2) {{ {count} }}", step=step)
    lab.up(more="defaults.seats = 1")
    first = lab.submit(lab.scenario("short", {"a": ("m", "parameters = { gain = 2 }")}))
    lab.wait(first, lambda status: status["state"] == "running")
    lab.submit(lab.scenario("long", {"a": ("m", "parameters = { gain = 3 }")}, stop=100_000))
    time.sleep(2)  # for its claim to reach the broker
    lab.write("go", "")
    assert lab.wait(first, seconds=30)["state"] == "finished"


REFUSED = {"exits": "exit(1);", "waits": "usleep(100000);"}


@pytest.mark.heavy
@pytest.mark.parametrize("how", REFUSED)
def test_an_early_copy_gives_its_licence_to_a_unit_of_its_own_run(lab, how):
    """Two licences serve two units. Gain 2 is costly and takes its own at once; gain 3 takes it late."""
    top = f"""#include <fcntl.h>\n#include <sys/file.h>\n#include <time.h>
    static int take(void) {{
        for (int i = 0; i < 2; i++) {{
            char path[400]; sprintf(path, "{lab.folder}/licence-%d", i);
            int file = open(path, O_CREAT | O_RDWR, 0600);
            if (!flock(file, LOCK_EX | LOCK_NB)) return 1;
            close(file);
        }}
        return 0;
    }}"""
    step = f"""if (R[3] == 2 || (R[3] == 3 && m->s.k >= 9000))
            while (!m->hidden && !(m->hidden = take())) {REFUSED[how]}
        if (R[3] < 3) for (clock_t until = clock() + 1200; clock() < until;);
        R[2] += h;"""
    lab.fmu("m", [U, Y, GAIN], top=top, step=step)
    lab.up(hosts=2, more='exact_state = ["m"]\ndefaults.hang_timeout_s = 5')
    units = {"a": ("m", "parameters = { gain = 2 }"), "b": ("m", "parameters = { gain = 3 }")}
    status = lab.wait(lab.submit(lab.scenario("run", units, [("a.y", "b.u")], stop=1000)), seconds=200)
    assert (status["state"], status["error"]) == ("finished", None)
