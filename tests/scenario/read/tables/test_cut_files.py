"""A file that was cut short is refused in Convoy's own words (bug 3270)."""

import gc
import sys

import openpyxl
import pytest
from scenario.read.tables.test_recordings import channel, read, record
from scipy.io import savemat

from convoy.errors import Refused


@pytest.mark.parametrize("kind", ["4.10", "3.30", "mat", "xlsx"])
def test_no_python_error_shows(tmp_path, monkeypatch, kind):
    path, ignored = tmp_path / f"c.{kind}", []
    if kind == "mat":
        savemat(path, {"time": range(50), "v": range(50)})
    elif kind == "xlsx":
        openpyxl.Workbook().save(path)
    else:
        path = record(tmp_path, channel(range(50)), version=kind)
    path.write_bytes(path.read_bytes()[:140])
    gc.collect()
    monkeypatch.setattr(sys, "unraisablehook", lambda failure: ignored.append(repr(failure.exc_value)))
    with pytest.raises(Refused, match=r"cannot be read as [^:]*: it may be cut short"):
        read(path)
    gc.collect()
    assert not ignored
