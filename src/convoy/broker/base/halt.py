"""What users are told while the brokers may have lost saved data."""

from convoy.log.logs import Logs

RECOVER = "`convoy broker recover` founds a new cluster from what is left"


def explanation(logs: Logs, for_operator: bool = False, run: str = "") -> str:
    """The evidence may name any company's runs, so others get only what is about their own `run`."""
    evidence = (f": {each}" for each in logs.losses if for_operator or f"run {run} " in each)
    text = f"the brokers have halted, because saved data may be missing{next(evidence, '')}. "
    if logs.is_loss_proven:
        return f"{text}This cluster cannot go on; {RECOVER}"
    return f"{text}Start them on their newest data. If that is gone or does not help, {RECOVER}"
