"""An image holds no value of a variable that its model has not read (bug 2142)."""

import pytest
from support.fmi import take

from convoy.fmi.runner.guard import Uncontained


@pytest.mark.parametrize("function", ["getenv", "secure_getenv"])
def test_a_restored_model_has_what_it_had_read_and_replays_for_the_rest(
    model, contained, tmp_path, monkeypatch, function
):
    monkeypatch.setenv("HTTPS_PROXY", "http://host:open-sesame@proxy.example.com")
    monkeypatch.setenv("EARLY", "7")
    monkeypatch.setenv("LATE", "8")
    built = model(step=f'y = atoi({function}(u ? "LATE" : "EARLY")) + !!getenv("EARL") + !!getenv("");')
    assert take(contained(built), [0, 1]) == [7, 8]
    group, image = contained(built), tmp_path / "image"
    for _ in range(3):
        assert take(group, [0]) == [7]
        group.save(image)
        assert b"sesame" not in image.read_bytes()
        group.restore(image)
    with pytest.raises(Uncontained, match="variable"):
        take(group, [1])


@pytest.mark.parametrize(
    "look",
    ['y = !getenv("QX_DEBUG");', 'y = strcmp(getenv("QX_USER"), resources);'],
    ids=["a like name", "a neighbour"],
)
def test_no_register_carries_an_unread_value_into_an_image(model, contained, tmp_path, monkeypatch, look):
    """Bug 5106. The trap for `rdtsc` saves all registers on the model's stack."""
    for name, value in ("QX_A", "open-sesame"), ("QX_USER", "me"), ("QX_B", "open-sesame"):
        monkeypatch.setenv(name, value)
    group = contained(model(step=f"{look} __builtin_ia32_rdtsc();"))
    take(group, [0])
    group.save(tmp_path / "image")
    assert b"sesame" not in (tmp_path / "image").read_bytes()
