from pathlib import Path
from typing import Annotated, Literal

import pytest
from msgspec import Meta, Struct

from convoy.errors import Refused
from convoy.scenario.model import limits, toml_file


class Supplier(Struct):
    models: Path
    hosts: Annotated[int, Meta(ge=1)] = 1
    scouts: bool | list[str] = False
    link: Literal["fast", "slow"] | None = None

    def __post_init__(self):
        if self.hosts == 13:
            raise ValueError("13 hosts are unlucky")


class Fleet(Struct):
    suppliers: dict[str, Supplier]


def test_a_windows_file_is_read_and_paths_are_beside_it(tmp_path):
    (tmp_path / "f.toml").write_bytes(b'\xef\xbb\xbf[suppliers.a]\r\nmodels = "m"\r\nscouts = ["x"]\r\n')
    assert toml_file.read(tmp_path / "f.toml", Fleet) == Fleet({"a": Supplier(tmp_path / "m", scouts=["x"])})


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (b"", 'suppliers.a: the key "models" is missing'),
        (b"models = 3", "suppliers.a.models: must be a path in quotes, not 3"),
        (b'models = "m"\nhost = 2', 'suppliers.a: unknown key "host"; did you mean "hosts"?'),
        (b'models = "m"\nhosts = 0', "suppliers.a.hosts: must be a whole number >= 1, not 0"),
        (b'models = "m"\nhosts = 13', "suppliers.a: 13 hosts are unlucky"),
        (b'models = "m"\nscouts = "x"', 'suppliers.a.scouts: must be true or false or a list, not "x"'),
        (b'models = "m"\nscouts = [1]', "suppliers.a.scouts: item 1: must be text in quotes, not 1"),
        (b'models = "m"\nlink = "fats"', 'suppliers.a.link: unknown choice "fats"; did you mean "fast"?'),
        (b'models = "K\xfchler"', "line 2: is not UTF-8 text; save the file as UTF-8"),
        (b"x = " + b"[" * 5000, "is nested too deeply"),
        (b"#" * limits.TOML_BYTES, "is larger than the limit of 8 MiB"),
    ],
    ids=lambda text: text[:30],
)
def test_a_fault_is_named_with_its_place(tmp_path, text, message):
    (tmp_path / "f.toml").write_bytes(b"[suppliers.a]\n" + text)
    with pytest.raises(Refused) as caught:
        toml_file.read(tmp_path / "f.toml", Fleet)
    assert str(caught.value) == f"{tmp_path}/f.toml: {message}"


def test_a_missing_file_or_a_folder_is_refused(tmp_path):
    for path in (tmp_path / "none.toml", tmp_path):
        with pytest.raises(Refused, match="cannot be read"):
            toml_file.read(path, Fleet)
