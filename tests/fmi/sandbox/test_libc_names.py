"""Where a model's own definition of a name must give way to libc's, and where it must not. Each gives 6."""

import os
from pathlib import Path

import pytest
from fmi.sandbox.test_ctypes import B_FIRST, CALLS_STEP, NEEDS_B, SIX, STEP, build
from support.lab import GAIN, Lab, Y

from convoy.errors import Refused
from convoy.fmi.package import symbols
from convoy.fmi.probe.describe import unpack

SIGN = "double lgamma(double); int six(void) { lgamma(-.5); return -6 * signgam; }"
PARSE = """int getopt(int, char **, char *);
    void parse(void) { static char *words[] = {"x", "-n", "6", 0}; getopt(3, words, "n:"); }"""
OPTION = "char *optarg; void parse(void); int six(void) { parse(); return optarg ? *optarg - '0' : 0; }"
ZONE = 'int putenv(char *); void tzset(void); void zone(void) { putenv("TZ=ABC6"); tzset(); }'
ALLOCATOR = """char *strcpy(char *, const char *); static char heap[1 << 20]; static long used;
    static void *take(long n) { return heap + (used += 64) - 64; }
    void *malloc(long n) { return take(n); } void free(void *p) {}"""
WRAPPER = """void *dlsym(void *, char *);
    double cbrt(double x) { return ((double (*)(double))dlsym((void *)-1, "cbrt"))(x); }
    int six(void) { return 3 * cbrt(8); }"""
WEAK_EXP2 = "__attribute__((weak)) double exp2(double x) { return 0; }"
CHOOSES = """double exp2(double), (*curve)(double) = exp2; static double table(double x) { return 6; }
    __attribute__((constructor)) static void choose(void) { curve = table; } int six() { return curve(1); }"""
# The source of `six`, and of a library that it needs.
LIBRARIES = {
    "signgam": ["int signgam;" + SIGN],
    "signgam in a constructor": [
        "int signgam, t; double lgamma(double); int six(void) { return t; }"
        "__attribute__((constructor)) static void fill(void) { lgamma(-.5); t = -6 * signgam; }"
    ],
    "its own signgam": ["int signgam = 6; int six(void) { return signgam; }"],
    "one of another size": ["double signgam = -1;" + SIGN.replace("-.5", "2")],
    "optarg": [PARSE + OPTION],
    "optarg, set in another library": [OPTION, PARSE],
    "its own getopt": [PARSE + OPTION, 'char *optarg; int getopt() { optarg = "6"; }'],
    "its own optind": ["int optind = 6; int six(void) { return optind; }"],
    "stderr": ['void *stderr; int fprintf(); int six(void) { return fprintf(stderr, "%6d", 0); }'],
    "environ": [ZONE + "char **environ; int six(void) { zone(); return 6 * !!environ; }"],
    "environ, only read": ["char **environ; int six(void) { return 6 * !!environ; }"],
    "stdout, only read": ["void *stdout; int six(void) { return 6 * !!stdout; }"],
    "tzname": [ZONE + "char *tzname[2]; int six(void) { zone(); return 6 * !!*tzname; }"],
    "its own daylight": [ZONE + "int daylight = 6; int six(void) { zone(); return daylight; }"],
    "a weak exp2": [
        "__attribute__((weak)) double exp2(double x) { return 0; } int six() { return 3 * exp2(1); }"
    ],
    "a weak strnlen in another library": [
        'long strnlen(char *, long); int six(void) { return strnlen("abcdef", 9); }',
        "__attribute__((weak)) long strnlen(char *s, long n) { return 0; }",
    ],
    "a pointer to a weak exp2": [WEAK_EXP2 + "double (*f)(double) = exp2; int six() { return 3 * f(1); }"],
    "one that a constructor changes": [WEAK_EXP2 + CHOOSES],
    "a daylight that a constructor clears": [
        ZONE + "int daylight = 1; int six(void) { return 6 + daylight; }"
        "__attribute__((constructor)) static void clear(void) { daylight = 0; }"
    ],
    "its own exp2": ["double exp2(double x) { return 6; } int six(void) { return exp2(1); }"],
    "an allocator's strdup": [
        ALLOCATOR + "char *strdup(const char *s) { return strcpy(take(9), s); }"
        "int six(void) { char *p = strdup(\"6\"); int n = *p - '0'; return free(p), n; }"
    ],
    "its own strdup": ["char *strdup(char *s) { return s; } int six(void) { return 6 * !strdup(0); }"],
    "its own getline": [ALLOCATOR + "int getline(int n) { return n; } int six() { return getline(6); }"],
    "a wrapper": [WRAPPER],
    "a wrapper of another library's": [WRAPPER.replace("(8)", "(1)"), "double cbrt(double x) { return 2; }"],
}
IN_DOUBT = ZONE + "long timezone; int six(void) { zone(); return timezone / 3600; }"

