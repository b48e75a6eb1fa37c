// A run's signals: choosing them, zooming, and fetching the rows that the view needs.

import { baselineOf } from "./baseline.js";
import { get, remember } from "./data.js";
import { dim, empty, h, onChoice, onKeys, onRepaint, show } from "./dom.js";
import { fetchFile } from "./download.js";
import { firstChoice, picker } from "./picker.js";
import { LEFT_PX, RIGHT_PX, drawAxis, drawLane, indexAt } from "./plot.js";
import { count, listed, sentence, whole } from "./words.js";

const MOST_SIGNALS = 24;
const LEAST_STEPS = 4;
const SETTLE_MS = 60;
const clamp = (value, low, high) => Math.min(Math.max(value, low), high);

function reading(trace, step, { items = [], type }) {
  const index = trace ? indexAt(trace, step) : -1;
  if (trace?.low[index] === undefined) return "";
  const text = (value) => {
    if (typeof value === "string") return value;
    if (type === "Boolean") return value ? "true" : "false";
    return (
      items.find((item) => item[1] === value)?.[0] ??
      `${Number.isInteger(value) ? value : +value.toPrecision(trace.high ? 5 : 8)}`
    );
  };
  const { exact } = trace;
  const [low, high] = [text(exact.low[index]), text((exact.high ?? exact.low)[index])];
  return low === high ? low : `${low} … ${high}`;
}

/** Whether equal numbers mean the same in two runs' signals. Items may have been added. */
function shareAxis(one, other) {
  const within = ({ items = [] }, { items: more = [] }) =>
    items.every(([name, value]) => more.some((item) => item[0] === name && item[1] === value));
  return one.unit === other.unit && (within(one, other) || within(other, one));
}

/** Infinities and large whole numbers come as text, which the legend shows. A plot needs numbers, or null. */
function drawable(exact) {
  const numbers = (values) => values?.map((each) => (Number.isFinite(+each) ? +each : null));
  return { name: exact.name, low: numbers(exact.low), high: numbers(exact.high), exact };
}

