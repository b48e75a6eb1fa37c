// A batch at a glance: how far it is, when it will end, and what needs a person.

import { get, link, poll, remember } from "./data.js";
import { bar, dim, empty, figure, h, onChoice, show, state } from "./dom.js";
import { loadSummary } from "./load.js";
import { FLAGS, STATES, causeOf, groupOf, listing, runList, runMap } from "./runs.js";
import { scatter } from "./scatter.js";
import { count, duration, isEnded, isFlagged, isUnjudged, moment, percent, progress, whole } from "./words.js";

const LISTED = 5;
const LISTED_REBUILDS = 3;
const total = (runs, part) => runs.reduce((sum, run) => sum + (part(run) ?? 0), 0);
// A large batch lists only some of its runs, but its overview counts them all.
const sizeOf = ({ runs, left_out }) => runs.length + left_out;
const isOver = ({ overview }) => Object.keys(overview.states).every((state) => isEnded({ state }));

function finish({ runs, now, started_at, ended_at, overview, others_remaining_s: others_s, waits }) {
  if (isOver({ overview })) {
    return figure(
      "Ended",
      ended_at ? moment(ended_at) : "–",
      started_at && ended_at && `after ${duration(ended_at - started_at)}`,
    );
  }
  if (waits) return figure("Forecast finish", runs.some((run) => run.is_paused) ? "Paused" : "Queued", waits);
  const { remaining_s, states } = overview;
  if (remaining_s !== null)
    return figure("Forecast finish", moment(now + remaining_s), `in about ${duration(remaining_s)}`);
  if (!states.stalled)
    return figure(
      "Forecast finish",
      "Not known yet",
      states.running ? "no pace is measured yet" : "no run has its places yet",
    );
  return figure(
    "Forecast finish",
    "Stalled",
    others_s === null ? "no forecast while runs wait" : `the other runs by ${moment(now + others_s)}`,
  );
}

/** As the last line of `convoy report`. */
function passed({ counts, unchecked, unjudged }) {
  if (!counts) return figure("Passed", "–", "judging…");
  const { passed = 0, "broke a limit": broken, ...others } = counts;
  const notes = [
    `${broken ? whole(broken) : "none"} broke a limit`,
    ...(unchecked ? [`${whole(unchecked)} finished with no checks`] : []),
    ...Object.entries(others).map(([verdict, number]) => `${whole(number)} ${verdict}`),
    ...(unjudged ? [`${whole(unjudged)} yet to be judged`] : []),
  ];
  const runs = total(Object.values(counts), Number) + unjudged;
  if (unchecked === runs) return figure("Passed", "–", "there are no checks");
  return figure("Passed", `${whole(passed - unchecked)} of ${count(runs, "run")}`, notes.join(", "));
}

function figures(night, sheet) {
  const { runs, overview, left_out } = night;
  const steps = total(runs, (run) => run.steps);
  // The bar also has the steps that will never run, in the colours of their runs.
  const doneBy = (name) =>
    total(runs, (run) => (run.state === name ? (isEnded(run) ? 1 : progress(run)) * run.steps : 0));
  const parts = ["finished", "running", "stalled", "queued", "failed", "cancelled"].map((name) => [
    left_out ? (isEnded({ state: name }) && (overview.states[name] ?? 0)) / sizeOf(night) : doneBy(name) / steps,
    name,
  ]);
  const saved = total(runs, (run) => Math.max(run.saved_step ?? 0, 0));
  const { finished = 0, failed = 0, stalled = 0, cancelled = 0 } = overview.states;
  const others = Object.entries({ failed, stalled, cancelled }).filter(([, number]) => number);
  const pace = total(runs, (run) => run.steps_per_s);
  const unknown = runs.filter((run) => run.saved_step === null).length;
  const note = unknown
    ? `not known for ${count(unknown, "run")}`
    : pace
      ? `${whole(pace)} steps a second`
      : left_out
        ? `${whole(overview.states.queued ?? 0)} queued`
        : `${whole(saved)} of ${whole(steps)} steps saved`;
  return [
    figure(
      "Finished",
      `${whole(finished)} of ${count(sizeOf(night), "run")}`,
      others.map(([name, n]) => `${whole(n)} ${name}`).join(", ") || "none failed",
    ),
    passed(sheet),
    figure("Done", h(".line", h("b", percent(overview.reached)), bar(...parts)), note),
    finish(night),
    figure(
      "Recoveries",
      whole(overview.recoveries),
      `${count(
        total(runs, (run) => run.moves),
        "move",
      )} between hosts`,
    ),
  ];
}

const runLink = (run) => h("a", { href: link("run", run.id) }, run.name);

