"""Each instance starts from pristine files, keeps what it writes, and never runs on damaged ones."""

import mmap
import os
import signal
import time
import zipfile
from pathlib import Path
from unittest.mock import patch

import psutil
import pytest
from support import fmus, snippets
from support.fmi import floats, plan_of
from support.plain_fmpy import Link

from convoy.fmi import instance_files, pristine
from convoy.fmi.describe import unpack
from convoy.fmi.qualify import evidence, probe
from convoy.reference.process import blocks

LARGE = bytes(instance_files.COPIED_BYTES + 1)
FILES = {"resources/small": b"\0", "resources/large": LARGE, "resources/table": LARGE + b"t"}
# Adds one to the file's first byte, and gives the sum.
COUNT = """static int count(const char *path) {
    unsigned char byte = 0;
    int file = open(path, O_RDWR | O_CREAT, 0600);
    pread(file, &byte, 1, 0), byte++;
    return pwrite(file, &byte, 1, 0) == 1 && !close(file) ? byte : -1;
}
static char *in(const char *name) { char *path; asprintf(&path, "%s/n", getenv(name)); return path; }"""
PLACES = {
    "small resource": 'resource("small")',
    "large resource": 'resource("large")',
    "new resource": 'resource("new")',
    "beside its resources": 'resource("../new")',
    "working folder": '"n"',
    "HOME": 'in("HOME")',
    "TMPDIR": 'in("TMPDIR")',
}


@pytest.fixture(autouse=True)
def _no_links_of_other_tests(monkeypatch):
    monkeypatch.setattr(instance_files, "_links", {})
    monkeypatch.setattr(instance_files, "_unleased", set())
    monkeypatch.setattr(instance_files, "_leases", leases := [])
    yield
    for each in leases:
        each.holder.kill()
        each.holder.wait()


def built(folder, **parts):
    return unpack(snippets.build(folder / "model.fmu", **parts), folder / "unpacked")