CBRT = "double cbrt(double x) { return 2; }"
CALLS_CBRT = CBRT + "int six(void) { return 3 * cbrt(8); }"
BOTH = """from _ctypes import dlclose
b = ctypes.CDLL(here + "/b.so", ctypes.RTLD_GLOBAL); a = ctypes.CDLL(here + "/a.so")
"""
GAMMA = """double gamma(double x) { return 2 * x; } static int t; int six(void) { return t; }
    void begin(void) {} __attribute__((constructor)) static void fill(void) { t = gamma(3); }"""
STRNLEN = "long strnlen(char *s, long n)"
PYTHON = {
    "a global library is closed": (BOTH + "dlclose(b._handle); six = a.six()", {"b": CBRT, "a": CALLS_CBRT}),
    "and is loaded afresh": (
        BOTH + 'b.count(); dlclose(b._handle); dlclose(a._handle); six = ctypes.CDLL(here + "/b.so").count()',
        {"b": CBRT + "int count(void) { static int n; return n += 6; }", "a": CALLS_CBRT},
    ),
    "a global strnlen": (
        B_FIRST,
        {"b": STRNLEN + "{ return n; }", "a": STRNLEN + '; int six() { return strnlen("abcdefgh", 6); }'},
    ),
    "a global cbrt": (B_FIRST, {"b": CBRT, "a": CALLS_CBRT.replace("{ return 2; }", ";")}),
    "a global exp2 over a weak one": (
        B_FIRST,
        {"b": "double exp2(double x) { return 2; }", "a": LIBRARIES["a weak exp2"][0].replace("(1)", "(5)")},
    ),
    "-init with no clash": (
        SIX,
        {"b": [GAMMA.replace("gamma", "twice"), "-Wl,-init,begin"], "a": ["", *NEEDS_B]},
    ),
}
TOO_LATE = {
    "-init in a needed library": (SIX, {"b": [GAMMA, "-Wl,-init,begin"], "a": ["", *NEEDS_B]}),
    "closed at once": (
        'import _ctypes; a = ctypes.CDLL(here + "/a.so"); six = a.six(); _ctypes.dlclose(a._handle)',
        {"a": [GAMMA, "-nostartfiles"]},
    ),
}


@pytest.fixture
def lab(tmp_path):
    yield (lab := Lab(tmp_path))
    lab.down()


def model(lab, kind, a, b=None):
    if kind == "Python":
        return build(lab, SIX, **{"b": b, "a": [a, *NEEDS_B]} if b else {"a": a})
    files = {"binaries/linux64/b.so": lab.compile(b, "b.so", "-O0", "-fno-builtin")} if b else {}
    files["binaries/linux64/a.so"] = lab.compile(a, "a.so", "-O0", "-fno-builtin", *NEEDS_B * bool(b))
    link = ["-L.", "-l:a.so", "-Wl,-rpath,$ORIGIN/../linux64"]
    lab.fmu("m", [Y], top="int six(void);", step="if (!R[2]) R[2] = six();", link=link, files=files)
    return lab.scenario("run", {"a": "m"})


