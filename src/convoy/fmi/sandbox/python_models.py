"""Recognises PythonFMU models, and makes the libraries that models load use their own names."""

import functools
import importlib
import os
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from convoy.fmi import _native
from convoy.fmi.package import library_copies

# The toolchain's names, and those that stay the process's.
_NEVER_OWN = rb"^(_.*|Py.*|environ|%b)$" % library_copies.ALLOCATOR.pattern
EXCEPTED_NAMES = _NEVER_OWN, rb"^(%b)$" % library_copies.ALLOCATING.pattern
LOGGING = "CONVOY_MODEL_LOGGING"  # in the environment, it turns models' logs on. native/unit.c reads it too
_CALLED = (
    "__init__", "setup_experiment", "enter_initialization_mode", "exit_initialization_mode", "do_step",
    "get_real", "set_real", "get_integer", "set_integer", "get_boolean", "set_boolean", "get_string",
    "set_string", "terminate",
)  # fmt: skip


def is_python_model(resources: Path) -> bool:
    return (resources / "slavemodule.txt").is_file()


def prepare(resources: Path) -> None:
    """Call it before a unit is instantiated. One that loads libraries has its process to itself."""
    _native.put_own_names_first(*EXCEPTED_NAMES, is_python_model(resources))
    if is_python_model(resources):
        _spare_network_cards()
        if LOGGING in os.environ:
            _log_tracebacks(resources)


@functools.cache
def _spare_network_cards() -> None:
    """PythonFMU asks for one to make an id that no run uses. Only the model's own questions are to count."""
    import uuid

    def uuid1(*arguments: Any, true: Any = uuid.uuid1, **keywords: Any) -> Any:
        is_pythonfmus = sys._getframe(1).f_globals.get("__name__", "").startswith("pythonfmu")
        return uuid.uuid4() if is_pythonfmus else true(*arguments, **keywords)

    uuid.uuid1 = uuid1


def _log_tracebacks(resources: Path) -> None:
    """PythonFMU logs only an exception's text, so each method that it calls is made to print the rest."""

    def wrap_methods(model: type) -> None:
        for name in _CALLED:
            if method := getattr(model, name, None):
                setattr(model, name, _telling(method))

    sys.path.insert(0, str(resources))  # as its library is about to, for the `pythonfmu` that it brings
    with suppress(ImportError, AttributeError):
        importlib.import_module("pythonfmu").Fmi2Slave.__init_subclass__ = classmethod(wrap_methods)


def _telling(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call(*arguments: Any, **keywords: Any) -> Any:
        try:
            return method(*arguments, **keywords)
        except Exception as error:
            caller = sys._getframe().f_back
            # Only for PythonFMU's own calls. If the model is the caller, it may yet catch the error.
            if not caller or caller.f_globals["__name__"].startswith("convoy."):
                frames = error.__traceback__
                traceback.print_exception(type(error), error, frames and frames.tb_next)
            raise

    return call
