"""Tells from a model's library whether other units in its process could notice it, or it them.

Each unit has its own copy of its library, so it can reach another only through what it imports, or through
the kernel. Whatever is not known to be harmless counts against it.
"""

import os
import re
from pathlib import Path

from convoy.fmi.package import elf
from convoy.fmi.package.model import Model
from convoy.fmi.sandbox.python_models import is_python_model

SYSTEM_LIBRARIES = re.compile(r"(lib(c|m|mvec|dl|rt|pthread|gcc_s|stdc\+\+)|ld-linux[\w-]*)\.so\.\d+")

_MATHS = """
    a?(sin|cos|tan)h? atan2 sincos exp exp2 exp10 expm1 log log2 log10 log1p logb ilogb pow sqrt cbrt hypot
    erfc? [lt]gamma [jy][01n] ceil floor trunc l?l?round l?l?rint nearbyint fmod remainder remquo modf frexp
    ldexp scalbl?n fabs fdim fma fmax fmin copysign nextafter nan finite isnan isinf fpclassify signbit
    c(a?(sin|cos|tan)h?|exp|log|pow|sqrt|abs|arg)
"""
# Each unit has its own floating-point environment, generators and errno: see unit_enter in native/unit.c.
_KEPT_FOR_EACH_UNIT = r"""
    fe(get|set)(round|env|exceptflag) fe(clear|test|raise|hold|enable|disable|get)except feupdateenv
    s?rand s?random [dlms]rand48 __errno_location
"""
# No model that shares a process can change the locale or the environment, which some of these read.
_STATELESS = r"""
    (m|c|re|aligned_)alloc posix_memalign free l?l?(abs|div) qsort bsearch rand_r getenv
    mem(cpy|pcpy|move|set|cmp|chr) b(cmp|zero) st[rp]n?cpy strn?(cat|cmp|casecmp|len|dup) str(r?chr|str|pbrk)
    strc?spn strtok_r strto(d|f|ld|u?ll?) ato(f|i|ll?) v?(s|sn|as)printf v?sscanf to(lower|upper)
    is(alnum|alpha|digit|lower|print|punct|space|upper|xdigit) __ctype_(b|tolower|toupper)_loc
    _?(set|long)jmp __sigsetjmp __(mul|div)[sdx]c3 __powi[sdx]f2
    pthread_mutex_(init|destroy|lock|trylock|unlock) pthread_once (__)?pthread_key_create
"""
_OUTWARD = r"""
    stdout stderr v?f?printf f?puts f?putc putchar fwrite fflush
    time clock_gettime gettimeofday (u|nano)?sleep abort _?exit __assert_fail
"""
_OF_COMPILERS = r"""
    _ITM_\w+ _Jv_RegisterClasses __gmon_start__ __stack_chk_(fail|guard) __tls_get_addr __libc_single_threaded
    __cxa_(finalize|atexit|pure_virtual|guard_\w+|(allocate|free)_exception|(begin|end)_catch|(re)?throw)
    __cxa_(throw_bad_array_new_length|bad_cast|call_unexpected|get_exception_ptr) __dynamic_cast
    __gxx_personality_v0 _Unwind_Resume _ZSt9terminatev
"""
# In mangled form: new and delete, type information, exceptions, strings, and the insides of containers.
_OF_CPP = r"""
    _Z(n[wa]|d[la])\w+ _ZT[IV]\w+ _ZSt\d+__throw_\w+ _ZNSt8ios_base4Init[CD]1Ev _ZSt21ios_base_library_initv
    _ZNK?St\d+(exception|bad_alloc|\w+?_error|invalid_argument|out_of_range)([CD][012]|4what)\w+
    _ZNK?St7__cxx1112basic_stringIc\w+ _ZNSaIcE[CD][12]\w+ _ZSt\d+_Rb_tree_\w+ _ZSt11_Hash_bytes\w+
    _ZNK?St8__detail(15_List_node_base|20_Prime_rehash_policy)\w+
"""
_HARMLESS = re.compile(
    "|".join(
        [
            f"(_ZGV\\w+_|__)?({'|'.join(_MATHS.split())})[fl]?(_finite)?",
            f"(__|__isoc\\d\\d_)?({'|'.join((_STATELESS + _OUTWARD).split())})(_chk)?",
            *(_KEPT_FOR_EACH_UNIT + _OF_COMPILERS + _OF_CPP).split(),
        ]
    )
)
_OF_ITS_PLACE = re.compile(rb"rand|getenv")  # none of the harmless names opens a file
_NEW_OR_DELETE = (b"_Znw", b"_Zna", b"_Zdl", b"_Zda")


def obstacle(model: Model) -> str | None:
    """Why each of its units needs a process of its own. It names the model's insides, so is for its owner."""
    if model.binary.is_for_windows:
        return "it runs under Wine"
    if is_python_model(Path(model.folder, "resources")):
        return "it runs in Python"
    if model.needs_tool:
        return "it needs an external tool"
    content = Path(model.folder, model.binary.path).read_bytes()
    symbols = [each for each in elf.symbols(content) if each.name]
    if not symbols:
        return "its library does not list its imports"
    brought = {os.path.basename(file.path) for file in model.stock.files}
    for name in elf.needed(content):
        if name in brought or not SYSTEM_LIBRARIES.fullmatch(name):
            return f"it loads {name}"
    for symbol in symbols:
        name = symbol.name.decode(errors="replace")
        if not symbol.is_defined and not _HARMLESS.fullmatch(name):
            return f"it uses {name}"
        if symbol.is_defined and symbol.name.startswith(_NEW_OR_DELETE):  # libstdc++ would use it for all
            return "it has its own operator new or delete"
    if elf.has_static_tls(content):
        return "it has initial-exec thread-local data, for which a process has little room"
    if elf.may_call_kernel(content):
        return "its code may make system calls without libc"
    return None


def ignores_place(model: Model) -> bool:
    """Of one that may share a process: it cannot tell whose folders and generators it has."""
    content = Path(model.folder, model.binary.path).read_bytes()
    return not any(_OF_ITS_PLACE.search(each.name) for each in elf.symbols(content))
