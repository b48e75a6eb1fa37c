// The run that others are compared with, and what has changed since.

import { Refusal, get, poll } from "./data.js";
import { dim, h, onChoice, show } from "./dom.js";
import { count, isEnded, moment, sentence, value, whole } from "./words.js";

/** In place of a run's id: for each run, the like-named one of an earlier batch. */
export const EARLIER = "earlier";
const LISTED_CHANGES = 6;

function changeItems({ models, changes }) {
  const item = ({ what, before, after }) =>
    h("span", h("b", what), ` ${before ?? "not set"} → ${after ?? "not set"}`);
  const all = [...changes, ...models].map(item);
  if (!all.length) return dim("The same models, parameters, connections and tables.");
  const rest = all.slice(LISTED_CHANGES);
  return [
    all.slice(0, LISTED_CHANGES),
    rest.length > 0 && h("details", h("summary.dim", `and ${whole(rest.length)} more`), h(".changes", rest)),
  ];
}

function differenceItems({ comparison, signals, furthest }) {
  const [first] = comparison.differences;
  if (!first)
    return comparison.rows
      ? `The ${count(comparison.rows, "row")} that both have are the same, bit for bit.`
      : "They have no rows in common.";
  const button = (each) =>
    h("button.link", { "data-difference": JSON.stringify([each.signal, each.step]), title: "Plot it" }, each.signal);
  const size = furthest.largest === null ? "" : `, by ${value(furthest.largest)} ${furthest.unit ?? ""}`;
  return [
    h(
      "span",
      "First difference: ",
      button(first),
      ` at ${+first.time_s.toPrecision(12)} s, ${JSON.stringify(first.before)} → ${JSON.stringify(first.after)}`,
    ),
    h("span", `Of ${count(signals, "signal")}, `, button(furthest), ` moved most${size}`),
  ];
}

/**
 * The choice outlives the page, so it holds on every way to another run. `changed` is told when there is
 * another baseline to draw, and `point` when the user wants to see a signal at a step.
 */
export function baselineOf(signal, id, settings, changed, point) {
  let [choice, found, leave, isOver] = [null, null, new AbortController(), null];
  const pinned = h("button", { title: "Compare the runs that you open next with this one (b)", onclick: pin });
  const earlier = h(
    "button",
    { title: "Compare each run with the one of the same name in an earlier batch (n)", onclick: lastNight },
    "Last night",
  );
  const element = onChoice(h(".comparison", { hidden: true }), "difference", (text) => point(...JSON.parse(text)));

  function say(...parts) {
    show(element, parts);
    element.hidden = !element.childNodes.length;
    pinned.ariaPressed = `${Boolean(choice) && choice !== EARLIER}`;
    earlier.ariaPressed = `${choice === EARLIER}`;
    pinned.textContent =
      !choice || choice === EARLIER
        ? "Set as baseline"
        : `Baseline: ${choice === id ? "this run" : (found?.status.name ?? "…")}`;
  }

  /** It was deleted, or there is no earlier run. */
  function lose(reason) {
    if (choice !== EARLIER) choose(null);
    found = null;
    say(dim(`No baseline: ${reason}`));
    changed();
  }

  function choose(wanted) {
    leave.abort();
    [choice, found, leave] = [wanted || null, null, new AbortController()];
    localStorage.baseline = choice ?? "";
    say();
    if (!choice || choice === id) return;
    const stop = AbortSignal.any([signal, leave.signal]);

    async function compare() {
      if (!found) {
        const status = await get("baseline", { id, base: choice }, stop);
        found = { status, outline: await get("outline", { id: status.id }, stop) };
        say(dim("Comparing…"));
        changed();
      }
      const { name, id: base, submitted_at } = found.status;
      const wasOver = isOver;
      const result = await get("comparison", { id, base }, stop);
      const title = h("b", `Against ${name} of ${moment(submitted_at, true)}: ${result.comparison.verdict}`);
      say(h(".changes", title, changeItems(result.comparison)), h(".changes", differenceItems(result)));
      return !wasOver;
    }

    poll(stop, 10_000, compare, lose);
  }

  function pin() {
    choose(choice && choice !== EARLIER ? null : id);
    changed();
  }

  function lastNight() {
    choose(choice === EARLIER ? null : EARLIER);
    changed();
  }

  return {
    element,
    buttons: [pinned, earlier],
    keys: { b: pin, n: lastNight },
    choice: () => choice,

    update(status) {
      const isFirst = isOver === null;
      isOver = isEnded(status);
      if (isFirst) choose(settings.get("base") ?? localStorage.baseline);
    },

    /** What `read` gives for the baseline. Whatever befalls the baseline, the open run is still drawn. */
    async traces(read) {
      const asked = found;
      try {
        return asked ? await read(asked.status.id, asked.outline) : [];
      } catch (error) {
        if (asked !== found || error.name === "AbortError") return [];
        if (error instanceof Refusal) lose(error.message);
        else say(dim(`The baseline cannot be read now. ${sentence(error.message)}`));
        return [];
      }
    },
  };
}
