"""`convoy token`: bearer tokens for plain HTTP."""

import secrets
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import complain, print_json, say, table
from convoy.client.api import Client
from convoy.client.base.wording import moment
from convoy.errors import Refused
from convoy.wire.messages import requests
from convoy.wire.trust.handshake import token_sha256
from convoy.wire.trust.tokens import LABEL_CHARACTERS, Scope, token_id

app = typer.Typer(
    no_args_is_help=True, help="Tokens let other programs use the brokers by plain HTTP, under /v1."
)


@app.command()
def new(
    label: Annotated[str, typer.Argument(help="What it is for.")],
    scope: Annotated[Scope, typer.Option(help="`submit` may read too.")] = "read",
    days: Annotated[float, typer.Option(help="How long it lasts.")] = 30,
    profile: options.Profile = None,
) -> None:
    """Print a token. It is a secret: whoever has it acts in your name."""
    if len(label) > LABEL_CHARACTERS:
        raise Refused(f"a label has at most {LABEL_CHARACTERS} characters")
    token = f"convoy_{secrets.token_urlsafe(24)}"
    with Client(profile) as client:
        client.request(requests.MakeToken(token_sha256(token), scope, days, label))
    say(token)
    complain(
        f"It is not stored, so keep it now. To end it: convoy token revoke {token_id(token_sha256(token))}"
    )


@app.command("list")
def list_tokens(as_json: options.Json = False, profile: options.Profile = None) -> None:
    """List your company's tokens."""
    with Client(profile) as client:
        tokens = client.session.ask(requests.GetTokens(), requests.TokenList).tokens
    if as_json:
        print_json({"tokens": tokens})
    elif tokens:
        rows = ([t.id, t.owner.company, t.owner.name, t.scope, moment(t.expires_at), t.label] for t in tokens)
        table(["token", "company", "owner", "scope", "expires", "label"], rows)
    else:
        say("There is no token.")


@app.command()
def revoke(id: Annotated[str, typer.Argument(metavar="ID")], profile: options.Profile = None) -> None:
    """End a token at once, on every broker."""
    with Client(profile) as client:
        say(client.session.ask(requests.RevokeToken(id), requests.Done).text)
