// The suppliers' load, and the brokers.

import { get, poll } from "./data.js";
import { bar, card, dim, empty, figure, h, show, state, table } from "./dom.js";
import { count, duration, percent, rough, size, whole } from "./words.js";

const sum = (hosts, field) => hosts.reduce((total, host) => total + host[field], 0);

function totals(name, hosts) {
  const up = hosts.filter((host) => host.connected);
  const trips_s = up.map((host) => host.round_trip_s).sort((a, b) => a - b);
  const [cores, busy] = [sum(up, "cores"), sum(up, "busy_cores")];
  const [step_s, scout_s] = [sum(hosts, "step_cpu_s"), sum(hosts, "scout_cpu_s")];
  const trip_s = trips_s[trips_s.length >> 1];
  return {
    name,
    hosts,
    up,
    cores,
    busy,
    share: busy / (cores || 1),
    units: sum(up, "units"),
    trip_s,
    step_s,
    scout_s,
  };
}

/** By name, so that the rows hold still. */
function suppliers(hosts) {
  const sorted = hosts.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  const groups = [...Map.groupBy(sorted, (host) => host.supplier)];
  return groups.map((group) => totals(...group)).sort((a, b) => a.name.localeCompare(b.name));
}

function hostCount({ hosts, up }) {
  if (up.length === hosts.length) return whole(up.length);
  return h("b.toned", { class: up.length ? "stalled" : "failed" }, `${up.length} of ${hosts.length}`);
}

const loadBar = ({ share }) => bar([Math.min(share, 1), share > 0.9 ? "stalled" : "running"]);

/** For the side of a batch's page. */
export function loadSummary(hosts) {
  if (!hosts.length) return empty(null, "No supplier's host is connected.");
  const rows = suppliers(hosts).map((s) => [
    s.name,
    hostCount(s),
    duration(s.trip_s),
    s.up.length ? h(".line", loadBar(s)) : h("span.toned.failed", "unreachable"),
    s.up.length ? percent(s.share) : "",
  ]);
  return h(".slim", table(["Supplier", ">Hosts", ">Round trip", "CPU", ">"], rows));
}

function hostCell(host) {
  const share = host.connected ? Math.min(host.busy_cores / (host.cores || 1), 1) : 0;
  const load = `${rough(host.busy_cores)} of ${+host.cores.toFixed(2)} ${host.cores === 1 ? "core" : "cores"} busy, ${count(host.units, "unit")}`;
  const title = `${host.name}: ${host.connected ? load : "not connected"}${host.draining ? ", draining" : ""}`;
  const tone = !host.connected ? "failed" : host.draining ? "stalled" : "running";
  return h("span.host", { class: tone, title, role: "img", style: { "--share": percent(share) } });
}

function supplierTable(hosts) {
  if (!hosts.length)
    return empty("No hosts", "No supplier that shares a model with you has a host connected.");
  const headings = [
    "Supplier",
    ">Hosts",
    "Each host's CPU",
    ">Round trip",
    ">Units",
    ">Busy cores",
    "Load",
    ">",
  ];
  const rows = suppliers(hosts).map((s) => [
    h("b", s.name),
    hostCount(s),
    h(".hosts", s.hosts.map(hostCell)),
    duration(s.trip_s),
    whole(s.units),
    [rough(s.busy), dim(` of ${+s.cores.toFixed(1)}`)],
    h(".line", loadBar(s)),
    s.up.length ? percent(s.share) : "",
    duration(s.step_s),
    duration(s.scout_s),
  ]);
  return table([...headings, ">CPU for steps", ">CPU for scouts"], rows);
}

function brokerTable(brokers) {
  const tones = { up: "finished", down: "failed", "disk failed": "failed" };
  const rows = brokers.map((b) => [
    h("b", b.name),
    state(tones[b.state] ?? "stalled", b.state + (b.leaving ? ", leaving" : "")),
    b.address,
    b.machine,
    b.masters == null ? "" : whole(b.masters),
    b.logs == null ? "" : whole(b.logs),
    b.free_bytes == null ? "" : size(b.free_bytes),
  ]);
  return table(["Broker", "State", "Address", "Machine", ">Runs led", ">Runs held", ">Disk free"], rows);
}

export function loadPage(view, signal) {
  document.title = "Suppliers · Convoy";
  view.replaceChildren(empty(null, "Loading…"));
  poll(signal, 2000, async () => {
    const { hosts, brokers, stale } = await get("load", {}, signal);
    const all = totals("", hosts);
    const up = brokers.filter((broker) => broker.state === "up").length;
    const scouting = all.scout_s / (all.scout_s + all.step_s || 1);
    show(
      view,
      h(".line.wrap", h("h1", "Suppliers"), dim("All customers' load, as this broker hears of it")),
      stale &&
        h("p.notice.stalled", "This broker has no majority, so it lists no hosts, and its brokers may be old."),
      h(
        ".card.figures",
        figure(
          "Hosts connected",
          `${whole(all.up.length)} of ${whole(hosts.length)}`,
          count(suppliers(hosts).length, "supplier"),
        ),
        figure(
          "Busy cores",
          `${rough(all.busy)} of ${whole(all.cores)}`,
          `stepping ${count(all.units, "unit")}`,
        ),
        figure("Scouts' share of CPU", percent(scouting), "since each host started"),
        figure("Brokers up", `${up} of ${brokers.length}`, ""),
      ),
      card("Hosts by supplier", h(".scroll", supplierTable(hosts))),
      card("Brokers", h(".scroll", brokerTable(brokers))),
    );
  });
}