def refusal(lab, *options):
    done = lab.convoy("reference", "run.toml", "--models", "models", "-o", "out.csv", *options)
    assert done.returncode
    return done.stderr


def refused_at_intake(lab, reason):
    with pytest.raises(Refused, match=reason):
        unpack(lab.folder / "models/s/m.fmu", lab.folder / "unpacked")


@pytest.mark.parametrize("how", LIBRARIES)
@pytest.mark.parametrize("kind", ["C", "Python"])
def test_a_library_gets_the_definition_that_it_means(lab, kind, how):
    model(lab, kind, *LIBRARIES[how])
    assert lab.reference()["a.y"][-1] == 6


def test_so_does_one_without_start_up_code_on_a_fleet(lab):
    lab.fmu("m", [Y], top="int signgam;" + SIGN, step="R[2] = six();", link=["-fno-builtin", "-nostartfiles"])
    assert lab.run({"a": "m"})["a.y"][-1] == 6


@pytest.mark.parametrize("kind", ["C", "Python"])
def test_a_standard_function_of_another_library_is_used_if_it_is_not_weak(lab, kind):
    model(lab, kind, STRNLEN + '; int six(void) { return strnlen("", 6); }', STRNLEN + "{ return n; }")
    assert lab.reference()["a.y"][-1] == 6


def test_a_c_models_own_call_passes_over_a_stand_in_in_its_library(lab):
    a = lab.compile("__attribute__((weak)) long strnlen(char *s, long n) { return 0; }", "a.so")
    link = ["-fno-builtin", "-L.", "-l:a.so", "-Wl,-rpath,$ORIGIN"]
    lab.fmu("m", [Y], step='R[2] = strnlen("abcdef", 9);', link=link, files={"binaries/linux64/a.so": a})
    assert lab.run({"a": "m"})["a.y"][-1] == 6


@pytest.mark.parametrize("kind", ["C", "Python"])
def test_the_loaders_message_outlasts_a_library_that_libc_loads(lab, kind):
    text = """void *dlopen(char *, int), *iconv_open(char *, char *); char *dlerror(void);
        int six(void) { dlopen("absent.so", 2); iconv_open("UTF-8", "KOI8-R"); return dlerror() ? 6 : 1; }"""
    model(lab, kind, text)
    assert lab.reference()["a.y"][-1] == 6


@pytest.mark.parametrize("kind", ["C", "Python"])
def test_a_constructor_finds_no_message_that_is_not_its_own(lab, kind):
    text = """char *dlerror(void); static int t; int six(void) { return t; }
        __attribute__((weak)) int strange(void) { return 6; }
        __attribute__((constructor)) static void fill(void) { t = !dlerror() * strange(); }"""
    model(lab, kind, text)
    assert lab.reference()["a.y"][-1] == 6


def test_a_c_model_keeps_an_environ_that_it_gives_a_value(lab):
    model(lab, "C", "double environ = 6; int six(void) { return environ; }")
    assert lab.reference()["a.y"][-1] == 6


@pytest.mark.parametrize("options", [[], ["-nostartfiles"]], ids=["usual", "no start-up code"])
def test_a_constructors_choice_is_kept_on_a_fleet(lab, options):
    lab.fmu("m", [Y], top=WEAK_EXP2 + CHOOSES, step="R[2] = six();", link=["-fno-builtin", *options])
    assert lab.run({"a": "m"})["a.y"][-1] == 6


@pytest.mark.parametrize(
    "libraries", [[IN_DOUBT], [IN_DOUBT.replace(ZONE, "void zone(void);"), ZONE]], ids=["itself", "another"]
)
@pytest.mark.parametrize("kind", ["C", "Python"])
def test_a_variable_that_may_be_either_is_refused(lab, kind, libraries):
    model(lab, kind, *libraries)
    assert "declare it extern" in refusal(lab)


