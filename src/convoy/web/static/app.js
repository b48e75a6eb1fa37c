// The frame around the pages, and the way from an address to a page.

import { address, poll, session } from "./data.js";
import { onKeys } from "./dom.js";
import { loadPage } from "./load.js";
import { post, spendLink } from "./login.js";
import { nightPage } from "./night.js";
import { runPage } from "./run.js";

const byId = (id) => document.getElementById(id);
const forever = new AbortController().signal;
const dark = matchMedia("(prefers-color-scheme: dark)");
let leave = new AbortController();

async function route() {
  if (location.hash.startsWith("#login=")) {
    const problem = await spendLink(); // it may be another user's
    if (problem) alert(`That link was not used: ${problem}. You are still signed in as before.`);
    return location.reload();
  }
  leave.abort();
  leave = new AbortController();
  const { page, id, settings } = address();
  byId("to-runs").ariaCurrent = page === "suppliers" ? null : "page";
  byId("to-suppliers").ariaCurrent = page === "suppliers" ? "page" : null;
  const open = page === "run" ? runPage : page === "suppliers" ? loadPage : nightPage;
  open(byId("view"), leave.signal, id, settings);
}

function switchTheme() {
  const system = dark.matches ? "dark" : "light";
  const theme = (localStorage.theme || system) === "dark" ? "light" : "dark";
  document.documentElement.dataset.theme = localStorage.theme = theme === system ? "" : theme;
  dispatchEvent(new Event("repaint"));
}

/** Only the brokers can void the cookie, so the wish is kept until they have. */
async function signOut() {
  localStorage.leaving = "yes";
  byId("sign-out").disabled = true;
  while (!(await post("/logout", null).catch(() => null))?.ok) {
    byId("leaving").hidden = false;
    await new Promise((resolve) => setTimeout(resolve, 1000));
    if (!localStorage.leaving) return location.reload(); // another tab has signed out, or in
  }
  for (const key of ["leaving", "baseline"]) localStorage.removeItem(key);
  location.replace("/");
}

dark.addEventListener("change", () => dispatchEvent(new Event("repaint")));
byId("theme").onclick = switchTheme;
byId("keys").onclick = () => byId("help").showModal();
byId("help").onclick = () => byId("help").close();
byId("sign-out").onclick = signOut;
onKeys(forever, {
  r: () => byId("to-runs").click(),
  s: () => byId("to-suppliers").click(),
  t: switchTheme,
  "?": () => byId("keys").click(),
});
addEventListener("hashchange", route);
if (localStorage.leaving && !location.hash.startsWith("#login=")) signOut();
else route();
poll(forever, 20_000, async () => {
  const { user, broker } = await session(forever);
  byId("who").textContent =
    `${user.name} · ${user.role === "operator" ? "all companies" : user.company} · ${broker}`;
});
