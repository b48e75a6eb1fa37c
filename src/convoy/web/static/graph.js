// A run's coupling: its groups by supplier, its loops, its delays, and what limits it.

import { link } from "./data.js";
import { card, dim, h, onChoice, onRepaint, show, svg } from "./dom.js";
import { layOut } from "./layout.js";
import { count, duration, listed, percent, rough, sentence, size, whole } from "./words.js";

const NAMED_UNITS = 4;
const LONGEST_NAME = 26;
const LEAST_SCALE = 0.75;
const unitOf = (signal) => signal.split(".")[0];
const short = (text) => (text.length > LONGEST_NAME ? `${text.slice(0, LONGEST_NAME - 1)}…` : text);

function timing({ delay_steps, sample_steps }) {
  return [
    delay_steps === 0 && "same step",
    delay_steps > 1 && `delay ${whole(delay_steps)}`,
    sample_steps > 1 && `every ${whole(sample_steps)}`,
  ]
    .filter(Boolean)
    .join(", ");
}

function brief({ delay_steps, sample_steps }) {
  return sample_steps > 1 ? `${delay_steps} / ${sample_steps}` : delay_steps !== 1 ? `${delay_steps}` : "";
}

function build(outline) {
  const nodes = outline.nodes.map(({ supplier, stage, units }, index) => {
    const names = units.map((unit) => unit.name);
    const lines =
      names.length > NAMED_UNITS
        ? [...names.slice(0, NAMED_UNITS - 1), `and ${names.length - NAMED_UNITS + 1} more`]
        : names;
    const longest = Math.max(
      ...lines.map((line) => short(line).length * 7),
      short(supplier ?? "table").length * 6 + 44,
    );
    return {
      index,
      supplier,
      stage,
      names,
      lines,
      width: Math.max(longest + 20, 104),
      height: 24 + 15 * lines.length,
    };
  });
  const nodeOf = new Map(nodes.flatMap((node) => node.names.map((name) => [name, node])));
  const connections = outline.connections.map(([source, target, delay_steps, sample_steps]) => {
    return {
      source,
      target,
      delay_steps,
      sample_steps,
      from: nodeOf.get(unitOf(source)),
      to: nodeOf.get(unitOf(target)),
    };
  });
  const between = connections.filter(({ from, to }) => from && from !== to);
  const arrows = [...Map.groupBy(between, ({ from, to }) => `${from.index} ${to.index}`).values()].map(
    (own) => {
      const tightest = own.reduce((a, b) =>
        b.delay_steps + b.sample_steps < a.delay_steps + a.sample_steps ? b : a,
      );
      return { from: own[0].from, to: own[0].to, connections: own, label: brief(tightest) };
    },
  );
  // Two arrows between the same groups are one line with two heads, unless their delays differ.
  const pair = ({ from, to, label }) =>
    `${Math.min(from.index, to.index)} ${Math.max(from.index, to.index)} ${label}`;
  const edges = [...Map.groupBy(arrows, pair).values()].map(([there, back]) => {
    return {
      ...there,
      mutual: Boolean(back),
      connections: [...there.connections, ...(back?.connections ?? [])],
    };
  });
  const stages = [...Map.groupBy(nodes, (node) => node.stage ?? node).values()];
  return { nodes, edges, connections, ...layOut(stages, edges) };
}

function edgeShape({ points, rises, mutual, label, connections, from, to }, classes) {
  const curve = ([x, y], index) => {
    const [fromX, fromY] = points[index];
    return `C${fromX},${(fromY + y) / 2} ${x},${(fromY + y) / 2} ${x},${y}`;
  };
  const head = ([x, y], back) =>
    svg("polygon", { points: `${x},${y} ${x - 3.2},${y + back} ${x + 3.2},${y + back}` });
  const [a, b] = rises ? points.slice(-3, -1) : points.slice(1, 3);
  return svg(
    "g.edge",
    { class: [...classes, label && "delayed", from.stage !== to.stage && "onward"] },
    svg("title", connections.map((each) => `${each.source} → ${each.target} ${timing(each)}`).join("\n")),
    svg("path", { d: `M${points[0]} ${points.slice(1).map(curve).join(" ")}` }),
    (rises || mutual) && head(points[0], 6),
    (!rises || mutual) && head(points.at(-1), -6),
    label && svg("text", { x: (a[0] + b[0]) / 2, y: (a[1] + b[1]) / 2 + (rises ? 9 : -1) }, label),
  );
}

