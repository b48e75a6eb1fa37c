"""Options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from convoy.client.base.files import Format

Profile = Annotated[
    Path | None,
    typer.Option(
        "--profile", metavar="FILE", help="Names the brokers and credentials [default: $CONVOY_PROFILE]."
    ),
]
Json = Annotated[bool, typer.Option("--json", help="Print one JSON document and nothing else.")]
Files = Annotated[list[Path], typer.Argument(metavar="FILE...", help="Scenario files, or folders of them.")]
Target = Annotated[str, typer.Argument(metavar="RUN|BATCH", help="An id, a name, or `last`.")]
Id = Annotated[str, typer.Argument(metavar="RUN|BATCH", help="The id of a run or a batch.")]
Overlays = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Set a TOML key in every scenario. Repeatable."),
]
NoScouts = Annotated[bool, typer.Option("--no-scouts", help="Step in lockstep: no model ever sees a guess.")]
Wait = Annotated[bool, typer.Option("--wait", help="Show progress until every run has ended.")]
Timeout = Annotated[
    str | None,
    typer.Option(metavar="SECONDS", help="Wait, but at most so long, as in 600 or '8 h'. The runs go on."),
]
Priority = Annotated[int, typer.Option(min=-1000, max=1000, help="Higher goes first.")]

Output = Annotated[
    Path,
    typer.Option("--output", "-o", help="A .parquet, .csv, .mf4 or .mat file, or a folder for a file a run."),
]
FolderFormat = Annotated[
    Format | None, typer.Option("--format", help="Of files in a folder [default: parquet].")
]
Signals = Annotated[
    list[str] | None,
    typer.Option(
        "--signal", "-s", metavar="NAME", help="A signal, or a pattern such as 'pack.*'. Repeatable."
    ),
]
Start = Annotated[float | None, typer.Option("--from", metavar="SECONDS", help="Leave out earlier rows.")]
Stop = Annotated[float | None, typer.Option("--to", metavar="SECONDS", help="Leave out later rows.")]
Inputs = Annotated[
    bool, typer.Option("--inputs", help="Add what each connected input was given for each step.")
]
Every = Annotated[int, typer.Option(min=1, metavar="N", help="Keep every N-th step.")]
