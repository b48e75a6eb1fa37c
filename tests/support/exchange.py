"""Model-exchange FMUs from a few lines of C, with the inputs `u` and `gear`, the parameter `p`, and the
outputs `y` and `y2`. fmus/exchange.c shows where each snippet runs, and what it sees.
"""

import subprocess
import tempfile
from pathlib import Path

from support import fmus
from support.lab import U, Y, description, var

from convoy.fmi.package import windows

_SOURCE = (Path(__file__).parent / "fmus/exchange.c").read_text()
_VARIABLES = [
    U,
    Y,
    var("p", 3, "parameter", 1),
    var("y2", 4, "output"),
    var("gear", 5, "input", 0, "Integer"),
]

LAG = {"states": 1, "slopes": "dx[0] = p * (u - x[0]);"}
BALL = {
    "states": 2,
    "indicators": 1,
    "start": "x[0] = 1;",
    "slopes": "dx[0] = x[1], dx[1] = -2;",
    "crossings": "z[0] = x[0];",
    "event": "if (x[0] <= 0 && x[1] < 0) x[1] *= -p, m.mode++;",
    "y2": "m.mode",
}
# Stiff and nonlinear, with state events, and no call of libm.
RESTLESS = {
    "states": 3,
    "indicators": 1,
    "start": "x[0] = 2;",
    "slopes": "dx[0] = x[1], dx[1] = 5 * (1 - x[0] * x[0]) * x[1] - 40 * x[0] + u + m.mode;"
    "dx[2] = 1e5 * (x[0] - x[2] - x[2] * x[2] * x[2]) + t;",
    "crossings": "z[0] = x[0];",
    "event": "m.mode = x[0] > 0;",
    "y2": "x[2]",
}


def build(
    fmu: Path, fmi=2, states=0, indicators=0, for_windows=False, declared="", more=(), **snippets
) -> Path:
    """`declared` has XML attributes for each state, and `more` further variables."""
    values = {
        "y": "x[0]",
        "y2": "m.calls",
        "nominal": 1,
        "rescales": 0,
        "fmi": fmi,
        "states": states,
        "indicators": indicators,
    } | snippets
    code = "".join(str(values.get(part, "")) if i % 2 else part for i, part in enumerate(_SOURCE.split("@")))
    compiler, path = (windows.COMPILER, "win64/m.dll") if for_windows else ("cc", "linux64/m.so")
    with tempfile.TemporaryDirectory() as folder:
        flags = ["-O1", "-w", "-ffp-contract=off", "-shared", "-fPIC", "-o", Path(path).name]
        subprocess.run([compiler, *flags, "-xc", "-", "-lm"], input=code, text=True, cwd=folder, check=True)
        library = Path(folder, Path(path).name).read_bytes()
    text = _description(fmi, states, indicators, "direction" in snippets, declared, more)
    fmu.parent.mkdir(parents=True, exist_ok=True)
    return fmus.pack(fmu, {"modelDescription.xml": text, f"binaries/{path}": library})


def _description(fmi: int, states: int, indicators: int, has_directions: bool, declared: str, more) -> str:
    first = len(_VARIABLES) + 1
    if fmi == 2:
        inner = [var(f"x{i}", 10 + i, "local", attrs=declared) for i in range(states)]
        inner += [
            var(f"dx{i}", 10 + states + i, "local", attrs=f'derivative="{first + i}"') for i in range(states)
        ]
        listed = "".join(f'<Unknown index="{first + states + i}"/>' for i in range(states))
        listed = f"<Derivatives>{listed}</Derivatives>"
    else:
        size = f'<Dimension start="{states}"/>'
        inner = [
            var("x", 10, "local", attrs=declared, inner=size),
            var("dx", 11, "local", attrs='derivative="10"', inner=size),
        ]
        listed = '<ContinuousStateDerivative valueReference="11"/>'
    flags = f'providesDirectionalDerivative{"s" * (fmi == 3)}="{str(has_directions).lower()}"'
    text = description([*_VARIABLES, *inner, *more], fmi, flags).replace("CoSimulation", "ModelExchange")
    counted = f'numberOfEventIndicators="{indicators}" ' * (fmi == 2)
    return text.replace("modelName", f"{counted}modelName").replace("</ModelS", f"{listed}</ModelS")