@pytest.mark.parametrize("how", PYTHON)
def test_what_works_in_a_plain_interpreter_works(lab, how):
    build(lab, PYTHON[how][0], **PYTHON[how][1])
    assert lab.reference()["a.y"][-1] == 6


@pytest.mark.parametrize("how", TOO_LATE)
def test_a_library_that_ran_before_it_was_bound_is_refused(lab, how):
    build(lab, TOO_LATE[how][0], **TOO_LATE[how][1])
    assert "start-up code" in refusal(lab)


def test_a_variable_that_a_later_library_may_set_is_refused_at_intake(lab):
    top = 'a = ctypes.CDLL(here + "/a.so"); ctypes.CDLL(here + "/b.so").parse(); six = a.six()'
    build(lab, top, a=OPTION.replace("parse();", ""), b=PARSE)
    refused_at_intake(lab, 'its resources/a.so defines "optarg".*declare it extern')
    build(lab, top, a="extern " + OPTION.replace("parse();", ""), b=PARSE)
    assert lab.reference()["a.y"][-1] == 6


def test_it_stays_the_models_if_nothing_can_be_loaded_later(lab):
    text = "long timezone; int six(void) { return timezone += 6 - timezone; }"
    model(lab, "C", text)
    assert lab.reference()["a.y"][-1] == 6
    model(lab, "C", text + "void *dlopen(char *, int); void more(char *name) { dlopen(name, 2); }")
    refused_at_intake(lab, '"timezone"')


@pytest.mark.parametrize("name", ["getpagesize", "error", "y1"])
@pytest.mark.parametrize("kind", ["C", "Python", "behind libc"])
def test_a_weak_function_that_is_not_standard_is_refused_at_intake(lab, kind, name):
    text = f"__attribute__((weak)) int {name}(void) {{ return 0; }} int six(void) {{ return {name}(); }}"
    behind_libc(lab, text) if kind == "behind libc" else model(lab, kind, text)
    refused_at_intake(lab, f'defines "{name}".*weakly.*rename it')


STAND_IN = "__attribute__((weak)) int getpagesize() { return 0; } int six() { return 6 * !!getpagesize(); }"
OPENING = """#include <dlfcn.h>\n#include <fcntl.h>\n#include <signal.h>\n#include <unistd.h>
    long sendfile(int, int, void *, long); int memfd_create(char *, int);
    volatile int ended; void hear(int n) { ended++; }
    int ask(void *library) { return ((int (*)(void))dlsym(library, "six"))(); }
    int once(char *path) { void *it = dlopen(path, RTLD_NOW); int six = ask(it); return dlclose(it), six; }
    void *copy(int fd, char *path) { sendfile(fd, open(A, 0), 0, 1 << 30); return dlopen(path, RTLD_NOW); }"""
OPENINGS = {
    "kept": "R[2] = ask(dlopen(A, RTLD_NOW));",
    "closed": "R[2] = once(A);",
    "deleted": 'R[2] = ask(copy(creat("a", 0700), "/proc/self/cwd/a")), unlink("a");',
    "in memory": 'R[2] = ask(copy(dup2(memfd_create("a", 0), 77), "/proc/self/fd/77"));',
}


def opens_one_of_the_hosts(lab, step, text=STAND_IN, *options):
    installed = lab.write("installed/a.so", lab.compile(text, "a.so", "-fno-builtin", *options))
    lab.fmu("m", [Y], top=f'#define A "{installed}"\n{OPENING}', step=step)
    lab.scenario("run", {"a": "m"})
    lab.shares_folder = True


def test_a_host_also_judges_its_own_libraries_that_the_probe_opens(lab):
    opens_one_of_the_hosts(lab, OPENINGS["closed"])
    lab.fmu("other", [Y])
    assert 'installed/a.so defines "getpagesize"' in " ".join(lab.up().split())