function nodeShape(node, classes, trip_s) {
  const { index, supplier, lines, x, y, width, height } = node;
  return svg(
    "g.node",
    {
      class: [...classes, !supplier && "table"],
      transform: `translate(${x - width / 2} ${y})`,
      "data-node": index,
      tabindex: 0,
      role: "button",
    },
    svg("rect", { width, height, rx: 6 }),
    svg("text.small", { x: 9, y: 14 }, short(supplier ?? "table")),
    svg("text.small", { x: width - 8, y: 14, "text-anchor": "end" }, trip_s ? duration(trip_s) : ""),
    lines.map((line, row) => svg("text", { x: 9, y: 30 + 15 * row, "font-weight": 600 }, short(line))),
  );
}

const facts = (pairs) =>
  h(
    "dl",
    pairs.filter(Boolean).map(([name, value]) => [h("dt", name), h("dd", value)]),
  );

function limitCard({ reason, remedy, limit, cycle, may_gain_by_coupling, total_s, lockstep_s, basis }) {
  const lap = !limit && [...cycle, ...cycle.slice(0, 1)].map((hop) => listed(hop.units, 2)).join(" → ");
  return card(
    "What limits it",
    h(
      ".item",
      `${sentence(reason)}. ${remedy ?? ""}`,
      facts([
        lap && ["Slowest cycle", lap],
        ["Whole run", `${duration(total_s)}${basis === "measured" ? "" : ", by a rough estimate"}`],
        lockstep_s > 1.2 * total_s && ["Without scouts", duration(lockstep_s)],
      ]),
    ),
    may_gain_by_coupling &&
      h(".item", dim("If its models have adaptive solvers, [coupling] makes it faster, but not exact.")),
  );
}

function loopCard(loop, number) {
  const scouted = loop.scout_cpu_s > 0;
  const stop = loop.limit?.stop;
  return card(
    `Loop ${number}`,
    h(
      ".item",
      dim(listed(loop.units, 12)),
      facts([
        ["Steps a round trip", h("b", rough(loop.steps_per_round_trip))],
        loop.window_steps > 0 && ["Scouts' window", count(loop.window_steps, "step")],
        scouted && ["Scout steps a step", rough(loop.scout_steps_per_step)],
        scouted && ["Scouts' cost", `${duration(loop.scout_cpu_s)} of CPU, ${size(loop.scout_bytes)}`],
        stop && ["The proof stops at", `${stop.signal}, in ${percent(stop.share)} of the rounds`],
        loop.scouts_off && ["Scouts are off", loop.scouts_off],
      ]),
    ),
  );
}

