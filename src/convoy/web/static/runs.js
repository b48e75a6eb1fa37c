// A batch's runs, as a map and as a list. Both cost the same for 40 runs and for 10,000.

import { link } from "./data.js";
import {
  bar,
  colour,
  dim,
  empty,
  h,
  matcher,
  onChoice,
  onKeys,
  onRepaint,
  paper,
  search,
  show,
  state,
} from "./dom.js";
import {
  count,
  duration,
  isBroken,
  isEnded,
  isFlagged,
  isUnjudged,
  moment,
  order,
  percent,
  progress,
  rough,
  sentence,
  toneOf,
  value,
  whole,
} from "./words.js";

export const STATES = ["failed", "stalled", "running", "queued", "finished", "cancelled"];
const ROW_PX = 28;
const [NAME_PX, REMARK_PX, GAP_PX, PADDING_PX] = [130, 130, 10, 14];
const MAP_PX = 150;

/** The verdicts that can be chosen like a state. */
export const FLAGS = { broken: "broke a limit", unjudged: "not judged" };

/** Failures that differ only in their steps and references have one cause. */
export const causeOf = (run) => run.error?.replace(/reference \S+|\b\d[\d,.]*/g, "");

/** `only` is one of the groups under "Needs attention", as KIND:NAME. Gives its title, and a test for its runs. */
export function groupOf(only, runs) {
  const [, kind, name] = only.match(/^(\w+):(.*)/s) ?? [];
  if (kind === "broke") return [`broke ${name}`, (run) => run.broken?.includes(name)];
  if (kind === "waits") return [`waiting for ${name}`, (run) => run.waiting_for?.includes(name)];
  if (kind === "warned") return ["had warnings", (run) => Boolean(run.warned)];
  if (kind !== "like") return [null, () => true];
  const first = runs.find((run) => run.id === name) ?? { name };
  return [`failed like ${first.name}`, (run) => run.state === "failed" && causeOf(run) === causeOf(first)];
}

/** The runs as the list last showed them, for going from one to the next. */
export const listing = { batch: null, ids: [], chosen: null, settings: {} };

function remark(run) {
  if (isFlagged(run) && !run.waiting_for) return run.reason;
  if (run.error) return run.error;
  if (run.held_up) return run.held_up;
  if (run.waiting_for) return `waiting for ${run.waiting_for.join(", ")}`;
  if (run.repeated_step != null) return `computing again, at step ${run.repeated_step.toLocaleString("en")}`;
  if (run.cancelled_by) return `by ${run.cancelled_by}, ${moment(run.cancelled_at)}`;
  if (run.warned || run.stopped_by) return [run.warned, run.stopped_by, run.is_coupled && "not exact"].filter(Boolean).join("; ");
  const rebuilt = [
    run.is_coupled && "not exact",
    run.recoveries && count(run.recoveries, "recovery", "recoveries"),
    run.moves && count(run.moves, "move"),
  ];
  return rebuilt.filter(Boolean).join(", ");
}

const stateOf = (run) => (run.is_paused ? "paused" : run.state);
const urgency = (run) =>
  STATES.indexOf(run.state) - (isBroken(run) ? 3.5 : isUnjudged(run) ? 3.25 : isEnded(run) ? 0 : progress(run) / 2);
const numeric = (key, text, width, title) => ({
  key,
  width,
  title,
  cell: (run) => {
    const shown = key(run) == null ? "" : text(key(run));
    return h("span.number.cut", { title: shown }, shown);
  },
  isNumber: true,
});

// A sweep's names differ only at their ends, so a long one loses its start.
const NAME = {
  key: (run) => run.name,
  cell: (run) => h("span.cut.name", { title: run.name }, h("bdi", run.name)),
};
const REMARK = {
  key: (run) => remark(run) || null,
  cell(run) {
    const isGrave = run.error || run.waiting_for || isFlagged(run);
    const tone = isGrave ? ["toned", toneOf(run)] : run.warned ? ["toned", "stalled"] : "dim";
    return h("span.cut.remark", { class: tone, title: remark(run) }, remark(run));
  },
};

const PROGRESS = {
  Run: NAME,
  State: { key: urgency, width: 76, cell: (run) => state(run.state, stateOf(run)) },
  Saved: {
    key: progress,
    width: 84,
    cell: (run) =>
      h(
        "span.line",
        bar([progress(run), run.state]),
        h("span.percent.number.dim", run.saved_step === null ? "?" : percent(progress(run))),
      ),
  },
  "Steps/s": numeric((run) => run.steps_per_s, whole, 58),
  "Steps/trip": numeric((run) => run.gain, rough, 72, "Steps a round trip in its slowest loop: scouts' gain"),
  Took: numeric((run) => run.took_s, duration, 72),
  Left: numeric((run) => run.remaining_s, duration, 72),
  Remark: REMARK,
};