@pytest.mark.parametrize("how", OPENINGS)
def test_a_stand_in_is_not_used_in_one_that_no_probe_saw(lab, how):  # bugs 487 and 960
    opens_one_of_the_hosts(lab, OPENINGS[how])
    assert 'defines "getpagesize"' in " ".join(refusal(lab, "--shared-path", lab.folder).split())


def test_nor_in_one_without_start_up_code_that_binds_itself(lab):
    opens_one_of_the_hosts(
        lab, OPENINGS["closed"].replace("once(A)", "ask(dlopen(A, 10))"), STAND_IN, "-nostartfiles"
    )
    assert 'defines "getpagesize"' in " ".join(refusal(lab, "--shared-path", lab.folder).split())


@pytest.mark.parametrize("images", ["false", "true"])
def test_nor_on_a_fleet_in_a_worker_or_a_runner(lab, images):
    copy = 'FILE *f = fopen("p", "w"); fwrite(bytes, 1, sizeof bytes, f), fclose(f);'
    top = f'#define A ""\n{OPENING} char bytes[] = {{{str([*lab.compile(STAND_IN, "a.so")])[1:-1]}}};'
    lab.fmu("m", [Y, GAIN], top=top, step=f'if (R[3] == 7) {{ {copy} R[2] = once("./p"), unlink("p"); }}')
    lab.up(more=f"defaults.images = {images}")
    status = lab.wait(lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 7 }")})))
    assert status["state"] == "failed" and "cannot be told from its host's" in status["error"]


def test_a_variable_that_may_lack_an_extern_is_refused_in_such_a_library(lab):
    opens_one_of_the_hosts(lab, OPENINGS["closed"], OPTION.replace("parse();", ""))
    assert "declare it extern" in refusal(lab, "--shared-path", lab.folder)


HARMLESS = {
    "no name of libc": "int six(void) { return 6; }",
    "its own gamma": GAMMA,
    "its own getopt": 'char *optarg; int getopt() { optarg = "6"; } int six() { return 6 + !!optarg; }',
    "an unused stand-in": STAND_IN.replace("!!getpagesize()", "1"),
}


@pytest.mark.parametrize("how", HARMLESS)
def test_a_model_hears_of_no_child_when_it_opens_a_harmless_one(lab, how):  # bug 961
    opens_one_of_the_hosts(lab, "signal(SIGCHLD, hear); R[2] = ask(dlopen(A, 2)) + ended;", HARMLESS[how])
    assert lab.reference()["a.y"][-1] == 6


def test_a_standard_stand_in_gives_way_in_a_library_of_the_hosts_too(lab):
    b = lab.write("installed/b.so", lab.compile(f"__attribute__((weak)) {STRNLEN} {{ return 0; }}", "b.so"))
    text = STRNLEN + '; int six(void) { return strnlen("abcdef", 9); }'
    opens_one_of_the_hosts(lab, OPENINGS["kept"], text, "-L.", "-l:b.so", f"-Wl,-rpath,{b.parent}")
    assert lab.reference()["a.y"][-1] == 6


def test_but_not_if_nothing_calls_it_or_libc_no_longer_offers_it(lab):
    weak = "__attribute__((weak)) int getpagesize(void) {} __attribute__((weak)) int step(void) { return 6; }"
    model(lab, "C", weak + "int six(void) { return step(); }")
    assert lab.reference()["a.y"][-1] == 6


def test_a_copy_of_libm_and_a_damaged_library_are_no_reason_to_refuse(lab):
    libm = Path(next(path for path in symbols.mapped() if Path(path).name.startswith(("libm.", "libm-"))))
    files = {"binaries/linux64/libm.so.6": libm.read_bytes(), "resources/cut.so": libm.read_bytes()[:999]}
    lab.fmu("m", [Y], step="R[2] = -8 * y1(1 + 0 * t);", files=files)
    lab.scenario("run", {"a": "m"})
    assert int(lab.reference()["a.y"][-1]) == 6


