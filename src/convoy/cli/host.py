"""`convoy host`: what a supplier types."""

from pathlib import Path
from typing import Annotated

import typer

from convoy.host import config, masking

app = typer.Typer(rich_markup_mode=None)


@app.callback(invoke_without_command=True)
def host(context: typer.Context, path: Annotated[Path, typer.Option("--config")] = Path("host.toml")) -> None:
    """Run a supplier's host agent."""
    from convoy.host.service import serve

    settings = config.load(path)
    masking.restart_masked(settings.mask_cpu_features)
    serve(settings)
