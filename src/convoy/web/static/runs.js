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
import { count, duration, isEnded, percent, progress, rough, whole } from "./words.js";

export const STATES = ["failed", "stalled", "running", "queued", "finished", "cancelled"];
const ROW_PX = 28;
const MAP_PX = 150;
const names = new Intl.Collator("en", { numeric: true });

/** The runs as the list last showed them, for going from one to the next. */
export const listing = { batch: null, ids: [], chosen: null, settings: {} };

function remark(run) {
  if (run.error) return run.error;
  if (run.waiting_for) return `waiting for ${run.waiting_for.join(", ")}`;
  const rebuilt = [
    run.recoveries && count(run.recoveries, "recovery", "recoveries"),
    run.moves && count(run.moves, "move"),
  ];
  return rebuilt.filter(Boolean).join(", ");
}

const COLUMNS = {
  Run: { key: (run) => run.name },
  State: { key: (run) => STATES.indexOf(run.state) - (isEnded(run) ? 0 : progress(run) / 2) },
  Saved: { key: progress },
  "Steps/s": { key: (run) => run.steps_per_s, text: whole },
  "Steps/trip": {
    key: (run) => run.gain,
    text: rough,
    title: "Steps a round trip in its slowest loop: scouts' gain",
  },
  Took: { key: (run) => run.took_s, text: duration },
  Left: { key: (run) => run.remaining_s, text: duration },
  Remark: { key: (run) => remark(run) || null },
};

function sorted(runs, order) {
  const sign = order.startsWith("-") ? -1 : 1;
  const { key } = COLUMNS[order.replace("-", "")] ?? {};
  const keyed = runs.map((run) => [(key ?? COLUMNS.State.key)(run), run]);
  keyed.sort(([a], [b]) => {
    if (a == null || b == null) return (a == null) - (b == null);
    return sign * (typeof a === "string" ? names.compare(a, b) : a - b);
  });
  return keyed.map(([, run]) => run);
}

function row(run) {
  const saved = run.saved_step === null ? "?" : percent(progress(run));
  const numbers = Object.values(COLUMNS).filter((column) => column.text);
  return h(
    "a.run-row",
    { href: link("run", run.id), class: run.id === listing.chosen && "chosen" },
    h("span.cut", { title: run.name }, run.name),
    state(run.state),
    h("span.line", bar([progress(run), run.state]), h("span.percent.number.dim", saved)),
    numbers.map(({ key, text }) => h("span.number", key(run) == null ? "" : text(key(run)))),
    h(
      "span.cut",
      { class: run.error || run.waiting_for ? ["toned", run.state] : "dim", title: remark(run) },
      remark(run),
    ),
  );
}

/** `settings` holds `state`, `find` and `sort`; `changed` is told when the user alters them. */
export function runList(signal, settings, changed) {
  let [all, shown] = [[], []];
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
    show(body, shown.length ? rows.map(row) : empty(null, "No run fits the filter."));
  }

  function choose(step) {
    const at = listing.ids.indexOf(listing.chosen);
    const index = Math.max(Math.min(at + step, shown.length - 1), 0);
    listing.chosen = listing.ids[index];
    draw();
    const [highest, lowest] = [index * ROW_PX, (index + 2) * ROW_PX - scroller.clientHeight];
    scroller.scrollTop = Math.min(Math.max(scroller.scrollTop, lowest), highest);
  }

  function update(runs) {
    const fits = matcher(settings.find);
    const wanted = (run) =>
      (!settings.state || run.state === settings.state) && fits(`${run.name} ${run.id} ${remark(run)}`);
    const isFirst = !all.length;
    [all, shown] = [runs, sorted(runs.filter(wanted), settings.sort)];
    listing.ids = shown.map((run) => run.id);
    // A sweep's names differ only at their ends.
    const longest = runs.reduce((most, run) => Math.max(most, run.name.length), 0);
    scroller.style.setProperty("--name", `clamp(130px, ${longest}ch, 40vw)`);
    if (field.value !== settings.find) field.value = settings.find;
    tally.textContent =
      shown.length < all.length ? `${whole(shown.length)} of ${whole(all.length)}` : whole(all.length);
    const heading = ([name, { text, title }]) => {
      const order = { [name]: "↑", [`-${name}`]: "↓" }[settings.sort];
      return h("button", { "data-sort": name, "data-order": order, class: text && "number", title }, name);
    };
    show(head, Object.entries(COLUMNS).map(heading));
    draw();
    if (isFirst && listing.ids.includes(listing.chosen)) choose(0);
  }

  onRepaint(scroller, signal, draw);
  onKeys(signal, {
    j: () => choose(1),
    k: () => choose(-1),
    Enter: ({ target }) => target === document.body && open(shown.find((run) => run.id === listing.chosen)),
  });
  return {
    update,
    element: h("section.card.fill", h("header", h("h2", "Runs"), tally, h("span.push", field)), scroller),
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
    ` · ${run.state} · ${percent(progress(run))}`,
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
      pen.fillStyle = colour(run.state === "stalled" ? "amber" : run.state);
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
