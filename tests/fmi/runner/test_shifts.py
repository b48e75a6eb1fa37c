"""Copies of a group have other addresses, so that rows which follow an address differ between them."""

import pytest
from msgspec.structs import replace
from support.fmi import take, unit

# What a model may hash: an address's page, or its huge page. Each has its lowest bit, and how many.
FIELDS = {"page": (12, 9), "huge page": (21, 9)}
PLACES = {
    "a small block": "malloc(8)",
    "a large block": "malloc(1 << 20)",
    "a block beyond the first segment": "malloc(100 << 20)",
    "the stack": "&local",
    "a global": "&global",
}
STEP = f"""static int global; int local; void *places[] = {{{", ".join(PLACES.values())}}};
    y = (long)places[(int)u];"""


def alike(copies, places, fields):
    """Each place and field in which two of the copies agree."""
    return [
        (place, field)
        for place, addresses in zip(places, zip(*copies, strict=True), strict=True)
        for field in fields
        if len({int(each) >> FIELDS[field][0] & (1 << FIELDS[field][1]) - 1 for each in addresses})
        < len(copies)
    ]


@pytest.mark.parametrize("first", [1, 507, 1019])
@pytest.mark.parametrize("units", [1, 3])
def test_copies_differ_in_the_pages_of_all_that_a_unit_has(model, contained, units, first):  # bug 4225
    members = [unit(built, f"u{n}") for built in [model(step=STEP)] for n in range(units)]
    groups = [contained(*members, shift=shift) for shift in (0, first, first + 1, first + 2)]
    copies = [take(group, range(len(PLACES)))[units - 1 :: units] for group in groups]
    assert alike(copies, PLACES, ["page", "huge page"]) == []


def test_so_do_those_of_a_unit_that_uses_the_runners_stack_and_heap(model, contained):  # bug 4225
    built = replace(model(step=STEP), own_process="it is told so")
    copies = [take(contained(built, shift=shift), range(len(PLACES))) for shift in (0, 1, 2, 3, 300)]
    assert alike(copies, PLACES, ["page"]) == []
