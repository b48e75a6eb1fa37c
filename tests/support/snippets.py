"""FMI 2.0 models with an input `u`, an output `y` and a parameter `gain`, made from a few lines of C.

`start` runs as initialisation ends, and `step` at time `t`. `resource(NAME)` gives a path in its resources.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from support import fmus

BINARIES = f"binaries/{os.uname().machine}-linux"
_HEADERS = ["fcntl", "stdio", "stdlib", "string", "sys/file", "sys/mman", "sys/uio", "time", "unistd"]
_SOURCE = """
static double values[3] = {0, 0, 1};
#define u values[0]
#define y values[1]
#define gain values[2]
static char resources[4096];
static char *resource(const char *name) { char *p; asprintf(&p, "%%s/%%s", resources, name); return p; }
%s
void *fmi2Instantiate(char *name, int kind, char *guid, char *uri) { return strcpy(resources, uri + 7); }
int fmi2SetupExperiment(void) { return 0; }
int fmi2EnterInitializationMode(void) { return 0; }
int fmi2ExitInitializationMode(void) { %s return 0; }
int fmi2DoStep(void *instance, double t, double h) { %s return 0; }
int fmi2Terminate(void) { return 0; }
void fmi2FreeInstance(void) {}
int fmi2GetReal(void *m, unsigned *at, size_t n, double *x) { while (n--) x[n] = values[at[n]]; return 0; }
int fmi2SetReal(void *m, unsigned *at, size_t n, double *x) { while (n--) values[at[n]] = x[n]; return 0; }
"""
_DESCRIPTION = """<fmiModelDescription fmiVersion="2.0" modelName="model" guid="g">
<CoSimulation modelIdentifier="model"/><ModelVariables>
<ScalarVariable name="u" valueReference="0" causality="input"><Real start="0"/></ScalarVariable>
<ScalarVariable name="y" valueReference="1" causality="output"><Real/></ScalarVariable>
<ScalarVariable name="gain" valueReference="2" causality="parameter" variability="fixed"><Real start="1"/>
</ScalarVariable></ModelVariables><ModelStructure/></fmiModelDescription>"""

# Each makes `use(3)` give 6. Only the process's other libraries have these names; ISO C reserves none.
CLASHES = {
    "a variable of libm": "double gamma = 2; double use(double x) { return gamma * x; }",
    "a function of libm": "double y1(double x) { return 2 * x; } double use(double x) { return y1(x); }",
    "a function of libc": "double step(double x) { return 2 * x; } double use(double x) { return step(x); }",
    "a constructor's": "double gamma, two; double use(double x) { return two * x; }"
    "__attribute__((constructor)) static void fill(void) { two = gamma = 2; }",
}


def build(fmu: Path, top="", start="", step="", files=None, libraries=None, link=()) -> Path:
    """`libraries` has the C source of each library that it brings, by file name."""
    headers = "".join(f"#include <{name}.h>\n" for name in _HEADERS)
    sources = (libraries or {}) | {"model.so": headers + _SOURCE % (top, start, step)}
    content = {"modelDescription.xml": _DESCRIPTION, "resources/": ""} | (files or {})
    with tempfile.TemporaryDirectory() as folder:
        for name, source in sources.items():
            command = ["cc", "-shared", "-fPIC", "-w", "-D_GNU_SOURCE", "-o", name, "-xc", "-", "-xnone"]
            command += link if name == "model.so" else ()
            subprocess.run(command, input=source, text=True, cwd=folder, check=True)
            content[f"{BINARIES}/{name}"] = Path(folder, name).read_bytes()
    fmu.parent.mkdir(parents=True, exist_ok=True)
    return fmus.pack(fmu, content)