/** Each figure and parameter is a column, named with a colon so that none takes another's place. */
function resultColumns({ figures, parameters, runs }) {
  const verdict = (run) =>
    run.is_unchecked ? state("queued", "no checks") : state(toneOf(run), run.verdict ?? stateOf(run));
  const column = (name, index) => {
    const isLong = Object.values(runs).some(({ values }) => values[index]?.length > 9); // as a large whole number is
    const width = isLong ? 170 : Math.min(Math.max(7 * name.length + 16, 72), 220);
    return [`${index}:${name}`, numeric((run) => run.values?.[index], value, width, name)];
  };
  return {
    Run: NAME,
    Verdict: { key: urgency, width: 104, cell: verdict },
    ...Object.fromEntries([...figures, ...parameters].map(column)),
    Remark: REMARK,
  };
}

function sorted(runs, by, columns) {
  const sign = by.startsWith("-") ? -1 : 1;
  const key = columns[by.replace(/^-/, "")]?.key ?? urgency;
  const keyed = runs.map((run) => [key(run), run]);
  keyed.sort(([a], [b]) => {
    if (a == null || b == null) return (a == null) - (b == null);
    return sign * (typeof a === "string" || typeof b === "string" ? order(a, b) : a - b);
  });
  return keyed.map(([, run]) => run);
}

/** A run that waits or has failed has no pace to show, so its remark takes the numbers' room. */
function row(run, columns) {
  const isWide = columns === PROGRESS && (run.error || run.waiting_for);
  const shown = Object.values(columns).filter((column) => !(isWide && column.isNumber));
  return h(
    "a.run-row",
    { href: link("run", run.id), class: [run.id === listing.chosen && "chosen", isWide && "wide"] },
    shown.map(({ cell }) => cell(run)),
  );
}

/** `settings` holds `state`, `only`, `find`, `sort` and `view`; `changed` is told when the user alters them. */
export function runList(signal, settings, changed) {
  let [all, shown, columns] = [[], [], PROGRESS];
  const views = onChoice(h(".line.chips"), "view", (view) => changed({ view, sort: "" }));
  const head = onChoice(h(".run-row.head"), "sort", (name) =>
    changed({ sort: settings.sort === name ? `-${name}` : name }),
  );
  const [body, tally] = [h("div"), dim()];
  const scroller = h(".scroll", { onscroll: draw }, head, body);
  const open = (run) => Boolean(run) && void (location.hash = link("run", run.id));
  const field = search(
    "Filter runs",
    signal,
    () => changed({ find: field.value }),
    () => open(shown[0]),
  );

  function draw() {
    const first = Math.max(Math.min(Math.floor(scroller.scrollTop / ROW_PX), shown.length) - 5, 0);
    const rows = shown.slice(first, first + Math.ceil(scroller.clientHeight / ROW_PX) + 10);
    body.style.padding = `${first * ROW_PX}px 0 ${(shown.length - first - rows.length) * ROW_PX}px`;
    show(body, shown.length ? rows.map((run) => row(run, columns)) : empty(null, "No run fits the filter."));
  }

  function choose(step) {
    const at = listing.ids.indexOf(listing.chosen);
    const index = Math.max(Math.min(at + step, shown.length - 1), 0);
    listing.chosen = listing.ids[index];
    draw();
    const [highest, lowest] = [index * ROW_PX, (index + 2) * ROW_PX - scroller.clientHeight];
    scroller.scrollTop = Math.min(Math.max(scroller.scrollTop, lowest), highest);
  }

  /** Gives the runs that fit the filter. `sheet` has the headings of the runs' `values`. */
  function update(runs, sheet) {
    const fits = matcher(settings.find);
    const isJudged = sheet.figures.length > 0;
    const view = !isJudged ? "progress" : settings.view || (runs.every(isEnded) ? "results" : "progress");
    columns = view === "results" ? resultColumns(sheet) : PROGRESS;
    const chip = (name) => h("button", { "data-view": name, "aria-pressed": `${name === view}` }, sentence(name));
    const cut = view === "results" && sheet.left_out > 0;
    show(
      views,
      isJudged && ["progress", "results"].map(chip),
      cut && h("span.toned.stalled", `${count(sheet.left_out, "column")} left out; convoy report has all`),
    );
    const [, belongs] = groupOf(settings.only, runs);
    const flag = FLAGS[settings.state];
    const wanted = (run) =>
      (!settings.state || (flag ? run.verdict === flag : run.state === settings.state)) &&
      belongs(run) &&
      fits(`${run.name} ${run.id} ${remark(run)}`);
    const isFirst = !all.length;
    [all, shown] = [runs, sorted(runs.filter(wanted), settings.sort, columns)];
    listing.ids = shown.map((run) => run.id);
    const longest = runs.reduce((most, run) => Math.max(most, run.name.length), 0);
    const widths = Object.values(columns).flatMap(({ width }) => width ?? []);
    const fixed = widths.reduce((sum, width) => sum + width + GAP_PX, GAP_PX + 2 * PADDING_PX + REMARK_PX);
    const least = view === "results" ? Math.min(8 * longest, 2 * NAME_PX, 0.4 * innerWidth) : NAME_PX;
    const name = `clamp(${least}px, 100% - ${fixed - 2 * PADDING_PX}px, ${longest + 1}ch)`;
    const sizes = [name, ...widths.map((width) => `${width}px`), "minmax(0, 1fr)"];
    scroller.style.setProperty("--columns", sizes.join(" "));
    scroller.style.setProperty("--least", `${least + fixed}px`);
    scroller.style.setProperty("--numbers", Object.values(columns).findIndex((each) => each.isNumber) + 1);
    if (field.value !== settings.find) field.value = settings.find;
    tally.textContent =
      shown.length < all.length ? `${whole(shown.length)} of ${whole(all.length)}` : whole(all.length);
    const heading = ([name, { isNumber, title }]) => {
      const arrow = { [name]: "↑", [`-${name}`]: "↓" }[settings.sort];
      return h(
        "button.cut",
        { "data-sort": name, "data-order": arrow, class: isNumber && "number", title },
        name.replace(/^\d+:/, ""),
      );
    };
    show(head, Object.entries(columns).map(heading));
    draw();
    if (isFirst && listing.ids.includes(listing.chosen)) choose(0);
    return shown;
  }

  onRepaint(scroller, signal, draw);
  onKeys(signal, {
    j: () => choose(1),
    k: () => choose(-1),
    Enter: ({ target }) => target === document.body && open(shown.find((run) => run.id === listing.chosen)),
  });
  return {
    update,
    element: h("section.card.fill", h("header", h("h2", "Runs"), tally, views, h("span.push", field)), scroller),
  };
}

