"""What a host tells the brokers of one prepared model."""

from collections.abc import Callable, Sequence

from msgspec import structs

from convoy.errors import Refused
from convoy.fmi.probe import clocks
from convoy.fmi.sandbox import confinement
from convoy.host.models.unpacked import Prepared
from convoy.host.owner.config import HostConfig, Rules, chosen, least
from convoy.scenario.model.interface import PROBED_STEPS, Interface
from convoy.wire.messages.access_policy import Terms, narrowed
from convoy.wire.messages.hosting import Limits, Offered

# A scout that differs from its model can mislead the loop's real units, until they are rebuilt.
REACHES_OUT = "it has a server, the host's network or a shared path, where a wrong step could not be undone"


class Narrowing:
    """`narrowed` for one build. It remembers the last answer, as each offer asks again of every build."""

    def __init__(self) -> None:
        self._last: tuple[tuple[Interface, Sequence[Terms]], Interface] | None = None

    def __call__(self, interface: Interface, terms: Sequence[Terms]) -> Interface:
        if not self._last or self._last[0] != (interface, terms):
            self._last = (interface, terms), narrowed(interface, terms)
        return self._last[1]


def offer_of(
    config: HostConfig,
    name: str,
    prepared: Prepared,
    rules: Rules,
    current: bool,
    narrow: Callable[[Interface, Sequence[Terms]], Interface] = narrowed,
) -> Offered:
    """Raises Refused if the rules' patterns are past a limit, or they lack a line that the model needs."""
    if prepared.meeting and not (rules.host_seats or rules.seats == 1):
        raise Refused(confinement.meeting_advice(name, prepared.meeting))
    model = prepared.model
    is_vouched_for = chosen(config.exact_state, name) and prepared.restores
    scouts_problem = prepared.scouts_problem or (REACHES_OUT if model.access.reaches_out else None)
    interface = Interface(
        supplier=config.supplier,
        name=name,
        sha256=model.sha256,
        platform=prepared.from_host.stem,
        fmi_version=model.fmi_version,
        inputs=tuple(model.inputs),
        outputs=tuple(model.outputs),
        parameters=tuple(model.parameters),
        locals=model.locals,
        version=model.version,
        description=model.description,
        timing=model.timing,
        scouts=chosen(config.scouts, name) and not scouts_problem,
        scouts_problem=scouts_problem if chosen(config.scouts, name) else None,
        exact_state=model.is_contained or is_vouched_for,
        loadable=prepared.loadable,
        fails_at_once=prepared.fails_at_once,
        own_process=bool(model.own_process),
        date_days=config.policy_of(name).access().date_days,
        is_large=model.is_large,
        own_solver=model.own_solver,
        model_exchange=bool(model.exchange),
    )
    interface = narrow(interface, rules.terms)
    published = {each.name for each in interface.outputs}
    if current and not (prepared.clocked and published.isdisjoint(prepared.clocked)):
        if prepared.needs_clock_choice and config.policy_of(name).clock != "run":
            raise Refused(clocks.choice_advice(name))
        if prepared.follows_date and config.policy_of(name).clock != "host":
            raise Refused(clocks.date_advice(name))
    repeats = published.isdisjoint(prepared.differing) if prepared.differing else prepared.repeatable
    platform, exact_state = prepared.from_host.platform(published), interface.exact_state and repeats
    interface = structs.replace(interface, platform=platform, repeatable=repeats, exact_state=exact_state)
    shared_seats = least(rules.seats, rules.instances)
    seats = least(shared_seats, rules.host_seats)
    costs = prepared.step_cost_s, prepared.memory_bytes
    stop_s = PROBED_STEPS * model.default_step_s * (prepared.start == "told_stop")
    limits = Limits(rules.seats, rules.instances, rules.host_seats)
    return Offered(
        interface,
        *costs,
        current,
        seats,
        shared_seats,
        prepared.start,
        stop_s,
        limits,
        model.is_contained,
        model.access.reaches_out,
        keeps_pure_states=config.keeps_states and model.is_contained and model.is_pure,
    )