def test_a_c_models_library_gets_a_name_from_one_that_only_it_needs(lab):
    model(lab, "C", CALLS_STEP, STEP)
    assert lab.reference()["a.y"][-1] == 6 == lab.run({"a": "m", "b": "m"})["b.y"][-1]


def behind_libc(lab, *libraries, is_late=False, folder="binaries/linux64"):
    """The model needs libc and libm, and these only through another. Each is a source, or it and options.

    With no `folder` they are installed on the host.
    """
    where = f"$ORIGIN/../../{folder}" if folder else lab.folder / "build"
    files, needs = {}, ["-L.", "-Wl,--no-as-needed", f"-Wl,-rpath,$ORIGIN:{where}"]
    for n, parts in enumerate(libraries):
        text, *options = [parts] if isinstance(parts, str) else parts
        library = lab.compile(text, f"{n}.so", "-O0", "-fno-builtin", *options)
        files |= {f"{folder}/{n}.so": library} if folder else {}
    lab.shares_folder = not folder
    text = "int six(void); int get(void) { return six(); }"
    files["binaries/linux64/a.so"] = lab.compile(
        text, "a.so", *needs, *(f"-l:{n}.so" for n in range(len(libraries)))
    )
    if is_late:
        files["binaries/linux64/p.so"] = lab.compile("", "p.so", *needs, "-l:a.so", "-lm")
    link = needs if is_late else [*needs, "-l:a.so", "-lm"]
    get = 'int (*get)(void) = dlsym(dlopen("p.so", RTLD_LAZY), "get");' if is_late else "int get(void);"
    lab.fmu("m", [Y], top="#include <dlfcn.h>", step=get + "if (!R[2]) R[2] = get();", link=link, files=files)
    lab.scenario("run", {"a": "m"})


BY_VERSION = """void *dlvsym(void *, char *, char *); double y1(double); int six() { return -8 * y1(1); }
    double y1(double x) { return ((double (*)(double))dlvsym((void *)-1, "y1", "VERSION"))(x); }
    """.replace("VERSION", "GLIBC_2.2.5" if os.uname().machine == "x86_64" else "GLIBC_2.17")
OWN_Y1 = "double y1 = 6; int six(void) { return y1; }"
BEHIND = {
    "a constructor": [GAMMA],
    "a variable": [OWN_Y1],
    "one that two define": [
        "double y1; void set(void); int six(void) { return set(), y1; }",
        "double y1; void set(void) { y1 = 6; }",
    ],
    "a pointer that a constructor changes": [
        "double y1, x = 6, *p = &y1; int six(void) { return *p; }"
        "__attribute__((constructor)) static void aim(void) { p = &x; }"
    ],
    "an indirect function": [
        "static int it(void) { return 6; } static void *choose(void) { return it; }"
        'int step(void) __attribute__((ifunc("choose"))); int six(void) { return step(); }'
    ],
    "its own connect": ["int connect(int n) { return n; } int six(void) { return connect(6); }"],
    "libm's y1 beside a variable": [
        "double y1(double); int six(void) { return 6 * (y1(1) < 0); }",
        "int y1;",
    ],
    "a wrapper that is linked to libm": [[WRAPPER, "-Wl,--no-as-needed", "-lm"]],
    "a wrapper that asks for a version": [BY_VERSION],
    "a wrapper of libc's": [
        """void *dlsym(void *, char *); int six(void) { int atoi(char *); return atoi("3"); }
        int atoi(char *s) { return 2 * ((int (*)(char *))dlsym((void *)-1, "atoi"))(s); }"""
    ],
    "no start-up code, and no clash": [["int six(void) { return 6; }", "-nostartfiles"]],
}


@pytest.mark.parametrize("how", LIBRARIES | BEHIND)
def test_a_library_behind_libc_gets_the_definition_that_it_means(lab, how):
    behind_libc(lab, *(LIBRARIES | BEHIND)[how])
    assert lab.reference()["a.y"][-1] == 6


