"""A unit that holds its run at a step until the test releases it, so that no fault races the run's end.

    gate = lab.gate(100)  # before `lab.up()`; or `running(..., held_at=100)`, which gives `night.gate`
    run = lab.submit(lab.scenario("one", {"a": "lag"}, step=1, stop=300, more=gate.unit("a.u")))
    lab.wait(run, gate.reached)  # exactly 100 steps are saved, and no more will be
    lab.fleet("kill", "s-1")
    gate.release()  # or `gate.hold_at(200)`

The gate has a supplier and a host of its own, and only it waits. So the other models stay contained and pure,
and idle between steps, where no hang watch sees them. Units that it feeds stop one step after it. Any others
compute on, though the run saves nothing more and does not end. A unit that has sent its last row is not
recovered, so let the gate feed any unit whose recovery a test expects.

While it waits, it cannot send its rows again to a new master, and a broker that gets no core for 0.8 s causes
a takeover. `lab.wait` and `night.until` then move the gate on by a step. So with several brokers, expect
`gate.step` and no fixed number.
"""

import time
from pathlib import Path

from support import snippets

from convoy.file_io import write_whole

_TOP = """
static long steps, limit = -1;
static long read_limit(void) {
    char text[24] = "";
    int file = open("HOLD", O_RDONLY);
    if (file < 0) return 1L << 60;
    read(file, text, sizeof text - 1);
    close(file);
    return atol(text);
}
"""
# A worker sends its rows once it sees that its 20 ms slice is over, and it looks at the clock after each step
# only if steps are slow. So those before the limit take 1 ms, and the last takes longer than a slice.
# The host's probe leaves `gain` at 1, and is never held.
_STEP = """
y = u;
if (gain == 2 && ++steps + 50 >= limit) {
    while (steps > (limit = read_limit())) usleep(10000);
    if (steps + 50 >= limit) usleep(steps == limit ? 50000 : 1000);
}
"""


class Gate:
    """Its output `gate.y` repeats its input `gate.u`, which is 0 unless connected."""

    def __init__(self, folder: Path, step: int):
        """Writes its model to `folder/models/gate`."""
        self._fleet, self._file = folder / "fleet.toml", folder / "gate" / "hold"
        self._file.parent.mkdir(parents=True)
        top = _TOP.replace("HOLD", str(self._file))
        snippets.build(folder / "models/gate/gate.fmu", top, start="y = u;", step=_STEP)
        self._tended_s = 0.0
        self.hold_at(step)

    @property
    def supplier(self) -> str:
        """Its lines of `folder/fleet.toml`. With no `seats` it would have one copy, and save no row."""
        return (
            '\n[suppliers.gate]\nhosts = 1\nround_trip_ms = 1\nmodels = "models/gate"\ncores = 64\n'
            f'defaults = {{ shared_paths = ["{self._file.parent}"], hang_timeout_s = 3600, seats = 999 }}\n'
        )

    def unit(self, *feeds: str) -> str:
        """Its lines of a scenario, with connections to these inputs."""
        wires = "".join(f'[[connections]]\nfrom = "gate.y"\nto = "{each}"\n' for each in feeds)
        return f'\n[units.gate]\nmodel = "gate/gate"\nparameters.gain = 2\n{wires}'

    def join(self, scenarios: list[Path], *feeds: str) -> None:
        """Adds those lines to `folder/fleet.toml` and to these files."""
        for file, lines in (self._fleet, self.supplier), *((each, self.unit(*feeds)) for each in scenarios):
            file.write_text(file.read_text() + lines)

    def hold_at(self, step: int) -> None:
        """For every run with a gate. One that is under way can only be moved to a later step."""
        self.step = step
        write_whole(self._file, str(step).encode(), durable=False)

    def release(self) -> None:
        self._file.unlink()

    def reached(self, status) -> bool:
        """Whether a run has saved all that it may. It takes a status from the client, or from `--json`."""
        return _field(status, "saved_step") == self.step

    def tend(self, status):
        """Lets a gate that a new master waits for finish its step. Gives the status back."""
        is_awaited = "(gate) to start" in (_field(status, "held_up") or "")
        is_behind = 0 <= (_field(status, "saved_step") or 0) < self.step
        if is_awaited and is_behind and self._file.exists() and time.monotonic() > self._tended_s + 5:
            self._tended_s = time.monotonic()
            self.hold_at(self.step + 1)
        return status


def _field(status, name):
    return status.get(name) if isinstance(status, dict) else getattr(status, name)
