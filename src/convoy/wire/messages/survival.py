"""Which losses a cluster survives, as `convoy broker list` and `convoy deploy` tell it."""

from msgspec import Struct

from convoy.text import listed


class Survival(Struct):
    """A cluster survives a loss if every log keeps a majority: nothing is lost, and no operator is needed."""

    machines: int  # any so many at once
    sites: dict[str, bool]  # whether it survives the loss of each that is not lost already
    logs_to_move: int = 0
    not_up: list[str] = []  # the brokers that were counted as lost already
    sees_all_logs: bool = True  # false if so many are down that they may have all the replicas of one

    def sentences(self) -> list[str]:
        survived = [site for site, survives in self.sites.items() if survives]
        vital = [site for site in self.sites if site not in survived]
        losses = [f"the site {site}" for site in survived] if vital or not survived else ["any one site"]
        if self.machines:
            losses.append("any one machine" if self.machines == 1 else f"any {self.machines} machines")
        subject = f"With {listed(self.not_up)} not up, the cluster" if self.not_up else "The cluster"
        further = "further " if self.not_up else ""
        lines = [f"{subject} survives the {further}loss of {', or of '.join(losses)}."]
        if not losses:
            lines = [f"{subject} may not survive the loss of one {further}machine."]
        if not self.sites:
            lines.append("It has no sites, so all the replicas of a log may be in one data centre.")
        elif vital:
            lines.append(f"The loss of the site {' or '.join(vital)} can leave logs without a majority.")
        if self.logs_to_move:
            lines.append(f"Logs that have yet to move: {self.logs_to_move:,}.")
        if not self.sees_all_logs:
            lines.append("That leaves out any log whose replicas are all down.")
        return lines