def test_so_does_an_allocator_that_is_not_edited(lab):
    frees = 'char *strdup(char *); double y1 = 6; int six(void) { return free(strdup("")), y1; }'
    behind_libc(lab, ALLOCATOR.replace("*p) {}", "*p) { __builtin_trap(); }") + frees, folder="resources")
    assert lab.reference()["a.y"][-1] == 6


def test_so_does_one_that_is_loaded_later_and_lazily(lab):
    behind_libc(lab, GAMMA, is_late=True)
    assert lab.reference()["a.y"][-1] == 6


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(
    ("library", "reason"),
    [("__thread " + OWN_Y1, "thread-local"), ([GAMMA, "-nostartfiles"], "start-up code")],
    ids=["thread-local", "no start-up code"],
)
@pytest.mark.parametrize("folder", ["binaries/linux64", None], ids=["brought", "installed"])
def test_one_that_cannot_be_bound_is_refused(lab, library, reason, is_late, folder):
    behind_libc(lab, library, is_late=is_late, folder=folder)
    assert reason in refusal(lab, "--shared-path", lab.folder)


NAMESAKES = {
    "its own gamma": [GAMMA],
    "a variable with a function's name": [
        "double time = 6; long now(void); int six(void) { return now() > 99 ? time : 1; }",
        "long time(void *); long now(void) { return time(0); }",
    ],
    "a wrapper": [BY_VERSION],
}
REPLACEMENTS = {
    "connect": BEHIND["its own connect"],
    "exp2": LIBRARIES["its own exp2"],
    "signgam": LIBRARIES["its own signgam"],
    "optarg": LIBRARIES["optarg, set in another library"],
    "s?rand": [
        "static int n; void srand(int s) { n = s; } int rand(void) { return n++; } void seed(void);"
        "int six(void) { srand(6); int first = rand(); seed(); return first == rand() ? 6 : 1; }",
        "void srand(int); void seed(void) { srand(6); }",
    ],
}


@pytest.mark.parametrize("how", NAMESAKES)
def test_an_installed_library_behind_libc_gets_the_definition_that_it_means(lab, how):
    behind_libc(lab, *NAMESAKES[how], folder=None)
    assert lab.reference()["a.y"][-1] == 6


@pytest.mark.parametrize("name", REPLACEMENTS)
def test_it_is_refused_at_intake_if_it_may_mean_to_replace_libcs(lab, name):
    behind_libc(lab, *REPLACEMENTS[name], folder=None)
    refused_at_intake(lab, f'the host\'s .*0.so defines "{name}".*put that library in the FMU')


def test_but_not_if_the_model_is_linked_to_it(lab):
    installed = lab.write("installed/b.so", lab.compile(*BEHIND["its own connect"], "b.so"))
    link = ["-L.", "-l:b.so", f"-Wl,-rpath,{installed.parent}"]
    lab.fmu("m", [Y], top="int six(void);", step="R[2] = six();", link=link)
    lab.scenario("run", {"a": "m"})
    lab.shares_folder = True
    assert lab.reference()["a.y"][-1] == 6


def test_a_wrapper_that_asks_for_a_version_finds_libm_without_being_linked_to_it(lab):
    model(lab, "C", BY_VERSION)
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_behind_libc_that_is_installed_on_the_host_uses_its_own_names(lab):
    installed = lab.write("installed/b.so", lab.compile(STEP, "b.so"))
    a = lab.compile(CALLS_STEP, "a.so", *NEEDS_B, f"-Wl,-rpath,{installed.parent}")
    link = ["-L.", "-l:a.so", "-Wl,-rpath,$ORIGIN"]
    lab.fmu(
        "m", [Y], top="int six(void);", step="R[2] = six();", link=link, files={"binaries/linux64/a.so": a}
    )
    lab.scenario("run", {"a": "m"})
    lab.shares_folder = True
    assert lab.reference()["a.y"][-1] == 6 == lab.run({"a": "m"})["a.y"][-1]
