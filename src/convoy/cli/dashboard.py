"""`convoy dashboard`."""

import asyncio
import contextlib
import os
import sys
import webbrowser
from typing import Annotated

import typer

from convoy.cli import options
from convoy.cli.output import complain, say
from convoy.client import profile as profiles
from convoy.errors import Refused
from convoy.scenario.wording import quoted, suggestion
from convoy.web.passes import LINK_S, make_link
from convoy.web.tunnel import Tunnel
from convoy.wire.identity import Credentials

PORT = 8472
# Browsers take this name for this machine. Unlike `localhost`, it shares no cookies with other programs.
HOST = "convoy.localhost"


def dashboard(
    direct: Annotated[
        bool, typer.Option("--direct", help="Link to the broker's own address, and exit.")
    ] = False,
    broker: Annotated[str | None, typer.Option(metavar="NAME", help="Sign in at this broker.")] = None,
    port: Annotated[
        int | None, typer.Option(min=0, max=65535, help=f"The local port [default: {PORT}, or any free one].")
    ] = None,
    no_open: Annotated[bool, typer.Option("--no-open", help="Only print the link.")] = False,
    profile: options.Profile = None,
) -> None:
    """Sign in to the dashboard and open it in a browser.

    Until Ctrl-C, it carries the browser's requests to a broker that is up, and checks that broker's
    certificate. So the browser shows no warning, and needs no set-up.
    """
    settings = profiles.load(profile)
    if broker is not None and broker not in settings.brokers:
        raise Refused(f"the profile names no broker {quoted(broker)}{suggestion(broker, settings.brokers)}")
    if direct and port is not None:
        raise Refused("--direct opens no local port, so it takes no --port")
    user = Credentials.load(settings.credentials)
    tunnel = Tunnel(settings, user.ca)

    async def show(origin: str, name: str) -> None:
        link = f"{origin}/#login={make_link(user, name)}"
        complain(f"This link signs in {user.identity}. It works once, within {LINK_S // 60} minutes:")
        say(link)
        if not no_open and _has_desktop():
            await asyncio.to_thread(webbrowser.open, link)

    async def serve() -> None:
        name = await tunnel.find_broker(broker)
        if direct:
            await show(f"https://{settings.brokers[name]}", name)
            return
        async with await _listen(tunnel, port) as server:
            await show(f"http://{HOST}:{server.sockets[0].getsockname()[1]}", name)
            complain("Leave this running while you look; Ctrl-C ends it.")
            await server.serve_forever()

    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(serve())


def _has_desktop() -> bool:
    """Without one, `webbrowser` would spend the link on a text browser."""
    return sys.platform != "linux" or any(map(os.environ.get, ("DISPLAY", "WAYLAND_DISPLAY", "BROWSER")))


async def _listen(tunnel: Tunnel, port: int | None) -> asyncio.Server:
    try:
        return await tunnel.listen(PORT if port is None else port)
    except OSError as error:
        if port is None:
            return await tunnel.listen(0)
        raise Refused(f"cannot listen on port {port}: {os.strerror(error.errno or 0)}") from None
