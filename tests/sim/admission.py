"""Makes a story's small batches wait for admission, as large ones do."""

from random import Random

WAITING_FROM = 5_000_000  # seeds from here on


def limits(seed):
    """What to patch. It is drawn apart, so the seed's other draws stay as they are."""
    if seed < WAITING_FROM:
        return {}
    random = Random(f"admission {seed}")
    at_once = random.choice([0, 0, 1])
    return {
        "convoy.broker.submit.submission._LEAST_AT_ONCE": at_once,
        "convoy.broker.submit.submission._MOST_AT_ONCE": at_once,
        "convoy.broker.submit.resolving._PART_RUNS": random.choice([1, 2, 1024]),
        "convoy.broker.admission.admitter.QUEUE_RUNS": random.choice([0, 0, 32]),
        "convoy.broker.admission.shares.LEAST_RUNS": random.choice([1, 2]),
    }