function attention({ runs, overview, left_out }, batch) {
  const stalls = Object.entries(overview.waiting_for).map(([name, number]) => {
    const filter = link("batch", batch, { only: `waits:${name}` });
    return h(
      ".item",
      state(
        "stalled",
        h("span", h("a", { href: filter }, count(number, "run")), " waiting for ", h("b", name)),
      ),
    );
  });
  const failed = runs.filter((run) => run.state === "failed");
  const causes = [...Map.groupBy(failed, causeOf).values()];
  const failures = causes
    .sort((a, b) => b.length - a.length)
    .slice(0, LISTED)
    .map(([run, ...alike]) => {
      const more = alike.length > 0 && [
        " and ",
        h("a", { href: link("batch", batch, { only: `like:${run.id}` }) }, `${whole(alike.length)} more`),
      ];
      return h(".item", state("failed", h("span", runLink(run), more, " failed")), h("p.dim", run.error));
    });
  const rest =
    causes.length > LISTED &&
    h(".item.dim", `and ${count(causes.length - LISTED, "other cause")} of failure`);
  const breaches = runs.flatMap((run) => (isUnjudged(run) ? [null] : (run.broken ?? [])).map((check) => ({ run, check })));
  const checks = [...Map.groupBy(breaches, ({ check }) => check)];
  const limits = checks
    .sort(([, a], [, b]) => b.length - a.length)
    .slice(0, LISTED)
    .map(([check, [{ run }, ...alike]]) => {
      const filter = link("batch", batch, check ? { only: `broke:${check}` } : { state: "unjudged" });
      const more = alike.length > 0 && [" and ", h("a", { href: filter }, `${whole(alike.length)} more`)];
      const what = check ? [" broke ", h("b", check)] : " could not be judged";
      return h(".item", state(check ? "failed" : "stalled", h("span", runLink(run), more, what)), h("p.dim", run.reason));
    });
  const others = checks.length > LISTED && h(".item.dim", `and ${count(checks.length - LISTED, "other check")}`);
  const [warned, ...alsoWarned] = runs.filter((run) => run.warned);
  const more = alsoWarned.length > 0 && [
    " and ",
    h("a", { href: link("batch", batch, { only: "warned:" }) }, `${whole(alsoWarned.length)} more`),
  ];
  const warnings =
    warned &&
    h(".item", state("stalled", h("span", runLink(warned), more, " had warnings")), h("p.dim", warned.warned));
  const unlisted =
    left_out > 0 &&
    h(".item.dim", `${count(left_out, "run")} are only counted, and not listed. `, h("code", "convoy report"), " has them all.");
  return stalls.length || failures.length || limits.length || warnings || unlisted
    ? [stalls, failures, rest, limits, others, warnings, unlisted]
    : h(".item", state("finished", "Nothing is stalled, and nothing has failed."));
}

function rebuilds({ rebuilds }) {
  const item = ({ kind, supplier, units, runs, longest_s, run }) => {
    const what = `${count(units, "unit")} ${kind === "move" ? "moved" : "recovered"} in ${count(runs, "run")}`;
    const longest = h(
      "a.push",
      { href: link("run", run, { tab: "units" }), title: "The longest" },
      `≤ ${duration(longest_s)}`,
    );
    return h(".item.line.slim", h("b", supplier), h("span.dim.cut", what), longest);
  };
  const rest = rebuilds.slice(LISTED_REBUILDS);
  const more =
    rest.length > 0 && h("details", h("summary.item.dim", `and ${whole(rest.length)} more`), rest.map(item));
  return [rebuilds.slice(0, LISTED_REBUILDS).map(item), more];
}

function chips({ overview, runs }, { counts }, { state: chosen, only }) {
  const number = (name) => (FLAGS[name] ? counts?.[FLAGS[name]] : overview.states[name]) ?? 0;
  const chip = (name) =>
    h(
      "button.state",
      { class: name, "data-state": name, "aria-pressed": `${name === chosen}` },
      h("b", whole(number(name))),
      FLAGS[name] ?? name,
    );
  const [group] = groupOf(only, runs);
  return [
    group && h("button", { "data-state": "", "aria-pressed": "true", title: "Show all runs" }, group),
    [...Object.keys(FLAGS), ...STATES].filter((name) => number(name) || name === chosen).map(chip),
  ];
}

