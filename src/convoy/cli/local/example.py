"""`convoy example`."""

from pathlib import Path
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say
from convoy.client.base.wording import count
from convoy.examples.write import EXAMPLES, write


def example(
    name: Annotated[str, typer.Argument(metavar="NAME")],
    folder: Annotated[Path, typer.Argument(metavar="DIR")],
    runs: Annotated[int | None, typer.Option(metavar="N", help="How many scenarios.")] = None,
    steps: Annotated[int | None, typer.Option(metavar="N", help="The steps of each.")] = None,
    seed: Annotated[int, typer.Option(metavar="S", help="Each seed gives other data.")] = 1,
    as_json: options.Json = False,
) -> None:
    scenarios = write(name, folder, runs, steps, seed)
    if as_json:
        print_json({"fleet": str(folder / "fleet.toml"), "scenarios": [str(path) for path in scenarios]})
        return
    say(f"Wrote {count(len(scenarios), 'scenario')}, their models and a fleet to {folder}. Next:")
    say(f"  convoy fleet up {folder / 'fleet.toml'} --dir {folder / 'fleet'}")
    say(f"  export CONVOY_PROFILE={folder / 'fleet' / 'profile.toml'}")
    say(f"  convoy submit {folder / 'scenarios'} --wait")


# "\b" keeps the help from rewrapping the list.
example.__doc__ = (
    "Write DIR/fleet.toml, DIR/models/ and DIR/scenarios/*.toml. NAME is one of:\n\n\b\n"
    + "\n".join(f"{name:11}{entry.summary}" for name, entry in EXAMPLES.items())
)
