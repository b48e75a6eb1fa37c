"""What only operators may ask of a broker. These follow the rules of `requests`."""

from msgspec import Struct, field

from convoy.wire.messages.requests import Change, CustomerReply, CustomerRequest, Reply, Request
from convoy.wire.trust.identity import InvitedRole

OPERATORS_COMPANY = "convoy"


class AddBroker(Change):
    """Reply: Done. A known broker keeps what is left out."""

    name: str
    address: str
    machine: str | None = None
    public_address: str | None = None  # where hosts and customers reach it, if not at `address`
    replaces: str | None = None  # refuse unless this broker could then be removed
    site: str | None = None


class SetSites(Change):
    """Put machines in sites. The others keep theirs. Reply: Done, once logs have begun to move."""

    sites: dict[str, str]  # by machine


class RetireSite(Change):
    """Remove all the brokers of a site. Reply: Done, once logs have begun to move."""

    site: str


class RemoveBroker(Change):
    """Move a broker's logs to others, then forget it. Reply: Done, once the move has begun."""

    name: str


class Vouch(Change):
    """Say that no broker's data was restored, so that the brokers wait for nobody's word. Reply: Done."""

    code: str = ""  # see `machine_code`. On a broker's machine, the session fills it in.


class GiveUp(Change):
    """Remove brokers whose data is gone for good, though runs' logs still need them.

    Reply: Done, with a statement of what is lost. Nothing changes unless `accept_loss` is set.
    """

    brokers: list[str]  # or sites
    accept_loss: bool = False


class SetRetention(Change):
    """Delete batches this many days after their last run ended; None keeps them. Reply: Done."""

    days: float | None
    rows_days: float | None = None  # an archived batch loses its rows sooner


class GetArchives(Request):
    """Also for a viewer of OPERATORS_COMPANY. Reply: Archives."""


class Archives(Reply):
    """What `convoy archive` goes by."""

    cluster: str  # its id
    places: list[dict[str, str]]  # as in broker.toml, but without keys
    batches: list[str]  # all that there have been
    tombstones: list[str]  # what is deleted or expired
    keep_marks: list[str]  # of each change of a `keep` or of the retention, and of each expiry
    recovered: tuple[str, ...] = ()  # of `batches`: those that came from another cluster


class SetShare(Change):
    """Give a company a weight in admission, in place of 1. Reply: Done."""

    company: str
    share: float


class Invite(Change):
    """Let whoever shows the token enrol in this role, `uses` times. Reply: Done."""

    token_sha256: str
    role: InvitedRole
    company: str
    expires_unix_s: float
    uses: int = 1
    lapse_s: float | None = None  # for short-lived hosts: one that no broker hears for so long has left


def invitation_id(token_sha256: str) -> str:
    """A name for an invitation that does not give its secret away."""
    return f"i{token_sha256[:12]}"


class Withdraw(Change):
    """Let nobody more enrol with an invitation. Reply: Done."""

    invitation: str  # its id


class GetMembers(Request):
    """Reply: Members."""


class Member(Struct):
    """A party that has credentials."""

    role: InvitedRole
    company: str
    name: str
    joined_at: float | None  # None: its credentials were issued directly
    version: str | None = None  # of Convoy, when it last connected
    short_lived: bool = False
    expires_at: float | None = None  # its newest key does, unless it connects before
    keys: int = 0  # that have yet to expire


class BrokerKey(Struct):
    """What a broker last said of its credentials."""

    name: str
    expires_at: float | None = None
    intermediate: int = 0  # its number
    has_root: bool = False


class OpenInvitation(Struct):
    """An invitation that can still be used."""

    id: str
    role: InvitedRole
    company: str
    uses_left: int
    expires_at: float


class Members(Reply):
    """Who has joined, and who still may."""

    members: list[Member]  # by company
    invitations: list[OpenInvitation]  # oldest first
    brokers: list[BrokerKey] = field(default_factory=list)


class Revoke(Change):
    """Void one party's credentials, or those of all a company but its operators. Reply: Done."""

    company: str
    name: str | None = None
    only_known: bool = False  # refuse a party that the brokers have not heard of
    in_doubt: bool = False  # of a host, even while the brokers cannot tell whether it will last
    code: str = ""  # for that, as in Vouch


class SetMetricsToken(Change):
    """Replace the bearer token that opens every broker's /metrics. Reply: Done."""

    token_sha256: str


OperatorRequest = (
    AddBroker | RemoveBroker | Vouch | GiveUp | SetRetention | Invite | Withdraw | GetMembers | Revoke
    | SetMetricsToken | SetSites | RetireSite | SetShare | GetArchives
)  # fmt: skip
AnyRequest = CustomerRequest | OperatorRequest
AnyReply = CustomerReply | Members | Archives
