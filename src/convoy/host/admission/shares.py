"""How a host is divided among those who use it or wait for it. See journal/starts-and-shares.md."""

from collections import Counter
from collections.abc import Collection, Mapping

from convoy.wire.messages.stepping import Reserve

Account = tuple[str, int]  # a customer, and one of its people


def account_of(place: Reserve) -> Account:
    return place.customer, place.person


def share_of(place: Reserve, owners_shares: Mapping[str, float]) -> float:
    """Of its customer. The operator's count only where the host's owner has set none."""
    return owners_shares.get(place.customer, 1.0) if owners_shares else place.share


def fractions(accounts: Collection[Account], weights: Mapping[str, float]) -> dict[Account, float]:
    """Customers divide the host by their weights, and each one's people divide its part equally."""
    people = Counter(customer for customer, _ in accounts)
    total = sum(weights.get(customer, 1.0) for customer in people)
    return {each: weights.get(each[0], 1.0) / total / people[each[0]] for each in accounts}
