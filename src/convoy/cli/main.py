"""The `convoy` command. It imports only the module of the command that was asked for."""

import gc
import io
import os
import signal
import sys
from collections.abc import Sequence
from importlib import import_module
from pathlib import Path
from typing import Annotated, NamedTuple

import typer

from convoy.errors import ConvoyError


class Command(NamedTuple):
    """Where a command lives: `attribute` is a function, or a Typer with commands of its own."""

    module: str
    attribute: str
    summary: str


COMMANDS = {
    "demo": Command("demo", "demo", "Run a short night on this machine, through faults."),
    "example": Command("example", "example", "Write an example's fleet, models and scenarios."),
    "submit": Command("runs", "submit", "Submit scenarios as one batch."),
    "status": Command("runs", "status", "Show how runs are doing."),
    "report": Command("report", "report", "Say which runs broke a limit, with their figures."),
    "results": Command("results", "results", "Write results as Parquet, CSV or MDF4."),
    "dashboard": Command("dashboard", "dashboard", "Open the dashboard in a browser."),
    "cancel": Command("runs", "cancel", "End runs and free their places."),
    "models": Command("catalogue", "models", "List or describe the models on offer."),
    "check": Command("scenarios", "check", "Check scenarios without running them."),
    "import": Command("scenarios", "import_", "Make a scenario from an SSP system."),
    "explain": Command("explain", "explain", "Forecast the finish, and say what limits it."),
    "compare": Command("compare", "compare", "Show what changed between two runs or batches."),
    "rerun": Command("runs", "rerun", "Run a run or a batch again."),
    "delete": Command("runs", "delete", "Delete ended runs and their results."),
    "batches": Command("catalogue", "batches", "List your batches."),
    "hosts": Command("catalogue", "hosts", "Show the suppliers' hosts and their load."),
    "reference": Command("reference", "reference", "Run scenarios here, from FMUs that you hold."),
    "fleet": Command("fleet", "app", "Run a whole deployment on this machine."),
    "broker": Command("broker", "app", "Run a broker."),
    "host": Command("host", "app", "Run a supplier's host agent."),
    "deploy": Command("deploy", "deploy", "Write each machine's files for a real deployment."),
    "invite": Command("invite", "invite", "Invite a supplier's hosts, a customer or an operator."),
    "join": Command("invite", "join", "Turn an invitation into a profile."),
    "revoke": Command("invite", "revoke", "Void a party's credentials."),
    "qualify": Command("host", "qualify", "Test whether a model repeats and restores exactly."),
}
_TIDY_COMMANDS = (
    "demo",
    "results",
    "report",
)  # they unwind when terminated, to leave no fleet or scratch file behind


def _show_version(asked: bool) -> None:
    if asked:
        from importlib.metadata import version

        print(f"convoy {version('convoy-cosim')}")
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


def _prepare_process(asked: str | None) -> None:
    if asked != "host":  # whose models inherit the environment
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # or importing numpy spins a thread on every core
    if asked in COMMANDS:  # collecting among what imports make, also at exit, is a fifth of `status`
        gc.disable()
        import_module(f"convoy.cli.{COMMANDS[asked].module}")
        gc.freeze()
        gc.enable()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # a name may not fit the locale
    for number in (signal.SIGTERM, signal.SIGHUP) if asked in _TIDY_COMMANDS else ():
        if signal.getsignal(number) == signal.SIG_DFL:
            signal.signal(number, lambda number, _: sys.exit(128 + number))


def _print_error(text: str) -> None:
    from convoy.cli.output import print_json

    print_json({"error": text.encode(errors="backslashreplace").decode()})


def main(arguments: Sequence[str] | None = None) -> None:
    """Run a command and exit. This is the one place where an error becomes a message and a status."""
    words = list(sys.argv[1:] if arguments is None else arguments)
    asked = _asked_command(words)
    _prepare_process(asked)
    try:
        build(asked)(words, prog_name="convoy")
    except ConvoyError as error:
        from convoy.cli.output import complain

        complain(str(error))
        if "--json" in words:
            _print_error(str(error))
        sys.exit(error.exit_status)
    except SystemExit as ending:
        # Typer has shown a mistake in the arguments, and exits from within its handler.
        if "--json" in words and isinstance(ending.__context__, typer.TyperException):
            _print_error(ending.__context__.format_message())
        raise
