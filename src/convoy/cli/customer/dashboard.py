"""`convoy dashboard`."""

import asyncio
import contextlib
import html
import os
import sys
import tempfile
import webbrowser
from pathlib import Path
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import complain, say
from convoy.client.link import profile as profiles
from convoy.errors import Refused
from convoy.text import quoted, suggestion
from convoy.web.passes import LINK_S, make_link
from convoy.web.tunnel import Tunnel
from convoy.wire.trust.identity import Credentials

PORT = 8472
_FREE_PORTS_TRIED = 20  # one that is free for IPv4 may be taken for IPv6
# Browsers take this name for this machine. Unlike `localhost`, it shares no cookies with other programs.
HOST = "convoy.localhost"


def dashboard(
    # Needs no command to keep running, a gain that was not measured. Off, as browsers do not trust the
    # cluster's own authority. Use it where the brokers have a public certificate. See journal/dashboard.md.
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

    async def show(origin: str, name: str, start: str) -> Path | None:
        """Gives the file through which it has opened the browser."""
        link = f"{origin}/#login={make_link(user, name, start)}"
        complain(f"This link signs in {user.identity}. It works once, within {LINK_S // 60} minutes:")
        say(link)
        if no_open or not _has_desktop():
            return None
        page = _page_leading_to(link)
        await asyncio.to_thread(webbrowser.open, page.as_uri())
        return page

    async def serve() -> None:
        name, start = await tunnel.find_broker(broker)
        if direct:  # the file must outlast this command, as the browser may be slow to start
            await show(f"https://{settings.brokers[name]}", name, start)
            return
        with contextlib.ExitStack() as tidying:
            servers = await _listen(tunnel, port)
            for server in servers:
                tidying.callback(server.close)
            if page := await show(f"http://{HOST}:{servers[0].sockets[0].getsockname()[1]}", name, start):
                tidying.callback(page.unlink, missing_ok=True)
            complain("Leave this running while you look; Ctrl-C ends it.")
            await servers[0].serve_forever()

    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(serve())


def _has_desktop() -> bool:
    """Without one, `webbrowser` would spend the link on a text browser."""
    return sys.platform != "linux" or any(map(os.environ.get, ("DISPLAY", "WAYLAND_DISPLAY", "BROWSER")))


def _page_leading_to(link: str) -> Path:
    """A file that only this user can read. Every local user can read a browser's arguments."""
    descriptor, path = tempfile.mkstemp(".html", "convoy-dashboard-")
    with open(descriptor, "w", encoding="utf-8") as file:
        file.write(f'<!doctype html><meta http-equiv="refresh" content="0; url={html.escape(link)}">\n')
    return Path(path)


async def _listen(tunnel: Tunnel, port: int | None) -> list[asyncio.Server]:
    for wanted in [PORT if port is None else port, *[0] * (0 if port else _FREE_PORTS_TRIED)]:
        try:
            return await tunnel.listen(wanted)
        except OSError as error:
            problem = os.strerror(error.errno or 0)
    raise Refused(f"cannot listen on {f'port {port}' if port else 'any port'}: {problem}")
