"""The `convoy` command. It imports only the module of the command that was asked for."""

import contextlib
import errno
import gc
import io
import os
import signal
import sys
from collections.abc import Sequence
from importlib import import_module
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated, NamedTuple, NoReturn

import typer

from convoy.errors import ConvoyError, Refused


class Command(NamedTuple):
    """Where a command lives: `attribute` is a function, or a Typer with commands of its own."""

    module: str
    attribute: str
    summary: str


COMMANDS = {
    "demo": Command("local.demo", "demo", "Run a short night on this machine, through faults."),
    "example": Command("local.example", "example", "Write an example's fleet, models and scenarios."),
    "submit": Command("customer.runs", "submit", "Submit scenarios as one batch."),
    "status": Command("customer.runs", "status", "Show how runs are doing."),
    "report": Command("customer.report", "report", "Say which runs broke a limit, with their figures."),
    "results": Command("customer.results", "results", "Write results as Parquet, CSV, MDF4 or MAT."),
    "dashboard": Command("customer.dashboard", "dashboard", "Open the dashboard in a browser."),
    "cancel": Command("customer.runs", "cancel", "End runs and free their places."),
    "pause": Command("customer.runs", "pause", "Hold a batch's runs, and free their hosts and seats."),
    "resume": Command("customer.runs", "resume", "Go on with a paused batch."),
    "models": Command("customer.catalogue", "models", "List or describe the models on offer."),
    "check": Command("customer.scenarios", "check", "Check scenarios without running them."),
    "import": Command("customer.scenarios", "import_", "Make a scenario from an SSP system."),
    "explain": Command("customer.explain", "explain", "Forecast the finish, and say what limits it."),
    "compare": Command("customer.compare", "compare", "Show what changed between two runs or batches."),
    "rerun": Command("customer.runs", "rerun", "Run a run or a batch again."),
    "keep": Command("customer.runs", "keep", "Exempt a batch from the retention."),
    "delete": Command("customer.runs", "delete", "Delete ended runs and their results."),
    "batches": Command("customer.catalogue", "batches", "List your batches."),
    "hosts": Command("customer.catalogue", "hosts", "Show the suppliers' hosts and their load."),
    "token": Command("customer.token", "app", "Make, list or revoke tokens for plain HTTP."),
    "reference": Command("customer.reference", "reference", "Run scenarios here, from FMUs that you hold."),
    "fleet": Command("local.fleet", "app", "Run a whole deployment on this machine."),
    "broker": Command("admin.broker", "app", "Run a broker."),
    "archive": Command("admin.archive", "app", "Make an archive, or free it of what was deleted."),
    "host": Command("admin.host", "app", "Run a supplier's host agent."),
    "deploy": Command("admin.deploy", "deploy", "Write each machine's files for a real deployment."),
    "rotate": Command("admin.deploy", "rotate", "Replace the key with which brokers sign credentials."),
    "invite": Command(
        "admin.invite", "invite", "Invite a supplier's hosts, a customer, a viewer or an operator."
    ),
    "join": Command("admin.invite", "join", "Turn an invitation into a profile."),
    "members": Command("admin.invite", "members", "List the members and the open invitations."),
    "revoke": Command("admin.invite", "revoke", "Void a party's credentials, or withdraw an invitation."),
    "qualify": Command("admin.host", "qualify", "Test whether a model repeats and restores exactly."),
}
_NOT_IN_A_CLIENT = ("demo", "example", "reference", "fleet", "host", "archive", "deploy", "rotate", "qualify")
_HAVE_OWN_SIGNALS = ("broker", "host", "qualify", "fleet", "dashboard")


def _show_version(asked: bool) -> None:
    if asked:
        from convoy.capabilities import VERSION

        print(f"convoy {VERSION}")
        raise typer.Exit


def _root(
    profile: Annotated[
        Path | None, typer.Option(help="The profile that names the brokers [default: $CONVOY_PROFILE].")
    ] = None,
    version: Annotated[
        bool, typer.Option("--version", callback=_show_version, is_eager=True, help="Show the version.")
    ] = False,
) -> None:
    """Run one FMI co-simulation out of models that stay on their owners' machines.

    Exit status: 0 success, 1 a run did not finish or pass, or the cluster did not answer, 2 refused input.
    """
    if profile is not None:
        os.environ["CONVOY_PROFILE"] = str(profile)