function batchPage(view, signal, batch, given, picker, lost) {
  const keys = ["state", "only", "find", "sort", "view", "x", "y"];
  const settings = Object.fromEntries(keys.map((key) => [key, given.get(key) ?? ""]));
  let [night, sheet] = [null, { figures: [], parameters: [], runs: {}, ended: null }];
  const loaded = Promise.withResolvers();
  Object.assign(listing, { batch, settings });

  function change(changes) {
    Object.assign(settings, changes);
    history.replaceState(null, "", link("batch", batch));
    remember(Object.fromEntries(Object.entries(settings).filter(([, value]) => value)));
    drawRuns();
  }

  function drawRuns() {
    for (const run of night.runs) Object.assign(run, sheet.runs[run.id]);
    const { failed, stalled } = night.overview.states;
    const warning = failed || stalled || sheet.counts?.["broke a limit"] || night.runs.some((run) => isFlagged(run) || run.warned) ? "⚠ " : "";
    document.title = `${warning}${percent(night.overview.reached)} · ${batch} · Convoy`;
    show(top, figures(night, sheet));
    show(needs, attention(night, batch));
    sweep.update(list.update(night.runs, sheet), sheet);
    map.update(night.runs);
    show(filters, chips(night, sheet, settings));
  }

  const [list, map] = [runList(signal, settings, change), runMap(signal)];
  const sweep = scatter(settings, change);
  const filters = onChoice(h(".line.wrap.chips.push"), "state", (name) =>
    change({ state: settings.state === name ? "" : name, only: "" }),
  );
  const [top, needs, rebuilt, load] = [
    h(".card.figures"),
    h("div"),
    h("div"),
    h("div", empty(null, "Loading…")),
  ];
  const side = (title, body, more) => h("section.card", h("header", h("h2", title), more), body);
  const rebuiltCard = side("Recoveries and moves", rebuilt);
  const title = h(".line.wrap", h("h1", `Batch ${batch}`), picker);
  const page = h(
    ".split",
    h(".stack", h("section.card", h("header", h("h2", "At a glance"), filters), map.element), list.element),
    h(
      ".stack.scroll",
      side("Needs attention", needs),
      sweep.element,
      rebuiltCard,
      side("Supplier load", load, h("a.push", { href: "#/suppliers" }, "Details")),
    ),
  );
  view.replaceChildren(title, empty(null, "Gathering the runs' status…"));

  async function refresh() {
    night = await get("night", { id: batch }, signal);
    if (!page.isConnected) title.nextSibling.replaceWith(top, page);
    loaded.resolve();
    show(rebuilt, rebuilds(night));
    rebuiltCard.hidden = !night.rebuilds.length;
    drawRuns();
    return !isOver(night);
  }

  /** Judging can take long, so it holds up nothing else. */
  async function judge() {
    await loaded.promise;
    const hasSameRuns = Object.keys(sheet.runs).length === night.runs.length; // one may have been deleted
    if ((hasSameRuns || night.left_out) && isOver(night) && sheet.ended === sizeOf(night)) return;
    sheet = await get("verdicts", { id: batch }, signal);
    drawRuns();
  }

  poll(signal, 1500, judge, { refused() {}, isSlow: true });
  poll(signal, 1500, refresh, {
    refused(reason) {
      document.title = "No such batch · Convoy";
      view.replaceChildren(title, empty("No such batch", reason));
      lost();
    },
  });
  poll(signal, 3000, async () => show(load, loadSummary((await get("load", {}, signal)).hosts)));
}

/** Without an id it shows the newest batch, and turns to a newer one when that comes, but to an older one only if it is deleted. */
export function nightPage(view, signal, id, settings) {
  const onchange = () => (location.hash = link("batch", picker.value));
  const picker = h("select.push", { "aria-label": "Batch", onchange });
  let [shown, leave, known, isLost] = [null, new AbortController(), null, false];

  function open(batch) {
    leave.abort();
    [shown, leave, isLost] = [batch, new AbortController(), false];
    const lost = () => (isLost = true);
    if (batch) return batchPage(view, AbortSignal.any([signal, leave.signal]), batch, settings, picker, lost);
    view.replaceChildren(
      empty("No runs yet", "Submit some with ", h("code", "convoy submit FILE"), ", and they appear here."),
    );
  }

  document.title = "Convoy";
  if (id) open(id);
  else view.replaceChildren(empty(null, "Loading…"));
  poll(signal, 5000, async () => {
    const batches = (await get("batches", {}, signal)).reverse();
    const several = new Set(batches.map((batch) => batch.customer)).size > 1;
    const option = (b) =>
      h(
        "option",
        { value: b.id },
        (b.name ? `${b.name} · ` : "") +
          `${moment(b.submitted_at, true)} · ${count(b.runs, "run")} · ${several ? `${b.customer} · ` : ""}${b.id}`,
      );
    if (!location.hash.startsWith("#/batch/")) {
      const [before, [newest]] = [history.state, batches]; // the state outlives a reload
      const isNewer = newest && !known?.has(newest.id) && !(newest.submitted_at < before?.submitted_at);
      const isDeleted = isLost && !batches.some((batch) => batch.id === shown);
      if (isNewer || isDeleted) history.replaceState(newest ?? null, "");
      if (isNewer || isDeleted || !known) open(history.state?.id);
    }
    known = new Set(batches.map((batch) => batch.id));
    const blank = !known.has(shown) && h("option", { value: shown, disabled: true }, "Choose a batch");
    show(picker, blank, batches.map(option));
    picker.value = shown;
  });
}
