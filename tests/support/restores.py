"""Backups, reboots and absent hosts, for a simulated cluster."""

from support.front import Cluster, ring

from convoy.wire.messages.access_policy import Statement, Terms

ANYTHING = Terms(customers=("*",), parameters=("*",))


def with_known_hosts(seed=0, kind=Cluster, **options):
    """With one finished run, whose id it gives too."""
    cluster = kind(seed, **options)
    for host in cluster.hosts.values():
        host.agent.statement = Statement(1, {"toy": ANYTHING})
        host.agent.offer()
    (run,) = cluster.finish(cluster.submit([ring(2)]))
    cluster.run(2)
    return cluster, run.id


def cut(cluster, hosts, is_cut=True):
    for name in hosts:
        cluster.hosts[name].cut = is_cut
        cluster.hosts[name].hang_up()


def back_up(cluster):
    return {name: machine.disk.platter.copy() for name, machine in cluster.machines.items()}


def restore_past_later_runs(cluster, newer):
    """Cuts its hosts off. Gives the runs that the `newer` disks hold and the backups lack, and the disks."""
    backups = back_up(cluster)
    later = cluster.submit([ring(2)] * 6)
    cluster.finish(later)
    cluster.run(2)
    kept = [run for run in later if any(run in cluster[name].runs() for name in newer)]
    disks = back_up(cluster)
    cut(cluster, cluster.hosts)
    reboot(cluster, list(backups), backups)
    cluster.run(10)
    return kept, disks


def reboot(cluster, names, backups=None):
    for name in names:
        cluster[name].kill()
        cluster[name].disk.lose_power()
        if backups:
            cluster[name].disk.swap(backups[name])
    for name in names:
        cluster[name].boot()