def _asked_command(arguments: Sequence[str]) -> str | None:
    for before, word in zip(["", *arguments], arguments, strict=False):
        if not word.startswith("-") and before != "--profile":
            return word
    return None


def build(asked: str | None) -> typer.Typer:
    """The application, with the command `asked` loaded and the others only listed."""
    app = typer.Typer(
        add_completion=False,
        no_args_is_help=True,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
        context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110},
    )
    app.callback()(_root)
    for name, command in COMMANDS.items():
        if name != asked:
            app.command(name, short_help=command.summary)(lambda: None)
            continue
        target = getattr(import_module(f"convoy.cli.{command.module}"), command.attribute)
        if isinstance(target, typer.Typer):
            app.add_typer(target, name=name, short_help=command.summary)
        else:
            app.command(name, short_help=command.summary)(target)
    return app


def _require_installed(asked: str | None, words: Sequence[str]) -> None:
    serves = asked == "broker" and any(word.startswith("--config") for word in words)
    if (serves or asked in _NOT_IN_A_CLIENT) and not find_spec("convoy.wire._native"):
        raise Refused(
            f"only the client is installed here; this `convoy {asked}` needs all of Convoy, on Linux"
        )


def _prepare_process(asked: str | None) -> None:
    if asked != "host":  # whose models inherit the environment
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # or importing numpy spins a thread on every core
    if asked in COMMANDS:  # collecting among what imports make, also at exit, is a fifth of `status`
        gc.disable()
        import_module(f"convoy.cli.{COMMANDS[asked].module}")
        gc.freeze()
        gc.enable()
        if COMMANDS[asked].module.startswith("customer."):
            gc.set_threshold(200_000)  # or collecting takes two thirds of a command on 100,000 runs
    if isinstance(sys.stdout, io.TextIOWrapper):
        if isinstance(raw := sys.stdout.buffer, io.FileIO):  # PYTHONUNBUFFERED: a short write loses the rest
            sys.stdout = open(raw.fileno(), "w", 1, sys.stdout.encoding, closefd=False)  # noqa: SIM115
        sys.stdout.reconfigure(errors="backslashreplace")  # a name may not fit the locale
    if asked in COMMANDS and asked not in _HAVE_OWN_SIGNALS:
        _unwind_on_signals()


def _unwind_on_signals() -> None:
    """A command that is told to stop leaves no fleet or scratch file behind."""
    from convoy.client.base.files import stopping

    def stop(number: int, _: object) -> None:
        if number != signal.SIGINT and stopping.is_set():
            return  # it would cut the tidying short
        stopping.set()
        raise KeyboardInterrupt if number == signal.SIGINT else SystemExit(128 + number)

    for number in (each for each in signal.Signals if each.name in ("SIGTERM", "SIGHUP", "SIGINT")):
        if signal.getsignal(number) in (signal.SIG_DFL, signal.default_int_handler):
            signal.signal(number, stop)


def _fail(message: str, exit_status: int, as_json: bool) -> NoReturn:
    from convoy.cli.base.output import complain

    with contextlib.suppress(OSError):
        complain(message)
        if as_json:
            _print_error(message)
    try:
        sys.stdout.flush()
    except OSError:  # it is what failed, and Python would try again as it exits
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
    sys.exit(exit_status)


def _print_error(text: str) -> None:
    from convoy.cli.base.output import print_json

    print_json({"error": text.encode(errors="backslashreplace").decode()})


def main(arguments: Sequence[str] | None = None) -> None:
    """Run a command and exit. This is the one place where an error becomes a message and a status."""
    words = list(sys.argv[1:] if arguments is None else arguments)
    asked = _asked_command(words)
    try:
        _require_installed(asked, words)
        _prepare_process(asked)
        build(asked)(words, prog_name="convoy")
    except ConvoyError as error:
        _fail(str(error), error.exit_status, "--json" in words)
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise
        _fail(f"{error.filename or 'a file'} could not be written: {error.strerror}", 1, "--json" in words)
    except SystemExit as ending:
        # Typer has shown a mistake in the arguments, and exits from within its handler.
        if "--json" in words and isinstance(ending.__context__, typer.TyperException):
            _print_error(ending.__context__.format_message())
        raise