export function couplingTab(signal, id, outline) {
  const graph = build(outline);
  const kept = new Set(outline.signals.filter((each) => each.cell !== null).map((each) => each.name));
  let [run, chosen] = [null, null];

  function nodeCard(node) {
    const name = (text) =>
      kept.has(text) ? h("a", { href: link("run", id, { s: text }), title: "Plot it" }, text) : text;
    const wires = (title, own) =>
      own.length > 0 &&
      h(
        ".item",
        h("h3", title),
        own.map((c) => h("p", name(c.source), dim(" → "), c.target, " ", dim(timing(c)))),
      );
    const unit = run.status.units[node.names[0]];
    return card(
      `${listed(node.names)}${node.supplier ? ` at ${node.supplier}` : ""}`,
      node.supplier &&
        h(
          ".item",
          facts([
            ["Host", unit.host ?? "none"],
            unit.step_cost_s && ["CPU a step", duration(unit.step_cost_s)],
            unit.recovers_by && ["Recovers by", unit.recovers_by],
          ]),
        ),
      wires(
        "Reads",
        graph.connections.filter(({ from, to }) => to === node && from !== node),
      ),
      wires(
        "Feeds",
        graph.connections.filter(({ from, to }) => from === node && to !== node),
      ),
      wires(
        "Inside, with no round trip",
        graph.connections.filter(({ from, to }) => from === node && to === node),
      ),
    );
  }

  function draw() {
    if (!run) return;
    const { status, forecast } = run;
    const cycle = forecast?.limit ? [] : (forecast?.cycle ?? []);
    const lap = new Set(cycle.map((hop) => hop.connection[1]));
    const onLap = new Set(forecast?.limit?.units ?? cycle.flatMap((hop) => hop.units));
    const trips_s = new Map(status.loops.flatMap((loop) => Object.entries(loop.round_trips_s)));
    const loopOf = (band) => status.loops.find((loop) => loop.units.includes(band.nodes[0].names[0]));
    const { left, width, height } = graph;
    const band = (each, index) => {
      const gain = loopOf(each)?.steps_per_round_trip;
      const frame = svg("rect", {
        x: left + 10,
        y: each.y,
        width: width - 20,
        height: each.bottom_y - each.y,
        rx: 10,
      });
      return svg(
        "g.band",
        frame,
        svg(
          "text",
          { x: left + 20, y: each.y + 16 },
          `Loop ${index + 1}${gain ? ` · ${rough(gain)} steps a trip` : ""}`,
        ),
      );
    };
    const edge = (each) => {
      const touched = each.from === chosen || each.to === chosen;
      return edgeShape(each, [
        each.connections.some((c) => lap.has(c.target)) && "limiting",
        chosen && (touched ? "chosen" : "faded"),
      ]);
    };
    const node = (each) => {
      const classes = [
        each.names.some((name) => onLap.has(name)) && "limiting",
        status.waiting_for.includes(each.supplier) && "stalled",
        each === chosen && "chosen",
      ];
      return nodeShape(each, classes, trips_s.get(each.supplier));
    };
    const scale = Math.min(
      Math.max(Math.min((sheet.clientWidth - 20) / width, (sheet.clientHeight - 8) / height), LEAST_SCALE),
      1.25,
    );
    const frame = {
      viewBox: `${left} 0 ${width} ${height}`,
      width: width * scale,
      height: height * scale,
      style: { flex: "none" },
    };
    show(sheet, svg("svg", frame, graph.bands.map(band), graph.edges.map(edge), graph.nodes.map(node)));
    const loops = graph.bands.map((each, index) => loopOf(each) && loopCard(loopOf(each), index + 1));
    show(
      side,
      chosen && nodeCard(chosen),
      forecast && limitCard(forecast),
      loops,
      !loops.length &&
        card(
          "No loop across suppliers",
          h(".item.dim", "Rows stream from one supplier to the next, so no step waits for a round trip."),
        ),
    );
  }

  const choose = (index) => ((chosen = graph.nodes[index] === chosen ? null : graph.nodes[index]), draw());
  const onkeydown = ({ key, target }) =>
    key === "Enter" && target.dataset.node && choose(target.dataset.node);
  const [sheet, side] = [onChoice(h(".scroll", { onkeydown }), "node", choose), h(".stack.scroll")];
  const key = h(
    "span.line.dim.push",
    h("i.key"),
    "what limits it",
    h("i.key.delayed"),
    "declared delay / period, in steps",
  );
  const head = h(
    "header.toolbar",
    h("span.dim.cut", "A box is units that step together. Choose one to see its signals."),
    key,
  );
  onRepaint(sheet, signal, draw);
  return {
    update: (fresh) => ((run = fresh), draw()),
    element: h(".split", h("section.card.fill.graph", head, sheet), side),
  };
}
