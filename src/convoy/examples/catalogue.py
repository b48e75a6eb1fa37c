"""Every stand-in FMU, by name. `python -m bench models` times a step of each.

To add one, write models/NAME.c against runtime/model.h (lag.c is the shortest), and list it here.
"""

from convoy.examples.description import Recipe

RECIPES: dict[str, Recipe] = {
    "lag2": Recipe("lag", 2),
    "lag3": Recipe("lag", 3),
    "linear2": Recipe("linear", 2),
    "linear3": Recipe("linear", 3),
    "route": Recipe("route", 3),
    "weather": Recipe("weather", 2),
    "driver": Recipe("driver", 2),
    "body": Recipe("body", 3),
    "tyres": Recipe("tyres", 2),
    "brakes": Recipe("brakes", 2),
    "motor": Recipe("motor", 2),
    "gearbox": Recipe("gearbox", 3),
    "inverter": Recipe("inverter", 2),
    "cells": Recipe("cells", 3),
    "cells_fine": Recipe("cells", 3, {"substeps": 60}),
    "cells_finest": Recipe("cells", 3, {"substeps": 1170}),
    "cells_heavy": Recipe("cells", 3, {"substeps": 55}, macros=("MICROSTRUCTURE",)),
    "bms": Recipe("bms", 2, saves_state=False),
    "range": Recipe("range", 3),
    "control": Recipe("control", 2),
    "dcdc": Recipe("dcdc", 3),
    "pump": Recipe("pump", 2),
    "hose": Recipe("passage", 2, {"heat_capacity": 1500, "substeps": 5}),
    "cold_plate": Recipe("passage", 3),
    "jacket": Recipe("passage", 3, {"heat_capacity": 5000}),
    "cell_plate": Recipe("cell_plate", 2),
    "radiator": Recipe("radiator", 2),
    "chiller": Recipe("chiller", 3),
    "hvac": Recipe("hvac", 2),
    "cabin": Recipe("cabin", 3),
    "ageing": Recipe("ageing", 3),
    "acoustics": Recipe("acoustics", 2),
    "commute": Recipe("commute", 3),
    "road": Recipe("road", 2),
    "vcu": Recipe("vcu", 2),
    "current_control": Recipe("current_control", 3),
    "shifter": Recipe("shifter", 3),
    "power_limit": Recipe("power_limit", 2),
    "pedal_sensor": Recipe("pedal_sensor", 2),
    "friction_brakes": Recipe("friction_brakes", 2),
    "chassis": Recipe("chassis", 3),
    "dc_link": Recipe("dc_link", 2),
    "shaft": Recipe("shaft", 2),
    "bms_logging": Recipe("bms", 2, macros=("LOGGING",), saves_state=False),
    "dc_link_licensed": Recipe("dc_link", 2, macros=("SLOW_START",)),
}
START_S = {"dc_link_licensed": 30.0}  # of those that are slow to start, as their sources have it
PYTHON_MODEL = "supervisor"
