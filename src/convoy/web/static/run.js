// One run: its state, and tabs for its signals, its coupling and its units.

import { address, get, link, poll } from "./data.js";
import { bar, card, dim, empty, figure, h, onKeys, show, state, table } from "./dom.js";
import { couplingTab } from "./graph.js";
import { listing } from "./runs.js";
import { signalsTab } from "./signals.js";
import { count, duration, isEnded, isFlagged, moment, percent, progress, rough, toneOf, value, whole } from "./words.js";

const TABS = {
  signals: ["Signals", signalsTab],
  coupling: ["Coupling", couplingTab],
  units: ["Units and recoveries", unitsTab],
  checks: ["Checks and figures", checksTab],
};

/** The run's signals, around where a check first failed. */
function breachLink(id, check, signals, step_s, steps) {
  const seconds = (step) => +(step * step_s).toPrecision(12);
  const [from, to] = [-1, 1].map((side) => seconds(check.first_step + side * Math.ceil(steps / 20)));
  const settings = [...signals.map((name) => ["s", name]), ["from", from], ["to", to]];
  return h("a", { href: link("run", id, settings) }, `${seconds(check.first_step)} s`);
}

function checksTab(signal, id, outline) {
  const element = h(".stack.scroll");
  const results = { true: ["finished", "passed"], false: ["failed", "broken"], null: ["queued", "open"] };

  /** In the unit in which its limits were written. */
  function amounts({ min, max, worst, unit, display }) {
    const [shown, factor, offset] = display ?? [unit];
    const convert = (each) => (display && typeof each === "number" ? +(factor * each + offset).toPrecision(12) : each);
    return [...[min, max, worst].map(convert).map(value), shown];
  }

  const checkRow = (check, outside, steps) => [
    h("b", check.name),
    state(...results[check.passed]),
    check.take ? `the ${check.take} of ${check.signal}` : check.signal,
    ...amounts(check),
    check.first_step !== null && breachLink(id, check, outside[check.name], outline.step_s, steps),
  ];

  function update({ status, report, outside }) {
    if (!report) return show(element, empty(null, "Judging…"));
    if (!report.checks.length && !report.figures.length)
      return show(
        element,
        isFlagged(report) || !(isEnded(status) || status.saved_step >= 0)
          ? empty("Not judged", isEnded(status) ? report.reason : "It has saved no rows yet.")
          : empty("No checks", "Its scenario has no checks and no figures."),
      );
    const rows = report.checks.map((check) => checkRow(check, outside, status.steps));
    const headings = ["Check", "Result", "Signal", ">Min", ">Max", ">Worst", "Unit", ">Outside from"];
    const figures = report.figures.map((each) => [h("b", each.name), value(each.value ?? "none"), each.unit]);
    show(
      element,
      report.state !== "finished" && h("p.dim", "These cover only the rows that it has saved."),
      report.checks.length > 0 && card("Checks", h(".scroll", table(headings, rows))),
      figures.length > 0 && card("Figures", table(["Figure", ">Value", "Unit"], figures)),
    );
  }

  return { element, update };
}

function unitsTab(signal, id, outline) {
  const element = h(".stack.scroll");
  const specs = new Map(outline.nodes.flatMap((node) => node.units.map((unit) => [unit.name, unit])));

  function unitRow([name, unit]) {
    const { sha256, parameters } = specs.get(name);
    const values = Object.entries(parameters).map((pair) => pair.join(" = "));
    const model = [unit.model, " ", h("code.dim", { title: sha256 }, sha256.slice(0, 8))];
    return [
      h("b", name),
      model,
      unit.host ?? dim("none"),
      duration(unit.step_cost_s),
      unit.recovers_by,
      duration(unit.expected_recovery_s),
      dim(values.join(", ")),
    ];
  }

  function update({ status }) {
    const rebuildRow = (what) => (r) => [
      h("b", r.unit),
      what,
      status.units[r.unit].model,
      r.from_step ? `${r.stood_in ? "second copy at" : "snapshot of"} step ${whole(r.from_step)}` : "replay from the start",
      whole(r.to_step),
      duration(r.seconds),
    ];
    const rebuilt = [
      ...status.recoveries.map(rebuildRow("recovered")),
      ...status.moves.map(rebuildRow("moved")),
    ];
    const headings = ["Unit", "Model", "Host", ">Group's step", "Recovers by", ">Would take", "~Parameters"];
    show(
      element,
      card("Units", h(".scroll", table(headings, Object.entries(status.units).map(unitRow)))),
      card(
        "Recoveries and moves",
        rebuilt.length
          ? table(["Unit", "Was", "Model", "From", ">Caught up at step", ">In"], rebuilt)
          : h(".item.dim", "No unit was rebuilt."),
      ),
    );
  }

  return { element, update };
}

