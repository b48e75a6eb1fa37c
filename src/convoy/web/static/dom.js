// Elements are built, never parsed, so users' text stays text. The page's policy forbids the other way.

function build(element, classes, parts) {
  element.classList.add(...classes);
  const settings = parts[0]?.constructor === Object ? parts.shift() : {};
  for (const [name, value] of Object.entries(settings)) {
    if (name === "style") for (const pair of Object.entries(value)) element.style.setProperty(...pair);
    else if (name === "class") element.classList.add(...[value].flat().filter(Boolean));
    else if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...present(parts));
  return element;
}

const present = (parts) => parts.flat(Infinity).filter((part) => part != null && part !== false);

/** `h("a.cut", { href }, "text", [more])`. Children that are null or false are left out. */
export function h(selector, ...parts) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElement(tag || "div"), classes, parts);
}

export function svg(selector, ...parts) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), classes, parts);
}

/**
 * Gives an element these children, changing only what differs, so that live updates keep the focus, the
 * selection and a click in progress. Elements that stay keep their listeners: use it with links and `data-`.
 */
export function show(element, ...parts) {
  const wanted = present(parts).map((part) => (part instanceof Node ? part : new Text(part)));
  const held = [...element.childNodes];
  wanted.forEach((fresh, index) => {
    const old = held[index];
    if (!old) element.append(fresh);
    else if (old.nodeName !== fresh.nodeName) old.replaceWith(fresh);
    else if (!old.isEqualNode(fresh)) morph(old, fresh);
  });
  for (const old of held.slice(wanted.length)) old.remove();
}

function morph(old, fresh) {
  if (old instanceof Text) return void (old.data = fresh.data);
  for (const name of old.getAttributeNames())
    if (!fresh.hasAttribute(name) && name !== "open") old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  show(old, [...fresh.childNodes]);
}

/** Calls `act` with the value of `data-NAME`, when an element that has it is clicked. */
export function onChoice(element, name, act) {
  element.addEventListener("click", (event) => {
    const chosen = event.target.closest(`[data-${name}]`);
    if (chosen) act(chosen.dataset[name]);
  });
  return element;
}

export const empty = (title, ...text) => h("p.empty", title && h("b", title), text);
export const state = (name, ...text) => h("span.state", { class: name }, text.length ? text : name);
export const dim = (...text) => h("span.dim", text);
export const card = (title, ...body) => h("section.card", h("header", h("h2", title)), body);

export function figure(label, value, note) {
  return h(".figure", dim(label), value instanceof Node ? value : h("b.cut", value), h("span.dim", note));
}

/** Each part is a share and a tone. */
export function bar(...parts) {
  const piece = ([share, tone]) => h("i", { class: tone, style: { width: `${(100 * share).toFixed(1)}%` } });
  return h("span.bar", parts.map(piece));
}

/** A heading that begins with `>` holds numbers, and one with `~` holds text that may wrap. */
export function table(headings, rows) {
  const kinds = headings.map((heading) => ({ class: { ">": "number", "~": "prose" }[heading[0]] }));
  const head = headings.map((heading, index) => h("th", kinds[index], heading.replace(/^[>~]/, "")));
  const body = rows.map((row) =>
    h(
      "tr",
      row.map((cell, index) => h("td", kinds[index], cell)),
    ),
  );
  return h("table", h("thead", h("tr", head)), h("tbody", body));
}

const colours = new Map();
addEventListener("repaint", () => colours.clear());

/** What a colour of the style sheet comes to in the present theme, for a canvas. */
export function colour(variable, within) {
  const key = `${variable} ${within}`;
  if (!colours.has(key)) {
    const probe = document.body.appendChild(
      h("i", { class: within, style: { color: `var(--${variable})` } }),
    );
    colours.set(key, getComputedStyle(probe).color);
    probe.remove();
  }
  return colours.get(key);
}

/** A cleared, sharp canvas, to be drawn on in CSS pixels. */
export function paper(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  [canvas.width, canvas.height] = [
    Math.round(width * devicePixelRatio),
    Math.round(height * devicePixelRatio),
  ];
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${getComputedStyle(document.body).fontFamily}`;
  return { pen, width, height };
}

/** Calls `draw` whenever the element's size or the theme changes, until `signal` aborts. */
export function onRepaint(element, signal, draw) {
  const observer = new ResizeObserver(() => requestAnimationFrame(() => signal.aborted || draw()));
  observer.observe(element);
  signal.addEventListener("abort", () => observer.disconnect());
  addEventListener("repaint", draw, { signal });
}

/** Single keys, except while the user types. An action that gives false lets the key through. */
export function onKeys(signal, actions) {
  const listen = (event) => {
    const typing =
      event.target.matches?.("input[type=search], select") || document.querySelector("dialog[open]");
    if (typing || event.metaKey || (event.ctrlKey && !event.getModifierState("AltGraph"))) return;
    if (event.altKey && event.key.length > 1) return;
    if (Object.hasOwn(actions, event.key) && actions[event.key](event) !== false) event.preventDefault();
  };
  addEventListener("keydown", listen, { signal });
}

/** A filter field that `/` goes to. */
export function search(label, signal, changed, entered) {
  const onkeydown = ({ key }) => {
    if (key === "Enter") entered();
    if (key === "Escape" || key === "ArrowDown") field.blur();
  };
  const settings = {
    type: "search",
    placeholder: `${label}  ( / )`,
    "aria-label": label,
    spellcheck: "false",
  };
  const field = h("input", { ...settings, oninput: changed, onkeydown });
  onKeys(signal, { "/": () => (field.focus(), field.select()) });
  return field;
}

/** A test for text that holds every word of a filter. */
export function matcher(filter) {
  const words = filter
    .toLowerCase()
    .split(/[\s*]+/)
    .filter(Boolean);
  return (text) => words.every((word) => text.toLowerCase().includes(word));
}
