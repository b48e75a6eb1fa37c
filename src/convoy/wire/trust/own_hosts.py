"""Who a customer counts as, on a connection over which it hosts its own models."""

import re

from convoy.scenario.model.own_models import supplier_name
from convoy.wire.trust.identity import Denied, Identity


def host_of(person: Identity, tag: str) -> Identity:
    """All of it but the tag comes from the certificate. The tag tells one person's processes apart."""
    if person.role != "customer":
        raise Denied(f"only a customer can host its own models, and these are the credentials of {person}")
    if not re.fullmatch("[0-9a-f]{8}", tag):
        raise Denied("a host's tag is 8 hexadecimal digits")
    supplier = supplier_name(person.company, person.name)
    return Identity("host", supplier, f"{supplier}+{tag}")