def ring(folder, model, units=3, steps=5):
    """Each row of a loop of these units, which share a process. Unit n has the gain n + 1."""
    links = [Link(f"u{n}.y", f"u{(n + 1) % units}.u") for n in range(units)]
    plan = plan_of(folder, {f"u{n}": ("ash", model, {"gain": n + 1}) for n in range(units)}, links, steps)
    values, coming = [], blocks(plan, {model.sha256: model}, 60, 0)
    while len(values) < units * (steps + 1):
        values += floats(next(coming)[2])
    coming.close()
    cells = {column.name: column.cell for column in plan.columns}
    return [
        [values[row * units + cells[f"u{n}.y"]] for n in range(units)] for row in range(len(values) // units)
    ]


def flip(path):
    """Its size and its time of modification stay."""
    before = path.stat()
    time.sleep(0.02)  # some kernels stamp a change no more finely
    with path.open("r+b") as file:
        file.seek(before.st_size // 2)
        byte = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([byte ^ 1]))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("place", PLACES)
def test_no_instance_sees_what_another_writes(tmp_path, place):
    model = built(tmp_path, top=COUNT, step=f"y = count({PLACES[place]});", files=FILES)
    for _ in range(2):
        assert ring(tmp_path, model) == [[step] * 3 for step in range(6)]


def test_nor_through_a_mapping_in_a_probe_or_a_qualification(tmp_path):
    start = 'byte = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, open(resource("large"), O_RDWR), 0);'
    model = built(tmp_path, top="char *byte;", start=start, step="y = ++*byte;", files=FILES)
    assert ring(tmp_path, model) == [[step] * 3 for step in range(6)]
    for n, look in enumerate((probe, lambda model: evidence(model, steps=10).probe)):
        found = look(unpack(tmp_path / "model.fmu", tmp_path / str(n)))
        assert (found.repeatable, found.problem) == (True, None)


def test_a_probed_instance_finds_the_folder_of_the_one_before_gone(tmp_path):
    start = f"""y = !access("{tmp_path}/last/small", F_OK);
        unlink("{tmp_path}/last"), symlink(resource(""), "{tmp_path}/last");"""
    assert probe(built(tmp_path, start=start, files=FILES)).repeatable
    assert (tmp_path / "last").is_symlink()


def test_a_unit_that_changes_its_working_folder_moves_alone(tmp_path):
    start = 'if (gain == 2) chdir(resource(""));'
    model = built(tmp_path, start=start, step='y = !access("small", F_OK);', files=FILES)
    assert ring(tmp_path, model)[1:] == [[0, 1, 0]] * 5


def test_a_home_starts_as_a_copy_of_the_owners_template(tmp_path, monkeypatch):
    (tmp_path / "template").mkdir()
    (tmp_path / "template" / "n").write_bytes(bytes([40]))
    monkeypatch.setenv("CONVOY_MODEL_HOME", str(tmp_path / "template"))
    assert ring(tmp_path, built(tmp_path, top=COUNT, step='y = count(in("HOME"));'))[2] == [42] * 3
    assert (tmp_path / "template" / "n").read_bytes() == bytes([40])


def test_a_large_file_is_copied_only_once_its_model_has_written_to_it(tmp_path):
    model = built(tmp_path, files=FILES)

    def linked(name):
        instance_files.lay_out(model, tmp_path / name)
        return [path for path in FILES if (tmp_path / name / path).samefile(Path(model.folder, path))]

    assert linked("first") == linked("second") == ["resources/large", "resources/table"]
    instance_files.check()
    (tmp_path / "second/resources/large").write_text("spoilt")
    with pytest.raises(instance_files.Disturbed):
        instance_files.check()
    assert linked("third") == ["resources/table"]
    assert (tmp_path / "third/resources/large").read_bytes() == LARGE


@pytest.mark.parametrize("name", ["resources/small", "resources/large", f"{snippets.BINARIES}/model.so"])
@pytest.mark.parametrize("harm", [flip, Path.unlink])
def test_a_damaged_file_is_unpacked_again_before_an_instance_gets_it(tmp_path, name, harm):
    model = built(tmp_path, files=FILES)
    harm(Path(model.folder, name))
    assert [file.path for file in pristine.damaged(model)] == [name]
    instance_files.lay_out(model, tmp_path / "instance")
    assert (tmp_path / "instance" / name).read_bytes() == fmus.content_of(tmp_path / "model.fmu")[name]
    assert not pristine.damaged(model)


@pytest.mark.parametrize("name", ["resources/large", f"{snippets.BINARIES}/model.so"])
def test_a_bit_that_flips_under_an_instance_is_seen(tmp_path, name):
    model = built(tmp_path, files=FILES)
    instance_files.lay_out(model, tmp_path / "instance")
    flip(Path(model.folder, name))
    with pytest.raises(instance_files.Disturbed):
        instance_files.check()


MANY = {f"resources/{number}": b"%4d" % number for number in range(300)}


@pytest.fixture
def many(tmp_path, monkeypatch):
    """An instance's 300 linked resources, once they are leased."""
    monkeypatch.setattr(instance_files, "COPIED_BYTES", 0)
    monkeypatch.setattr(instance_files, "_MOST_COPIED_BYTES", 0)
    instance_files.lay_out(built(tmp_path, files=MANY), tmp_path / "instance")
    return tmp_path / "instance/resources"


def looked_at():
    """The names of the files that a check looks at, once the holder of the leases has told all."""
    instance_files.check()
    (leases,) = instance_files._leases
    while psutil.Process(leases.holder.pid).status() == psutil.STATUS_RUNNING:
        time.sleep(0.01)
    instance_files.check()
    with patch.object(instance_files, "_is_unchanged", wraps=instance_files._is_unchanged) as look:
        instance_files.check()
    return {Path(call.args[1].path).name for call in look.call_args_list}


def test_a_check_looks_only_at_those_of_many_files_that_were_opened_for_writing(many):
    with (many / "3").open("r+b") as early:
        assert looked_at() == {"3"}
        (many / "4").read_bytes()
        (many / "5").open("r+b").close()
        assert looked_at() == {"3", "5"}
        os.write(early.fileno(), b"late")
        with pytest.raises(instance_files.Disturbed, match="resources/3 changed"):
            instance_files.check()


@pytest.mark.parametrize("harm", [flip, Path.unlink, lambda path: os.truncate(path, 1)])
def test_a_glance_vouches_only_for_files_that_a_check_has_passed_and_that_have_not_changed(tmp_path, harm):
    model = built(tmp_path, files={"resources/large": bytes(2 << 20)})
    instance_files.lay_out(model, tmp_path / "instance")
    assert not instance_files.glance()
    instance_files.check()
    assert instance_files.glance()
    harm(Path(model.folder, "resources/large"))
    assert not instance_files.glance()
    with pytest.raises(instance_files.Disturbed):
        instance_files.check()


def write_to_a_mapping(path):
    """It stays open, and then inotify tells nothing."""
    with path.open("r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    mapping[0] = 0
    return mapping


@pytest.mark.parametrize("harm", [flip, write_to_a_mapping, lambda path: os.truncate(path, 1)])
@pytest.mark.parametrize("holder", ["lives", "was killed"])
def test_a_write_to_one_of_many_files_is_seen_at_once(many, harm, holder):
    assert looked_at() == set()
    if holder == "was killed":
        instance_files._leases[0].holder.kill()
    _kept = harm(many / "7")
    with pytest.raises(instance_files.Disturbed, match="resources/7 changed"):
        instance_files.check()


def test_a_stopped_holder_vouches_for_nothing(many):
    assert looked_at() == set()
    holder = instance_files._leases[0].holder
    holder.send_signal(signal.SIGSTOP)
    assert looked_at() == {*map(str, range(300)), "model.so", "modelDescription.xml"}


def test_the_holder_ends_with_its_socket(many):
    assert looked_at() == set()
    (leases,) = instance_files._leases
    leases._socket.close()
    assert leases.holder.wait(60) == 0


def test_a_model_that_writes_to_one_of_very_many_files_in_its_third_step_shows_no_other_instance(tmp_path):
    files = {f"resources/{number}": bytes(256 << 10) + b"%4d" % number for number in range(300)}
    model = built(tmp_path, top=COUNT, step='if (t > 1.5 * h) y = count(resource("99"));', files=files)
    assert ring(tmp_path, model) == [[max(step - 2, 0)] * 3 for step in range(6)]


def test_no_instance_starts_on_a_file_that_cannot_be_mended(tmp_path):
    model = built(tmp_path, files=FILES)
    flip(Path(model.folder, "resources/large"))
    fmus.pack(tmp_path / "model.fmu", fmus.content_of(tmp_path / "model.fmu") | {"resources/large": "other"})
    with pytest.raises(pristine.Damaged):
        instance_files.lay_out(model, tmp_path / "instance")
    assert pristine.is_beyond_mending(model)


@pytest.mark.parametrize(
    ("start", "link"),
    [
        ("", ["-L.", "-lhelper", "-Wl,-rpath,$ORIGIN"]),
        ("", ["-L.", "-lhelper", "-Wl,-rpath,."]),
        ("", ["./libhelper.so"]),
        ('add = dlsym(dlopen("libhelper.so", RTLD_NOW), "sum");', ["-DLATE", "-Wl,-rpath,$ORIGIN"]),
    ],
)
def test_25_units_each_have_their_own_copy_of_a_library_that_they_bring(tmp_path, start, link):
    top = "#include <dlfcn.h>\ndouble sum(double), (*add)(double)\n#ifndef LATE\n= sum\n#endif\n;"
    helper = {"libhelper.so": "double total; double sum(double x) { return total += x; }"}
    model = built(tmp_path, top=top, start=start, step="y = add(gain);", libraries=helper, link=link)
    assert ring(tmp_path, model, units=25)[5] == [5 * (n + 1) for n in range(25)]


def test_so_do_units_that_put_its_name_together(tmp_path):
    start = 'char *name; asprintf(&name, "lib%s.so", "helper"); add = dlsym(dlopen(name, RTLD_NOW), "sum");'
    model = built(
        tmp_path,
        top="#include <dlfcn.h>\ndouble (*add)(double);",
        start=start,
        step="y = add(gain);",
        libraries={"libhelper.so": "double total; double sum(double x) { return total += x; }"},
        link=["-Wl,-rpath,$ORIGIN"],
    )
    assert ring(tmp_path, model)[5] == [5, 10, 15]


def test_25_units_each_draw_what_a_new_process_draws_from_drand48(tmp_path):
    model = built(tmp_path, step="y = drand48();")
    alone = [row[0] for row in ring(tmp_path, model, units=1)]
    assert len(set(alone)) == 6
    assert ring(tmp_path, model, units=25) == [[value] * 25 for value in alone]


def test_an_archive_without_unix_modes_or_the_utf8_flag_runs(tmp_path):
    fmu = snippets.build(tmp_path / "model.fmu", step='y = !system(resource("prüfer"));')
    with zipfile.ZipFile(fmu, "a") as archive:
        entry = zipfile.ZipInfo("resources/pr??fer")
        entry.create_system, entry.external_attr = 0, 0x20
        archive.writestr(entry, "#!/bin/sh\nexit 0\n")
    fmu.write_bytes(fmu.read_bytes().replace(b"pr??fer", "prüfer".encode()))
    assert ring(tmp_path, unpack(fmu, tmp_path / "unpacked"), units=1)[1] == [1]
