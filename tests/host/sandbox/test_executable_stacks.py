"""A library that wants an executable stack loads as it would outside Convoy."""

from support.lab import GAIN, Y

NESTED = """static __attribute__((noinline)) double apply(double (*f)(double)) { return f(1); }
    double fine(double x) { double add(double h) { return x + h; } return apply(add); }"""
LOADS_LATE = """if (R[3] > 1 && m->s.k == 5) {
        void *library = dlopen("fine.so", RTLD_NOW);
        fine = library ? dlsym(library, "fine") : 0;
    }
    if (fine) R[2] = fine(R[2]);"""


def test_also_if_it_is_loaded_late_and_its_model_can_do_without(lab):  # bug 5006
    files = {"binaries/linux64/fine.so": lab.compile(NESTED, "fine.so", "-O0", "-Wl,-z,execstack")}
    top = "#include <dlfcn.h>\nstatic double (*fine)(double);"
    lab.fmu("m", [Y, GAIN], top=top, step=LOADS_LATE, files=files, link=["-Wl,-rpath,$ORIGIN"])
    rows = lab.run({"a": ("m", "parameters.gain = 2")})
    assert rows["a.y"][-1] == 6 and rows == lab.reference()