export function signalsTab(signal, id, outline, settings) {
  const known = new Map(
    outline.signals.filter((each) => each.cell !== null).map((each) => [each.name, each]),
  );
  // Signals that this run lacks stay in the address, for the next run.
  let wanted = settings.has("s")
    ? [...new Set(settings.getAll("s"))].filter(Boolean)
    : firstChoice([...known.values()]);
  let isDefault = !settings.has("s"); // nobody has chosen signals yet
  const chosen = () => wanted.filter((name) => known.has(name)).slice(0, MOST_SIGNALS);
  const view = {
    first: 0,
    last: outline.steps,
    step_s: outline.step_s,
    saved: -1,
    cursor: null,
    brush: null,
  };
  let [zoomed, isFinished] = [false, false];
  let [traces, lanes, fetched, fetching, settling, problem, drag] = [[], [], {}, null, 0, null, null];

  // The view

  /** All the saved rows, with room to grow, so that the axis of a live run jumps only now and then. */
  function everything() {
    let last = outline.steps;
    while (last > LEAST_STEPS * 4 && last * 0.7 > view.saved && view.saved >= 0) last *= 0.7;
    return Math.ceil(last);
  }

  function look(first, last) {
    const span = clamp(Math.round(last - first), Math.min(LEAST_STEPS, outline.steps), everything());
    zoomed = span < everything();
    view.first = clamp(Math.round((first + last - span) / 2), 0, everything() - span);
    view.last = view.first + span;
    draw();
    clearTimeout(settling);
    settling = setTimeout(settle, SETTLE_MS);
  }

  function settle() {
    if (signal.aborted) return;
    const seconds = (step) => (zoomed ? +(step * view.step_s).toPrecision(12) : null);
    remember({
      s: isDefault ? null : wanted.length ? wanted : "",
      from: seconds(view.first),
      to: seconds(view.last),
      base: baseline.choice(),
    });
    fetchRows();
  }

  const zoom = (factor, at = (view.first + view.last) / 2) =>
    look(at - (at - view.first) * factor, at + (view.last - at) * factor);
  const pan = (steps) => look(view.first + steps, view.last + steps);
  const reset = () => look(0, everything());
  const inner = () => Math.max(area.clientWidth - LEFT_PX - RIGHT_PX, 100);
  const stepAt = ({ clientX }) =>
    view.first +
    clamp((clientX - area.getBoundingClientRect().left - LEFT_PX) / inner(), 0, 1) * (view.last - view.first);

  const gestures = {
    onpointerdown(event) {
      if (event.button) return;
      event.target.setPointerCapture(event.pointerId);
      drag = { x: event.clientX, step: stepAt(event), pans: event.shiftKey };
    },
    onpointermove(event) {
      view.cursor = Math.round(stepAt(event));
      if (drag?.pans) return pan(drag.step - stepAt(event));
      view.brush = drag && Math.abs(event.clientX - drag.x) > 4 ? [drag.step, stepAt(event)] : null;
      draw();
    },
    onlostpointercapture() {
      const { brush } = view;
      drag = view.brush = null;
      if (brush) look(Math.min(...brush), Math.max(...brush));
    },
    onpointerleave: () => ((view.cursor = null), draw()),
    ondblclick: reset,
    onwheel(event) {
      if (area.scrollHeight > area.clientHeight + 1 && !event.ctrlKey) return; // the lanes scroll
      event.preventDefault();
      if (Math.abs(event.deltaX) > Math.abs(event.deltaY))
        pan((event.deltaX / inner()) * (view.last - view.first));
      else zoom(Math.exp(clamp(event.deltaY, -150, 150) / 400), stepAt(event));
    },
  };

  // The rows

  async function tracesOf(run, names, scale, stop) {
    if (!names.length) return [];
    const [first, last] = [Math.floor(view.first / scale), Math.ceil(view.last / scale)].map((step) =>
      Math.min(step, 1e9),
    );
    const points = Math.min(Math.round(1.5 * inner()), 4000);
    const { traces, ...series } = await get(
      "series",
      { id: run, signals: JSON.stringify(names), first, last, points },
      stop,
    );
    return traces.map((trace) => ({ ...series, ...drawable(trace), scale, baseline: run !== id }));
  }

  const baselineTraces = (stop) =>
    baseline.traces(async (run, { signals, step_s }) => {
      const theirs = new Map(signals.filter((each) => each.cell !== null).map((each) => [each.name, each]));
      const names = chosen().filter((name) => theirs.has(name));
      const found = await tracesOf(run, names, step_s / view.step_s, stop);
      return found.map((trace) => {
        const about = theirs.get(trace.name);
        return { ...trace, about, apart: !shareAxis(about, known.get(trace.name)) };
      });
    });

  async function fetchRows() {
    fetching?.abort();
    const mine = (fetching = new AbortController());
    const [stop, saved] = [AbortSignal.any([signal, mine.signal]), view.saved];
    draw();
    try {
      const behind = baselineTraces(stop);
      const own = await tracesOf(id, chosen(), 1, stop);
      traces = [...traces.filter((trace) => trace.baseline && baseline.choice()), ...own];
      draw();
      const others = await behind;
      if (stop.aborted) return;
      traces = [...others, ...own];
      [fetched, problem] = [{ saved, width: inner() }, null];
    } catch (error) {
      if (stop.aborted) return;
      problem = sentence(error.message);
    }
    fetching = null;
    if (problem || isBehind()) setTimeout(() => signal.aborted || fetching || fetchRows(), 2000);
    draw();
  }

  /** Why the view cannot be had as a file, if it cannot. */
  function obstacle() {
    if (!chosen().length) return "no signal is chosen; choose some, or download the run";
    const unkept = chosen().filter((name) => !known.get(name).column);
    return unkept.length > 0 && `the results do not keep ${listed(unkept)}; remove it from the plot`;
  }

  async function download(format) {
    if (scope.value === "view" && obstacle()) return show(message, h("p.notice.failed", `No download: ${obstacle()}.`));
    const signals = scope.value === "all" ? [] : [...new Set(chosen().map((name) => known.get(name).column))];
    const range = scope.value === "all" ? {} : { first: view.first, last: view.last };
    downloads.inert = true;
    show(message, h("p.notice.running", "Preparing the file…"));
    try {
      const file = await fetchFile({ id, format, signals: JSON.stringify(signals), ...range }, signal, (reason) =>
        show(message, h("p.notice.stalled", `${sentence(reason)}. Trying again…`)),
      );
      const href = URL.createObjectURL(file);
      h("a", { href, download: file.name }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
      const isPartial = file.name.endsWith(`.partial.${format}`) && !isFinished;
      show(message, isPartial && h("p.notice.stalled", `${file.name} is of a run that has not finished.`));
    } catch (error) {
      show(message, h("p.notice.failed", `No download: ${error.message}`));
    }
    downloads.inert = false;
  }

  // The page

  function toggle(name) {
    isDefault = false;
    const full = !wanted.includes(name) && chosen().length >= MOST_SIGNALS;
    show(message, full && h("p.notice.stalled", `A plot holds up to ${MOST_SIGNALS} signals.`));
    if (!full && known.has(name))
      wanted = wanted.includes(name) ? wanted.filter((each) => each !== name) : [...wanted, name];
    choices.draw();
    arrange();
    settle();
  }

  /** Plots a signal in the first lane, with the cursor on a step. */
  function point(name, step) {
    if (!known.has(name)) show(message, h("p.notice.stalled", `${name} is text, which cannot be plotted; download the run.`));
    else {
      wanted = [name, ...wanted.filter((each) => each !== name)];
      isDefault = false;
      show(message);
      choices.draw();
      arrange();
      area.scrollTop = 0;
      area.firstChild.scrollIntoView({ block: "nearest" });
    }
    view.cursor = step;
    const reach = Math.max(view.saved / 40, LEAST_STEPS);
    look(step - reach, step + reach);
  }

  /** Signals in the same unit share a lane. */
  function arrange() {
    const groups = Map.groupBy(
      chosen().map((name) => known.get(name)),
      (each) => each.unit ?? each,
    );
    let tones = 0;
    lanes = [...groups.values()].map((signals) => ({
      signals: signals.map((each) => ({
        ...each,
        tone: `trace-${tones++ % 8}`,
        discrete: !each.type.startsWith("Float"),
      })),
      legend: h(".legend"),
      canvas: h("canvas", {
        ...gestures,
        role: "img",
        "aria-label": `Plot of ${signals.map((each) => each.name).join(", ")}`,
      }),
    }));
    const blank = known.size
      ? empty("No signal is chosen", "Choose some from the list.")
      : empty("Nothing to plot", "This run keeps no numeric signal.");
    area.replaceChildren(
      ...(lanes.length ? lanes.map((lane) => h(".lane", lane.legend, lane.canvas)) : [blank]),
    );
  }

  function summary() {
    if (problem) return h("span.toned.failed", problem);
    if (!lanes.length) return "";
    if (view.cursor !== null)
      return [
        h("b", `${+(view.cursor * view.step_s).toPrecision(12)} s`),
        dim(` · step ${whole(view.cursor)}`),
      ];
    if (fetching && !traces.length) return dim("Reading the rows…");
    if (view.saved < view.first)
      return dim(view.saved < 0 ? "No row is saved." : "No row in this range is saved.");
    const { stride = 1 } = traces.find((trace) => !trace.baseline) ?? {};
    const rows = count(Math.min(view.last, view.saved) - view.first + 1, "row");
    return dim(
      `${rows} · ${stride > 1 ? `least and greatest of every ${whole(stride)}` : "every row is drawn"}`,
    );
  }

  function legendOf(each) {
    const [own, other] = [false, true].map((flag) =>
      traces.find((trace) => trace.name === each.name && trace.baseline === flag),
    );
    const step = view.cursor ?? Math.min(view.last, own?.last_step ?? 0);
    const was = reading(other, step, other?.about ?? each);
    const remark = other?.apart ? `${other.about.unit ? ` ${other.about.unit}` : ""}, not drawn` : "";
    const remove = h("button.quiet", { "data-remove": each.name, "aria-label": `Remove ${each.name}` }, "×");
    return h(
      "span",
      { class: each.tone, title: each.description },
      h("i"),
      each.name,
      h("b", reading(own, step, each)),
      dim(each.unit),
      was && dim(`(baseline ${was}${remark})`),
      remove,
    );
  }

  function draw() {
    for (const { signals, legend } of lanes) show(legend, signals.map(legendOf));
    for (const { signals, canvas } of lanes) {
      const styled = traces.flatMap((trace) =>
        signals.filter((each) => each.name === trace.name && !trace.apart).map((each) => ({ ...each, ...trace })),
      );
      drawLane(canvas, styled, view);
    }
    axis.hidden = !lanes.length;
    area.ariaBusy = `${Boolean(fetching)}`;
    drawAxis(axis, view, area.clientWidth);
    show(caption, summary());
  }

  const choices = picker(signal, outline.signals, chosen, toggle);
  const [area, axis, caption, message] = [
    onChoice(h(".scroll.lanes"), "remove", toggle),
    h("canvas.axis"),
    h("span.cut"),
    h("div"),
  ];
  const button = (label, title, onclick) => h("button", { title, onclick }, label);
  const baseline = baselineOf(signal, id, settings, settle, point);
  const scope = h(
    "select",
    { "aria-label": "What to download" },
    h("option", { value: "view" }, "Download this view"),
    h("option", { value: "all" }, "Download the run"),
  );
  const formats = Object.entries({ csv: "CSV", parquet: "Parquet", mf4: "MDF4", mat: "MAT" });
  const downloads = h(
    "span.line.chips",
    scope,
    formats.map(([format, label]) => button(label, "Every row, exactly", () => download(format))),
  );
  const zooms = [
    button("−", "Zoom out (-)", () => zoom(2)),
    button("+", "Zoom in (+), or drag across the plot", () => zoom(0.5)),
    button("All", "All the saved rows (0)", reset),
  ];
  caption.style.flex = "1 1 200px";
  caption.style.marginLeft = "6px";
  const plots = h(
    "section.card.fill",
    h("header.toolbar", zooms, caption, baseline.buttons, downloads),
    baseline.element,
    message,
    area,
    axis,
  );
  arrange();
  onRepaint(area, signal, () => (draw(), inner() > 1.3 * fetched.width && !fetching && fetchRows()));
  const nudge = (sign) => () => pan(sign * Math.ceil((view.last - view.first) / 4));
  onKeys(signal, {
    "+": () => zoom(0.5),
    "=": () => zoom(0.5),
    "-": () => zoom(2),
    0: reset,
    ArrowLeft: nudge(-1),
    ArrowRight: nudge(1),
    ...baseline.keys,
  });
  const [from, to] = ["from", "to"].map((name) => parseFloat(settings.get(name)) / view.step_s);
  if (from < to && from < outline.steps && to > 0) {
    zoomed = true;
    view.first = clamp(Math.round(from), 0, outline.steps - 1);
    view.last = clamp(Math.round(to), view.first + 1, outline.steps);
  }

  /** Rows have come, or some that were fetched are now withheld. */
  const isBehind = () => !(fetched.saved >= Math.min(view.saved, view.last)) || fetched.saved > view.saved;

  /** Replaces the default signals by those of the check that broke its limit first, once that is known. */
  function showBreach(report, outside = {}) {
    const broken = report?.checks.filter((check) => outside[check.name]) ?? [];
    if (!isDefault || !broken.length) return;
    wanted = outside[broken.sort((a, b) => a.first_step - b.first_step)[0].name];
    isDefault = false;
    choices.draw();
    arrange();
    settle();
  }

  function update({ status, report, outside }) {
    view.saved = Math.min(status.saved_step ?? view.saved, status.confirmed_step ?? Infinity);
    isFinished = status.state === "finished";
    baseline.begin();
    if (!zoomed) [view.first, view.last] = [0, everything()];
    showBreach(report, outside);
    if (isBehind() && !fetching) settle();
  }

  return { update, element: h(".split.plots", choices.element, plots) };
}
