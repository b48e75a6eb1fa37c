// The list of a run's signals.

import { empty, h, matcher, search, show } from "./dom.js";
import { whole } from "./words.js";

const LISTED_SIGNALS = 600;

/** At first, one signal each of a few units, so that the page is not blank. */
export function firstChoice(signals) {
  const seen = new Set();
  const isNew = (...keys) => keys.every((key) => !seen.has(key)) && keys.map((key) => seen.add(key));
  return signals
    .filter(({ name, unit }) => isNew(`of ${name.split(".")[0]}`, unit ?? name))
    .slice(0, 4)
    .map((each) => each.name);
}

export function picker(signal, signals, chosen, toggle) {
  const list = h(".scroll", { onchange: ({ target }) => toggle(target.value) });
  const fitting = () => signals.filter(({ name, unit = "" }) => matcher(field.value)(`${name} ${unit}`));
  const field = search("Filter signals", signal, draw, () => fitting().length && toggle(fitting()[0].name));

  function item({ name, unit, cell, type, description }) {
    const title = [name, description, cell === null ? "Text cannot be plotted; download it." : type]
      .filter(Boolean)
      .join("\n");
    const box = h("input", { type: "checkbox", value: name, disabled: cell === null, "aria-label": name });
    return h(
      "label",
      { title },
      box,
      h("span.cut", name.slice(name.indexOf(".") + 1)),
      h("span.dim.push", unit),
    );
  }

  function draw() {
    const found = fitting();
    const units = [...Map.groupBy(found.slice(0, LISTED_SIGNALS), ({ name }) => name.split(".")[0])];
    const rest =
      found.length > LISTED_SIGNALS &&
      empty(null, `and ${whole(found.length - LISTED_SIGNALS)} more; filter to find them`);
    show(
      list,
      units.map(([unit, own]) => [h("h3.cut", unit), own.map(item)]),
      rest,
      !found.length && empty(null, "No signal fits."),
    );
    for (const box of list.querySelectorAll("input")) box.checked = chosen().includes(box.value);
  }

  draw();
  return { draw, element: h("section.card.fill.picker", h("header", field), list) };
}
