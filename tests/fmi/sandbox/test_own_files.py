"""Each instance starts from pristine files, keeps what it writes, and never runs on damaged ones."""

import os
import time
import zipfile
from pathlib import Path

import pytest
from msgspec.structs import replace
from support import fmus, snippets
from support.fmi import floats, plan_of
from support.plain_fmpy import Link

from convoy.fmi.package import checksums
from convoy.fmi.package.model import Access
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import evidence, probe
from convoy.fmi.sandbox import instance_files
from convoy.reference.process import blocks

LARGE = bytes((1 << 20) + 1)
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


def built(folder, **parts):
    return unpack(snippets.build(folder / "model.fmu", **parts), folder / "unpacked")


def ring(folder, model, units=3, steps=5):
    """Each row of a loop of these units, by the reference. Unit n has the gain n + 1."""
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
    start = f"""y = !access("{tmp_path}/last/mark", F_OK), creat(resource("mark"), 0600);
        unlink("{tmp_path}/last"), symlink(resource(""), "{tmp_path}/last");"""
    assert probe(
        replace(built(tmp_path, start=start, files=FILES), access=Access((str(tmp_path),)))
    ).repeatable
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


def test_an_instance_shares_no_inode_with_another_or_with_the_unpacked_model(tmp_path):
    model = built(tmp_path, files=FILES)
    for name in "first", "second":
        instance_files.lay_out(model, tmp_path / name)
    folders = tmp_path / "first", tmp_path / "second", Path(model.folder)
    inodes = {(folder / file.path).stat().st_ino for folder in folders for file in model.stock.files}
    assert len(inodes) == 3 * len(model.stock.files) == 15


@pytest.mark.parametrize(
    ("deed", "look"),
    [
        ('chmod(resource("large"), 0744);', "y = !(found.st_mode & 1);"),
        (
            'setxattr(resource("large"), "user.n", "", 0, 0);',
            'y = !getxattr(resource("large"), "user.n", 0, 0);',
        ),
        ('flock(open(resource("large"), O_RDONLY), LOCK_EX);', "y = !!flock(file, LOCK_SH | LOCK_NB);"),
    ],
)
def test_what_leaves_no_trace_in_a_files_content_or_times_reaches_no_other_instance(tmp_path, deed, look):
    top = "#include <sys/stat.h>\n#include <sys/xattr.h>\nstruct stat found; int file;"
    start = f'file = open(resource("large"), O_RDONLY); if (gain == 2) {deed}'
    model = built(tmp_path, top=top, start=start, step=f"fstat(file, &found); {look}", files=FILES)
    first, _, third = ring(tmp_path, model)[-1]
    assert first == third == 0


@pytest.mark.parametrize("name", ["resources/small", "resources/large", f"{snippets.BINARIES}/model.so"])
@pytest.mark.parametrize("harm", [flip, Path.unlink])
def test_a_damaged_file_is_unpacked_again_before_an_instance_gets_it(tmp_path, name, harm):
    model = built(tmp_path, files=FILES)
    harm(Path(model.folder, name))
    assert [file.path for file in checksums.damaged(model)] == [name]
    instance_files.lay_out(model, tmp_path / "instance")
    assert (tmp_path / "instance" / name).read_bytes() == fmus.content_of(tmp_path / "model.fmu")[name]
    assert not checksums.damaged(model)


@pytest.mark.parametrize("name", ["resources/large", f"{snippets.BINARIES}/model.so"])
def test_a_bit_that_flips_in_the_unpacked_model_does_not_reach_an_instance(tmp_path, name):
    model = built(tmp_path, files=FILES)
    instance_files.lay_out(model, tmp_path / "instance")
    flip(Path(model.folder, name))
    assert (tmp_path / "instance" / name).read_bytes() == fmus.content_of(tmp_path / "model.fmu")[name]


def test_a_model_that_writes_to_one_of_very_many_files_in_its_third_step_shows_no_other_instance(tmp_path):
    files = {f"resources/{number}": bytes(256 << 10) + b"%4d" % number for number in range(300)}
    model = built(tmp_path, top=COUNT, step='if (t > 1.5 * h) y = count(resource("99"));', files=files)
    assert ring(tmp_path, model) == [[max(step - 2, 0)] * 3 for step in range(6)]


def test_no_instance_starts_on_a_file_that_cannot_be_mended(tmp_path):
    model = built(tmp_path, files=FILES)
    flip(Path(model.folder, "resources/large"))
    fmus.pack(tmp_path / "model.fmu", fmus.content_of(tmp_path / "model.fmu") | {"resources/large": "other"})
    with pytest.raises(checksums.Damaged):
        instance_files.lay_out(model, tmp_path / "instance")
    assert checksums.is_beyond_mending(model)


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


def test_units_share_a_process_though_their_fmu_holds_libraries_that_it_never_loads(tmp_path):
    """As exporters do, this one leaves it to its process to have libm."""
    other = {"binaries/linux32/model32.so": ""}
    model = built(tmp_path, top="double trunc(double);", step="y = trunc(gain + t);", files=other)
    assert not model.own_process and ring(tmp_path, model)[1] == [1, 2, 3]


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
