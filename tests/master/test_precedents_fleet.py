"""An earlier run's rows serve as guesses, on a real fleet."""

import pytest
from support import fmus
from support.fleets import Night

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet

SUPPLIERS = "ash", "birch", "rival"
SUPPLIER = '[suppliers.{0}]\nhosts = 1\nround_trip_ms = 20\nmodels = "models/{0}"\nscouts = true\n'


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("precedents")
    for supplier in SUPPLIERS:
        (folder / "models" / supplier).mkdir(parents=True)
        fmus.build("plain", folder / "models" / supplier)
    (folder / "fleet.toml").write_text("[brokers]\ncount = 1\n" + "".join(map(SUPPLIER.format, SUPPLIERS)))
    with Fleet.up(folder / "fleet.toml", folder / "fleet") as fleet, Client(fleet.profile) as client:
        yield Night(folder, [], fleet, client)


def tonight(night, name, supplier="birch", events="", **options):
    """Gives how many of a run's 10,000 steps came from an earlier one, once its rows have been checked."""
    (file := night.folder / f"{name}.toml").write_text(f"""
        step = 0.002
        stop = 20
        units.a = {{ model = "ash/plain", parameters = {{ gain = 1, y0 = 0 }} }}
        units.b = {{ model = "{supplier}/plain", parameters = {{ gain = -0.5, y0 = 5, at_step = -1 }} }}
        connections = [{{ from = "a.y", to = "b.u" }}, {{ from = "b.y", to = "a.u" }}]
        events = [{events}]
    """)
    runs = night.client.wait(night.client.submit(file, **options).batch)
    night.assert_matches_reference(runs, [file])
    return runs[0].loops[0].reused_steps


def test_the_latest_run_of_a_name_serves_as_guesses_until_the_rows_differ(night):
    assert tonight(night, "again") == 0
    assert tonight(night, "again", cold=True) == 0
    assert tonight(night, "again") > 0
    assert tonight(night, "again", events='{ input = "a.u", at = 16, add = 1 }') <= 8000
    assert tonight(night, "another") == 0


def test_no_scout_sees_rows_from_a_run_in_which_a_rival_had_its_place(night):
    assert tonight(night, "rivals", "rival") == 0
    assert tonight(night, "rivals") == 0


def test_a_cancelled_or_deleted_run_hides_no_older_one(night):
    tonight(night, "hidden")
    files = [night.folder / "hidden.toml", night.folder / "beside.toml"]
    for file in files:
        file.write_text(files[0].read_text().replace("y0 = 5", "y0 = 6"))
    night.client.cancel(night.client.submit(files).batch)
    night.client.delete(night.client.wait(night.client.submit(files).batch)[0].id)
    assert tonight(night, "hidden") > 0
