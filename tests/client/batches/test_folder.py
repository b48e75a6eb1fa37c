"""Which file each run gets in a folder, whatever was exported there before."""

from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.client import result_of, variable

from convoy.client.base.files import FORMATS, Written
from convoy.client.batches.batch_table import BatchTable
from convoy.client.batches.folder import Owner, destinations, set_aside, stem_of
from convoy.errors import Refused

LONG = "x" * 187
ALIKE = [("a:b", "a?b"), ("a:b", "a_b"), (LONG + "1", LONG + "2"), ("Car", "car"), ("\u212b", "\u00c5")]


def run(name, id):
    return Owner(name, id, id.partition("-")[0])


def result(owner):
    made = result_of([variable("x")], [[0.0], [1.0]], name=owner.name)
    made.run, made.batch = owner.run, owner.batch
    return made


def export(folder, *owners, format="csv"):
    paths = destinations(folder, owners, format)
    for owner, path in zip(owners, paths, strict=True):
        result(owner).write(path)
    return [path.name for path in paths]


def test_names_become_distinct_files_inside_the_folder(tmp_path):
    names = ["a", "A", "a", "../up", "-rf", ".hidden", "x\ny", "é" * 300, "é" * 301, "a~2", ""]
    paths = destinations(tmp_path, list(map(Owner, names)), "csv")
    assert [path.name for path in paths[:3]] == ["a.csv", "A~3.csv", "a~2.csv"]
    assert [path.name.partition("~")[0] for path in paths[3:7]] == ["_._up", "_rf", "_hidden", "x_y"]
    for path in paths:
        path.touch(exist_ok=False)
    assert len({path.name.casefold() for path in tmp_path.iterdir()}) == len(paths)


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize(("one", "other"), ALIKE)
def test_runs_of_different_names_keep_their_own_files_from_night_to_night(tmp_path, one, other, format):
    first = [*export(tmp_path, run(one, "b1-1"), format=format)]
    first += export(tmp_path, run(other, "b2-1"), format=format)
    assert first[0].casefold() != first[1].casefold()
    assert export(tmp_path, run(other, "b3-1"), format=format) == first[1:]
    assert export(tmp_path, run(other, "b4-1"), run(one, "b4-2"), format=format) == first[::-1]


def test_a_file_that_an_earlier_release_named_otherwise_is_not_taken_by_another_run(tmp_path):
    result(run("a:b", "b1-1")).write(tmp_path / "a_b.csv")
    result(run(LONG, "b1-2")).write(tmp_path / f"{LONG[:180]}.csv")
    assert export(tmp_path, run("a_b", "b2-1"), run(LONG[:180], "b2-2")) == [
        "a_b~2.csv",
        f"{LONG[:180]}~2.csv",
    ]


@pytest.mark.parametrize("format", ["csv", "parquet"])
def test_a_run_does_not_replace_a_batchs_table_of_its_name(tmp_path, format):
    BatchTable([result(run("night", "b1-1")), result(run("b", "b1-2"))]).write(tmp_path / f"night.{format}")
    assert export(tmp_path, run("night", "b1-1"), format=format) == [f"night~2.{format}"]


@pytest.mark.parametrize("format", ["csv", "parquet", "mf4"])
def test_a_users_own_file_is_not_replaced(tmp_path, format):  # bug 2280
    (own := tmp_path / f"cycle.{format}").write_text("time,speed\n0,1\n")
    with pytest.raises(Refused, match="move it away"):
        export(tmp_path, run("other", "b1-1"), run("cycle", "b1-2"), format=format)
    assert list(tmp_path.iterdir()) == [own] and own.read_text() == "time,speed\n0,1\n"


def test_like_named_runs_of_one_batch_keep_their_own_files(tmp_path):
    one, other = run("car", "b1-1"), run("car", "b1-2")
    assert export(tmp_path, one) == ["car.csv"]
    assert export(tmp_path, other) == export(tmp_path, other) == ["car~2.csv"]
    assert export(tmp_path, run("car", "b2-1"), run("car", "b2-2")) == ["car.csv", "car~2.csv"]
    with pytest.raises(Refused, match='holds 2 earlier results named "car"'):
        export(tmp_path, run("car", "b3-1"))  # as after `rerun --failed`: it could be either


@settings(max_examples=300, derandomize=True, deadline=None)
@given(st.sets(st.builds(str.__add__, st.sampled_from(["", LONG]), st.text("a_:~2./ ", max_size=4))))
def test_different_names_have_different_stems(names):
    assert len(set(map(stem_of, names))) == len(names)


@pytest.mark.parametrize("format", FORMATS)
def test_only_another_runs_file_is_set_aside(tmp_path, format):
    (name,) = export(tmp_path, run("car", "b1-1"), format=format)
    held = sorted(path.read_bytes() for path in tmp_path.iterdir())
    failure = Written("car", "b2-1", error="It failed")
    assert not set_aside(tmp_path / name, ["b1-1"], failure)
    assert set_aside(tmp_path / name, ["b2-1"], failure) and failure.error.endswith(f"is now _{name}.stale")
    assert sorted(path.read_bytes() for path in tmp_path.glob("_*")) == held
    assert not any(tmp_path.glob("car*"))


@pytest.mark.parametrize(
    ("name", "runs", "format"), [("r.xlsx", 1, None), ("r.csv", 2, None), ("r.csv", 1, "parquet")]
)
def test_an_output_that_does_not_fit_is_refused(tmp_path, name, runs, format):
    with pytest.raises(Refused, match=name):
        destinations(tmp_path / name, [Owner("run")] * runs, format)


def test_a_dash_is_not_taken_for_a_folder():
    with pytest.raises(Refused, match="standard output"):
        destinations(Path("-"), [Owner("run")], None)


@pytest.mark.parametrize("format", FORMATS)
def test_a_runs_own_partial_file_is_set_aside(tmp_path, format):  # bug 3176
    evening, path = result(run("car", "b1-1")), tmp_path / f"car.{format}"
    evening.state = "running"
    evening.write(path)
    assert set_aside(path, ["b1-1"], Written("car", "b1-1", error="It failed"))
    assert not any(tmp_path.glob("car*")) and (tmp_path / f"_{path.name}.stale").exists()
