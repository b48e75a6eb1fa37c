// Asking the broker, and the page's address.

import { moment } from "./words.js";

const PATIENCE_MS = 60_000;
const SETTLED_MS = 5000;
const OVERDUE_MS = 3000; // by then, what a page shows no longer passes for live
const PROBE_MS = 8000; // enough for `convoy dashboard` to turn to another broker

/** Asking again will not help. */
export class Refusal extends Error {}

export async function ask(path, query, signal, patience_ms = PATIENCE_MS) {
  const deadline = AbortSignal.any([signal, AbortSignal.timeout(patience_ms)]);
  const response = await fetch(`/api/${path}?${new URLSearchParams(query)}`, { signal: deadline }).catch(
    () => {
      const tunnel = location.protocol === "http:" ? "; is `convoy dashboard` still running?" : "";
      throw new Error(`no broker answers${tunnel}`);
    },
  );
  if (response.ok) return response;
  if (response.status === 401) location.reload();
  const { error } = await response.json().catch(() => ({ error: response.statusText }));
  throw new (response.status === 400 ? Refusal : Error)(error);
}

let serving = null;

/** The user, and the broker that now takes this page's requests. */
export async function session(signal) {
  const found = await (await ask("session", {}, signal, PROBE_MS)).json();
  serving = found.broker;
  return found;
}

/** An answer may take long, so it is given up early only once another broker has taken over. */
export async function get(path, query, signal) {
  const [asked, moved] = [serving, new AbortController()];
  const check = ({ broker }) => asked && broker !== asked && moved.abort();
  const watch = setInterval(() => session(signal).then(check, () => {}), OVERDUE_MS);
  try {
    const document = await (await ask(path, query, AbortSignal.any([signal, moved.signal]))).json();
    signal.throwIfAborted();
    return document;
  } catch (error) {
    throw moved.signal.aborted ? new Error(`${asked} stopped answering`) : error;
  } finally {
    clearInterval(watch);
  }
}

const troubles = new Map();

function report(key, text) {
  if (text) troubles.set(key, text);
  else troubles.delete(key);
  const banner = document.getElementById("trouble");
  banner.hidden = !troubles.size;
  banner.textContent = troubles.values().next().value ?? "";
}

function rest(milliseconds) {
  return new Promise((resolve) => {
    const wake = () =>
      document.hidden ? document.addEventListener("visibilitychange", wake, { once: true }) : resolve();
    setTimeout(wake, milliseconds);
  });
}

/**
 * Does `work` again and again while the page is seen, until `signal` aborts. It gives false once all that
 * can still happen is a deletion, and is then done less often. While it fails or is overdue, a banner
 * says so, and since when. Work that `isSlow` is never overdue. A refusal ends it, and goes to `refused`.
 */
export async function poll(signal, period_ms, work, { refused, isSlow } = {}) {
  let [fresh_s, usual_ms] = [null, 0];
  const key = Symbol();
  signal.addEventListener("abort", () => report(key, null));
  function outdated(reason) {
    const age = fresh_s ? ` This is how things stood at ${moment(fresh_s)}.` : "";
    if (!signal.aborted) report(key, `Not up to date: ${reason.replace(/[^?]$/, "$&.")}${age} Trying again…`);
  }
  while (!signal.aborted) {
    const isLive = fresh_s && !isSlow && !troubles.has(key);
    const overdue = isLive && setTimeout(outdated, OVERDUE_MS + usual_ms, "the broker's answer is overdue");
    const began = performance.now();
    let again;
    try {
      again = await work();
      report(key, null);
      fresh_s = Date.now() / 1000;
      usual_ms = Math.min(performance.now() - began, 10_000); // a large batch takes seconds
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof Refusal && refused) return (report(key, null), refused(error.message));
      outdated(error.message);
    } finally {
      clearTimeout(overdue);
    }
    const least_ms = again === false ? SETTLED_MS : period_ms;
    await rest(
      troubles.has(key) ? 2000 : Math.max(least_ms, Math.min(2 * (performance.now() - began), 10_000)),
    );
  }
}

/** `#/run/ID?tab=units` is { page: "run", id: "ID", settings }. */
export function address() {
  const [path, ...query] = location.hash.slice(2).split("?");
  const [page, id] = path.split("/");
  return { page, id, settings: new URLSearchParams(query.join("?")) };
}

export function link(page, id, settings = {}) {
  const query = new URLSearchParams(settings).toString();
  return `#/${page}/${id}${query && `?${query}`}`;
}

/** Puts settings in the address, so that a reload, a bookmark or a colleague finds the same view. */
export function remember(changes) {
  const { page, id, settings } = address();
  for (const [name, value] of Object.entries(changes)) {
    settings.delete(name);
    for (const each of [value].flat()) if (each != null) settings.append(name, each);
  }
  history.replaceState(null, "", page ? link(page, id, settings) : location.hash || "#/");
}
