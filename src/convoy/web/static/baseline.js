// The run that others are compared with, and what has changed since.

import { Refusal, get, poll } from "./data.js";
import { dim, h, onChoice, show } from "./dom.js";
import { count, listed, moment, sentence, value, whole } from "./words.js";

/** In place of a run's id: for each run, the one that `convoy compare` pairs it with. */
export const EARLIER = "earlier";
const LISTED_CHANGES = 6;

function changeItems({ models, changes, interfaces, outcomes }) {
  const item = ({ what, before, after }) =>
    h("span", h("b", what), ` ${before ?? "not set"} → ${after ?? "not set"}`);
  const all = [...changes, ...models, ...outcomes, ...interfaces].map(item);
  if (!all.length) return dim("The same models, parameters, connections and tables.");
  const rest = all.slice(LISTED_CHANGES);
  return [
    all.slice(0, LISTED_CHANGES),
    rest.length > 0 && h("details", h("summary.dim", `and ${whole(rest.length)} more`), h(".changes", rest)),
  ];
}

/** In full, since two values may differ only in their last digit or in the sign of zero. */
const spelt = (each) => (Object.is(each, -0) ? "-0" : each === "" ? '""' : `${each}`);

function differenceItems({ comparison, signals, furthest }) {
  const [first] = comparison.differences;
  const redefined =
    comparison.redefined.length > 0 &&
    h("span", `The type, shape, unit or items of ${listed(comparison.redefined)} have changed.`);
  if (!first)
    return (
      redefined ||
      (comparison.rows
        ? `The ${count(comparison.rows, "row")} that both have are the same, bit for bit.`
        : "They have no rows in common.")
    );
  const button = (name, step) =>
    h("button.link", { "data-difference": JSON.stringify([name, step]), title: "Plot it" }, name);
  const size = furthest.largest === null ? "" : `, by ${value(furthest.largest)} ${furthest.unit ?? ""}`;
  const peak = furthest.peak ?? { ...furthest, name: furthest.signal };
  const { name = first.signal, before, after } = first.element ?? first;
  return [
    redefined,
    h(
      "span",
      "First difference: ",
      button(name, first.step),
      ` at ${+first.time_s.toPrecision(12)} s, ${spelt(before)} → ${spelt(after)}`,
    ),
    h(
      "span",
      `Of ${count(signals, "signal")}, `,
      button(peak.name, peak.step),
      ` moved most${size.trimEnd()} at ${+peak.time_s.toPrecision(12)} s`,
    ),
  ];
}

/**
 * The choice outlives the page, so it holds on every way to another run. `changed` is told when there is
 * another baseline to draw, and `point` when the user wants to see a signal at a step.
 */
export function baselineOf(signal, id, settings, changed, point) {
  let [choice, found, leave, hasBegun] = [null, null, new AbortController(), false];
  const pinned = h("button", { title: "Compare the runs that you open next with this one (b)", onclick: pin });
  const earlier = h(
    "button",
    { title: "Compare each run with its own in the batch before, as convoy compare does (n)", onclick: lastNight },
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
    let result = null;

    async function compare() {
      if (!found) {
        const status = await get("baseline", { id, base: choice }, stop);
        found = { status, outline: await get("outline", { id: status.id }, stop) };
        say(dim("Comparing…"));
        changed();
      }
      const { name, id: base, submitted_at, saved_step, confirmed_step } = found.status;
      if (!result?.final) result = await get("comparison", { id, base }, stop);
      found.status = await get("baseline", { id: base, base }, stop); // it may have gone on, or been deleted
      if (found.status.saved_step !== saved_step || found.status.confirmed_step !== confirmed_step) changed();
      const title = h("b", `Against ${name} of ${moment(submitted_at, true)}: ${result.comparison.verdict}`);
      say(
        h(".changes", title, changeItems(result.comparison)),
        h(".changes", differenceItems(result)),
        result.comparison.caveats.map((caveat) => h("p.toned.stalled", caveat)),
      );
      return !result.final;
    }

    poll(stop, 10_000, compare, { refused: lose, isSlow: true });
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

    begin() {
      if (!hasBegun) choose(settings.get("base") ?? localStorage.baseline);
      hasBegun = true;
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
