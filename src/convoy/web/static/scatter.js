// A figure against a swept parameter: one point a run.

import { link } from "./data.js";
import { empty, h, show, svg } from "./dom.js";
import { ticks } from "./plot.js";
import { count, numberOf, order, toneOf, value } from "./words.js";

const [WIDTH, HEIGHT, RIGHT, TOP, BOTTOM] = [366, 210, 22, 10, 26];
const MOST_POINTS = 2000;
const [MOST_LABELS, LABEL_CHARACTERS, CHARACTER_PX] = [24, 40, 7];
const UNSET_SHARE = 0.2;
const isUnset = (each) => each === null || each === "";

/** Names may differ at either end. */
const shortened = (text, half = LABEL_CHARACTERS / 2) =>
  text.length > LABEL_CHARACTERS ? `${text.slice(0, half - 1)}…${text.slice(-half)}` : text;

/** The share of the axis at which each value lies, and the labels. Text is spaced evenly, in order. */
function scale(values, wanted) {
  if (values.some(isUnset)) {
    const rest = scale(
      values.filter((each) => !isUnset(each)),
      wanted - 1,
    );
    const at = (each) => (isUnset(each) ? 0.02 : UNSET_SHARE + (1 - UNSET_SHARE) * rest.at(each));
    return { at, labels: [[null, "not set"], ...rest.labels] };
  }
  const numbers = values.map(numberOf);
  if (!numbers.length || !numbers.every(Number.isFinite)) {
    const kinds = [...new Set(values)].sort(order);
    const at = (each) => (kinds.indexOf(each) + 0.5) / kinds.length;
    const gap = Math.ceil(kinds.length / MOST_LABELS);
    const labelled = kinds.filter((_, index) => index % gap === 0);
    return { at, labels: labelled.map((each) => [each, shortened(value(each))]) };
  }
  const [least, most] = [Math.min(...numbers), Math.max(...numbers)];
  const room = most * 0.06 - least * 0.06 || Math.abs(most) * 0.01 || 1;
  const [low, high] = [least - room, most + room];
  return { at: (each) => (each / 2 - low / 2) / (high / 2 - low / 2), labels: ticks(low, high, wanted) };
}

const widest = ({ labels }) => CHARACTER_PX * Math.max(0, ...labels.map(([, label]) => label.length));

function plot(points, names) {
  const [across, up] = [0, 1].map((axis) =>
    scale(
      points.map((point) => point.pair[axis]),
      5,
    ),
  );
  const left = 20 + widest(up);
  const x = (each) => left + across.at(each) * (WIDTH - left - RIGHT);
  const y = (each) => HEIGHT - BOTTOM - up.at(each) * (HEIGHT - BOTTOM - TOP);
  // Labels that do not fit side by side are turned on end, and the picture grows to hold them.
  const longest = widest(across);
  const places = across.labels.map(([each]) => x(each));
  const isTurned = places.some((at, index) => (places[index + 1] ?? 2 * WIDTH - at) - at < longest);
  const below = (each) =>
    isTurned
      ? { transform: `translate(${x(each) + 4} ${HEIGHT - BOTTOM + 8}) rotate(-90)`, "text-anchor": "end" }
      : { x: x(each), y: HEIGHT - 8, "text-anchor": "middle" };
  const height = HEIGHT + (isTurned ? longest - 10 : 0);
  return svg(
    "svg.scatter",
    { viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": `${names[1]} against ${names[0]}` },
    up.labels.map(([each, label]) => [
      svg("line", { x1: left, x2: WIDTH - RIGHT, y1: y(each), y2: y(each) }),
      svg("text", { x: left - 6, y: y(each) + 4, "text-anchor": "end" }, label),
    ]),
    across.labels.map(([each, label]) => svg("text", below(each), label)),
    points.map(({ run, pair }) =>
      svg(
        "a",
        { href: link("run", run.id), class: toneOf(run) },
        svg("title", `${run.name}\n${names.map((name, axis) => `${name} = ${value(pair[axis]) || "not set"}`).join("\n")}`),
        svg("circle", { cx: x(pair[0]), cy: y(pair[1]), r: points.length > 200 ? 2.5 : 4 }),
      ),
    ),
  );
}

/** `settings` holds `x` and `y`; `changed` is told when the user alters them. */
export function scatter(settings, changed) {
  const chooser = (key, label) =>
    h("select.cut.even", { "aria-label": label, onchange: ({ target }) => changed({ [key]: target.value }) });
  const [up, across, body] = [chooser("y", "Figure"), chooser("x", "Parameter"), h("div")];
  const element = h("section.card", { hidden: true }, h("header", up, h("span.dim", "against"), across), body);

  function update(runs, { figures, parameters }) {
    element.hidden = !figures.length || !parameters.length;
    if (element.hidden) return;
    const choose = (select, names, wanted) => {
      show(
        select,
        names.map((name) => h("option", { value: name }, name)),
      );
      return (select.selectedIndex = Math.max(names.indexOf(wanted), 0));
    };
    const places = [figures.length + choose(across, parameters, settings.x), choose(up, figures, settings.y)];
    // The figures of a run that did not finish cover only some of its rows.
    const all = runs
      .filter((run) => run.values && run.state === "finished")
      .map((run) => ({ run, pair: places.map((place) => run.values[place]) }))
      .filter(({ pair }) => Number.isFinite(numberOf(pair[1])));
    // Those that did not pass are drawn last, so that no other hides them, and are thinned out on their own.
    const kinds = [true, false].map((good) => all.filter(({ run }) => (run.verdict === "passed") === good));
    const points = kinds.flatMap((kind) => kind.filter((_, index) => index % Math.ceil(kind.length / MOST_POINTS) === 0));
    show(
      body,
      points.length
        ? plot(points, [across.value, up.value])
        : empty(null, "No finished run in the list has this figure."),
      all.length > 0 &&
        all.length < runs.length &&
        h("p.item.dim", `Not drawn: ${count(runs.length - all.length, "run")} with no finite figure, or unfinished.`),
      points.length < all.length &&
        h("p.item.dim", `Only ${count(points.length, "run")} are drawn; filter the list to see them all.`),
    );
  }

  return { element, update };
}