function timing({ now, status, forecast, pause }) {
  const { started_at, ended_at, paused_s } = status;
  if (isEnded(status))
    return figure(
      "Ended",
      ended_at ? moment(ended_at) : "–",
      started_at && ended_at ? `after ${duration(ended_at - started_at - paused_s)}` : "it never started",
    );
  if (pause) return figure("Forecast finish", "Paused", "no forecast until it is resumed");
  const left_s = forecast?.remaining_s;
  if (left_s == null) return figure("Forecast finish", "Stalled", "no forecast while it waits");
  const basis = forecast.basis === "measured" ? "" : ", by a rough estimate";
  if (status.state === "queued")
    return figure("Forecast finish", "Queued", `then about ${duration(left_s)}${basis}`);
  return figure("Forecast finish", moment(now + left_s), `in about ${duration(left_s)}${basis}`);
}

const CAUSES = {
  noise: "Solver noise at",
  integer: "An integer signal at",
  "last bits": "Last bits at",
  resolution: "A fine resolution at",
  cpu: "CPU at",
  link: "The link to",
  crowd: "Shared CPU at",
  delay: "Delay to",
  "no scouts": "No scouts at",
};

function figures(run) {
  const { status, forecast } = run;
  const { saved_step, started_at, ended_at, paused_s } = status;
  const saved =
    saved_step === null
      ? status.waiting_for.includes("the archive")
        ? "not known without the archive"
        : "not known without a majority of brokers"
      : `step ${whole(Math.max(saved_step, 0))} of ${whole(status.steps)} saved`;
  const pace = isEnded(status)
    ? started_at && saved_step > 0 && saved_step / (ended_at - started_at - paused_s)
    : status.state === "running" && status.steps_per_s;
  const gain = Math.min(...status.loops.map((loop) => loop.steps_per_round_trip));
  const steps = status.state !== "stalled" && (saved_step > 0 || !isEnded(status));
  const cause = steps && CAUSES[forecast?.cause];
  return [
    figure(
      "Done",
      h(
        ".line",
        h("b", saved_step === null ? "?" : percent(progress(status))),
        bar([progress(status), status.state]),
      ),
      saved,
    ),
    figure(
      "Pace",
      pace ? `${pace < 10 ? rough(pace) : whole(pace)} steps/s` : "–",
      Boolean(pace) && gain > 0 && gain < Infinity && `${rough(gain)} steps a round trip`,
    ),
    timing(run),
    figure(
      "Limited by",
      cause ? `${cause} ${forecast.suppliers.join(", ")}` : "–",
      cause &&
        forecast.lockstep_s > 1.2 * forecast.total_s &&
        `without scouts: ${duration(forecast.lockstep_s)}`,
    ),
  ];
}

function notices({ status, report, warned }) {
  const { cancelled_by, cancelled_at, ended_at, start_from } = status;
  const when = cancelled_at ?? ended_at;
  const cancelled =
    status.state === "cancelled" &&
    `Cancelled${cancelled_by ? ` by ${cancelled_by}` : ""}${when ? ` on ${moment(when, true)}` : ""}.`;
  const waiting =
    status.waiting_for.length > 0 &&
    `Waiting for ${status.waiting_for.join(", ")}. Its saved steps are kept, and it goes on by itself.`;
  return [
    status.error && !(report && isFlagged(report) && isEnded(report)) && h("p.notice.failed", status.error),
    status.stopped_by && h("p.notice.finished", `Finished early. ${status.stopped_by}.`),
    start_from &&
      h("p.notice.queued", "Starts from ", h("a", { href: link("run", start_from.run) }, start_from.run), ` at ${start_from.at} s.`),
    cancelled && h("p.notice.cancelled", cancelled),
    report && isFlagged(report) && h("p.notice", { class: toneOf(report) }, report.reason),
    warned && h("p.notice.stalled", `${warned}. Suppliers find the text under this run's id.`),
    waiting && h("p.notice.stalled", waiting),
    status.coupling &&
      h(
        "p.notice.queued",
        `Not exact: coupled with within = ${status.coupling.within} and within_change = ${status.coupling.within_change}.`,
      ),
    status.notes.map((note) => h("p.notice.queued", note)),
  ];
}

