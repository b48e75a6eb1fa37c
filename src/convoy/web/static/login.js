// The link's token lies in the fragment, which reaches no proxy, log or referrer.

const PATIENCE_MS = 8000;
const BOOKMARK_MS = 30 * 60_000;

export function post(path, document) {
  const headers = { "Content-Type": "application/json" };
  const signal = AbortSignal.timeout(PATIENCE_MS);
  return fetch(path, { method: "POST", headers, body: JSON.stringify(document), signal });
}

/** The page that was asked for just before signing in, perhaps in another tab. */
function takeBookmark() {
  const [hash, at] = JSON.parse(localStorage.bookmark ?? "[]");
  localStorage.removeItem("bookmark");
  return Date.now() - at < BOOKMARK_MS ? hash : "";
}

/** Spends the address's token, if it has one. Gives a sentence if that fails. */
export async function spendLink() {
  const token = location.hash.match(/^#login=(.*)/)?.[1];
  if (token === undefined) return null;
  history.replaceState(null, "", "/");
  const response = await post("/login", token);
  if (!response.ok) return (await response.json()).error;
  localStorage.removeItem("leaving");
  history.replaceState(null, "", `/${takeBookmark()}`);
  return null;
}

async function signIn() {
  const [problem, busy, advice] = ["problem", "busy", "advice"].map((id) => document.getElementById(id));
  [busy.hidden, advice.hidden] = [false, true];
  const hadLink = location.hash.startsWith("#login=");
  let text;
  try {
    text = await spendLink();
    // A browser that follows a link from another site holds its cookie back, but not on this request.
    const session = await fetch("/api/session");
    if (session.ok) return location.reload();
    if (location.hash.startsWith("#/")) localStorage.bookmark = JSON.stringify([location.hash, Date.now()]);
    const reason = (await session.json()).error;
    if (reason !== "you are not signed in") text ??= reason;
    else if (hadLink) text ??= "this browser did not keep the cookie; try `convoy dashboard --direct`";
  } catch {
    text = "the broker does not answer";
  }
  [busy.hidden, advice.hidden, problem.hidden] = [true, false, !text];
  problem.textContent = text && `${text[0].toUpperCase()}${text.slice(1)}${/[.?]$/.test(text) ? "" : "."}`;
}

document.documentElement.dataset.theme = localStorage.theme ?? "";
if (document.body.classList.contains("login")) {
  addEventListener("hashchange", signIn);
  signIn();
}
