"""The paths after which a grid's runs are named outlive any number of tunings."""

import tomllib

import pytest

from convoy.client.tuning import files


@pytest.mark.parametrize(
    "grid",
    [
        r"a.file = ['s\w.csv', 's\n.csv']",
        "a.file = ['s/w.csv', 't/w.csv']\nb.file = ['./s/w.csv', 't/w.csv']",
    ],
)
def test_tuning_again_keeps_the_first_paths(tmp_path, grid):  # bug 3463
    (source := tmp_path / "n.toml").write_text(f"[sweep.grid]\n{grid}\n")
    for folder in tmp_path / "tuned", tmp_path / "again" / "tuned":
        folder.mkdir(parents=True)
        source = files.write(source, files.read(source), folder, ["a", "b"], "")
        sweep = tomllib.loads(source.read_text())["sweep"]
        for table, first in tomllib.loads(grid).items():
            for old, new in zip(first["file"], sweep["grid"][table]["file"], strict=True):
                assert sweep["named_as"].get(new) == old
                assert (folder / new).resolve() == (tmp_path / old.replace("\\", "/")).resolve()
