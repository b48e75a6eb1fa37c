from dataclasses import replace
from types import SimpleNamespace

import pytest
from support import fmus
from support.fleets import convoy, running
from support.waiting import until_on_every_broker
from support.web import chromium

from convoy.examples.write import make

ODD_NAME = '<img src=x onerror=alert(1)> & "co\'s"'
STEPS = 20_000
SCENARIO = """step = 0.01
stop = {stop}
connections = [
    {{ from = "west.x", to = "east.u", delay_steps = {delay} }},
    {{ from = "east.x", to = "west.u", delay_steps = {delay} }},
    {{ from = "kick.height", to = "echo.Float64_in" }},
]
tables.kick = {{ file = "kick.csv", interpolation = "hold", extend = true, round_times = 0 }}
[units]
east = {{ model = "eastwork/linear2", parameters = {{ x0 = 1.0, gain = 0.1 }} }}
west = {{ model = "westwork/linear3", parameters = {{ gain = -0.1 }} }}
echo = {{ model = "eastwork/echo" }}
"""


@pytest.fixture(scope="module")
def browser():
    with chromium() as browser:
        yield browser


@pytest.fixture(scope="module")
def morning(tmp_path_factory):
    """A fleet with an ended batch: two finished runs, one with a spike of one row, and one that failed."""
    folder = tmp_path_factory.mktemp("morning")
    example = make("exact")
    example.suppliers = {name: replace(s, round_trip_ms=2) for name, s in example.suppliers.items()}
    (built := folder / "built").mkdir()
    extras = [fmus.build(name, built, 3) for name in ("echo", "nan")]
    (folder / "kick.csv").write_text("time,height\n0,0\n123.445,50\n123.455,0\n")
    texts = {
        "steady": SCENARIO.format(stop=STEPS // 100, delay=500),
        ODD_NAME: SCENARIO.format(stop=10, delay=500),
        "broken": 'step = 0.01\nstop = 1\nunits.lag = { model = "eastwork/nan" }\n',
        "endless": SCENARIO.format(stop=3000, delay=1),
    }
    files = {name: folder / f"{name}.toml" for name in texts}
    for name, text in texts.items():
        files[name].write_text(text)
    with running(folder, example) as night:
        for fmu in extras:
            fmu.rename(folder / "models" / "eastwork" / fmu.name)
        # Four models, on two hosts each.
        until_on_every_broker(night.fleet.profile, lambda client: sum(client.models().hosts.values()) >= 8)
        batch = night.client.submit([files[name] for name in ("steady", ODD_NAME, "broken")]).batch
        steady, odd, broken = night.client.wait(batch)
        yield SimpleNamespace(
            night=night, batch=batch, steady=steady, odd=odd, broken=broken, endless=files["endless"]
        )


@pytest.fixture
def rival(morning, tmp_path):
    """The profile of another company's engineer."""
    operator, profile = morning.night.fleet.operator_profile, tmp_path / "rival.toml"
    invitation = convoy("invite", "customer", "rival", profile=operator).stdout.strip()
    convoy("join", invitation, "--name", tmp_path.name[-20:], "--output", profile)
    return profile