export function runPage(view, left, id = "", settings) {
  const gone = new AbortController();
  const signal = AbortSignal.any([left, gone.signal]);
  const batch = id.split("-")[0];
  const tab = Object.hasOwn(TABS, settings.get("tab")) ? settings.get("tab") : "signals";
  const kept = listing.batch === batch ? Object.entries(listing.settings).filter(([, value]) => value) : [];
  const back = link("batch", batch, kept);
  const go = (run, changes = {}) => {
    const { settings } = address();
    for (const pair of Object.entries(changes)) settings.set(...pair);
    location.hash = link("run", run, settings);
  };
  const neighbour = (step) =>
    listing.ids.includes(id) ? listing.ids[listing.ids.indexOf(id) + step] : undefined;
  const stepper = (step, label, title) =>
    h("button", { title, onclick: () => neighbour(step) && go(neighbour(step)) }, label);
  const [previous, next] = [
    stepper(-1, "‹ Previous", "Previous run ([)"),
    stepper(1, "Next ›", "Next run (])"),
  ];
  const enable = () => ([previous.disabled, next.disabled] = [!neighbour(-1), !neighbour(1)]);
  const tabs = Object.entries(TABS).map(([name, [label]]) => {
    const onclick = (event) => (event.preventDefault(), go(id, { tab: name }));
    return h(
      "a",
      { href: link("run", id, { tab: name }), "aria-current": name === tab && "page", onclick },
      label,
    );
  });
  const [title, top, remarks] = [h(".line.title"), h(".card.figures"), h(".stack")];
  const head = h(
    ".line.wrap",
    h("a", { href: back }, `Batch ${batch}`),
    dim("/"),
    title,
    h("span.push.line", previous, next),
  );
  let body = empty(null, "Loading…");
  let [content, seen, judged] = [null, null, {}];
  const loaded = Promise.withResolvers();
  remarks.style.flex = "none";
  listing.chosen = id;
  enable();
  // Going from run to run or from tab to tab, the old page stays until the new one can be drawn.
  if (!view.querySelector("nav")) view.replaceChildren(head, body);
  const slow = setTimeout(() => content || signal.aborted || view.replaceChildren(head, body), 400);

  async function refresh() {
    const [run, outline] = await Promise.all([
      get("run", { id }, signal),
      content ? null : outlineOf(id, signal),
    ]);
    seen = run;
    present(outline);
    loaded.resolve();
    return !content || !isEnded(run.status);
  }

  /** Judging can take long, so it holds up nothing else. */
  async function judge() {
    await loaded.promise;
    if (!content || (judged.report && isEnded(judged.report))) return;
    judged = await get("verdict", { id }, signal);
    present();
  }

  function present(outline) {
    const run = { ...seen, ...judged };
    const { status, report } = run;
    document.title = `${status.name} · Convoy`;
    const about = [
      id,
      count(Object.keys(status.units).length, "unit"),
      status.master && !isEnded(status) && `led by ${status.master}`,
    ];
    show(
      title,
      h("h1.cut", status.name),
      h("span.pill", { class: status.state }, state(status.state, run.pause ? "paused" : status.state)),
      report &&
        (isFlagged(report) || (report.passed && report.checks.length > 0)) &&
        h("span.pill", { class: toneOf(report) }, state(toneOf(report), report.verdict)),
      h("span.dim.cut", about.filter(Boolean).join(" · ")),
    );
    show(top, figures(run));
    show(remarks, notices(run));
    if (!content) {
      content = outline && TABS[tab][1](signal, id, outline, settings);
      body =
        content?.element ??
        empty("Its scenario cannot be read now", "The brokers or the archive that hold it do not answer.");
      view.replaceChildren(head, top, remarks, h("nav", tabs), body);
    }
    content?.update(run);
  }

  poll(signal, 1500, judge, { refused() {}, isSlow: true });
  poll(signal, 1500, refresh, {
    refused(reason) {
      clearTimeout(slow);
      gone.abort();
      view.replaceChildren(head, empty("No such run", reason));
    },
  });
  if (listing.batch !== batch) {
    const adopt = ({ runs }) => (
      Object.assign(listing, { batch, ids: runs.map((run) => run.id), settings: {} }),
      enable()
    );
    get("night", { id: batch }, signal).then(adopt, () => {}); // without it, there is no next run to go to
  }
  onKeys(left, {
    "[": () => previous.click(),
    "]": () => next.click(),
    Escape: () => void (location.hash = back),
    ...Object.fromEntries(tabs.map((each, index) => [index + 1, () => each.click()])),
  });
}

let latest = {};

async function outlineOf(id, signal) {
  if (latest.id !== id) latest = { id, outline: await get("outline", { id }, signal).catch(() => null) };
  const { outline } = latest;
  if (!outline) latest = {};
  return outline;
}
