"""Which files are whole ZIP archives."""

import zipfile

from convoy.fmi.package import archive


def packed(path, files, mode="w", without=None):
    with zipfile.ZipFile(path, mode) as file:
        if without:
            file.filelist.remove(file.NameToInfo.pop(without))
        for name, data in files.items():
            file.writestr(name, data)
    return path.read_bytes()


def test_one_whose_first_entry_was_replaced_in_place_is_whole(tmp_path):  # bug 4604
    packed(fmu := tmp_path / "m.fmu", {"first": "old", "modelDescription.xml": "kept"})
    packed(fmu, {"first": "new"}, "a", without="first")
    with fmu.open("rb") as file:
        archive.extract(file, tmp_path / "out")
    assert {each.name: each.read_text() for each in (tmp_path / "out").iterdir()} == {
        "first": "new",
        "modelDescription.xml": "kept",
    }


def test_no_part_of_one_is_whole_though_it_ends_with_an_inner_one(tmp_path):
    packed(inner := tmp_path / "inner.zip", {"first": "old", "modelDescription.xml": "kept"})
    inners = inner.read_bytes(), packed(inner, {"first": "new"}, "a", without="first"), packed(inner, {})
    whole = packed(fmu := tmp_path / "m.fmu", {f"inner{n}.zip": each for n, each in enumerate(inners)})
    assert archive.is_whole(fmu)
    for size in range(len(whole)):
        fmu.write_bytes(whole[:size])
        assert not archive.is_whole(fmu), size