/** One square a run, in the order of submission, filled as far as it is saved. */
export function runMap(signal) {
  const hint = "One square a run, filled as far as it is saved.";
  let [runs, lit, pitch, across] = [[], new Set(), 1, 1];
  const under = ({ offsetX: x, offsetY: y }) =>
    x < across * pitch && runs[Math.floor(y / pitch) * across + Math.floor(x / pitch)];
  const caption = h("p.dim.cut", hint);
  const describe = (run) => [
    h("b", run.name),
    ` · ${isFlagged(run) ? run.verdict : run.state} · ${percent(progress(run))}`,
    remark(run) && ` · ${remark(run)}`,
  ];
  const canvas = h("canvas", {
    role: "img",
    "aria-label": hint,
    onpointermove: (event) => show(caption, under(event) ? describe(under(event)) : hint),
    onpointerleave: () => show(caption, hint),
    onclick: (event) => under(event) && (location.hash = link("run", under(event).id)),
  });

  function draw() {
    const fitting = (size) => Math.max(Math.floor(canvas.clientWidth / size), 1);
    for (pitch = 26; pitch > 4 && Math.ceil(runs.length / fitting(pitch)) * pitch > MAP_PX;) pitch--;
    across = fitting(pitch);
    canvas.style.height = `${Math.ceil(runs.length / across) * pitch}px`;
    const { pen } = paper(canvas);
    const side = pitch - (pitch > 11 ? 3 : 1);
    runs.forEach((run, index) => {
      const [x, y] = [(index % across) * pitch, Math.floor(index / across) * pitch];
      const strength = lit.has(run.id) ? 1 : 0.2;
      const share = run.state === "failed" ? 1 : progress(run);
      pen.fillStyle = colour(run.state === "stalled" ? "amber" : toneOf(run));
      pen.globalAlpha = strength * ({ queued: 0.2, stalled: 0.5 }[run.state] ?? 0.3);
      pen.fillRect(x, y, side, side);
      pen.globalAlpha = strength * (run.state === "finished" ? 0.75 : 1);
      pen.fillRect(x, y + side * (1 - share), side, side * share);
    });
  }

  onRepaint(caption, signal, draw);
  const update = (all) => {
    [runs, lit] = [all, new Set(listing.ids)];
    draw();
  };
  return { update, element: h(".map", canvas, caption) };
}
