// Signing in, and keeping the page that the address names up to date.

import { redraw } from "./actions.js";
import { conflicts } from "./conflicts.js";
import { files } from "./files.js";
import { fleet } from "./fleet.js";
import { history as past } from "./history.js";
import { running } from "./jobs.js";
import { SignedOut, api, card, el, notify, when } from "./parts.js";

const PAGES = { fleet, files, history: past, conflicts };
const REFRESH_MS = 2000;
// How long an old page stays while the node answers nothing. One that has no majority takes six seconds over each request.
const PATIENCE_MS = 8000;

const main = document.querySelector("main");
let turn = 0, timer, overdue, answeredAt, drawn, drawnFor, wasFailing;

function signIn() {
  const field = el("input", { type: "password", "aria-label": "Credential", autocomplete: "off" });
  const submit = (event) => {
    event.preventDefault();
    sessionStorage.credential = field.value.trim().split("#key=").pop();
    field.blur();
    draw();
  };
  return card("Sign in",
    el("p", {}, "Run ", el("code", {}, "hawser console"), " on this node, and open the address that it prints. Paste it here only if you come through a proxy."),
    el("form", { submit }, field, el("button", {}, "Sign in")));
}

// Takes away all that may no longer be true.
function withdraw(reason, instead = "") {
  drawn = null;
  main.replaceChildren(instead);
  document.getElementById("open-conflicts").textContent = "";
  notify(reason, (wasFailing = true));
}

const silence = () => `The node does not answer.${answeredAt ? ` It last did at ${when(answeredAt)}.` : ""}`;

const beginToWait = () => setTimeout(() => withdraw(silence()), PATIENCE_MS);

async function draw() {
  // A fragment never leaves the browser. It is taken out of the address all the same, for onlookers.
  if (location.hash.startsWith("#key=")) {
    sessionStorage.credential = location.hash.slice(5);
    history.replaceState(null, "", "#fleet");
  }
  const mine = ++turn;
  clearTimeout(timer);
  const [route, query = ""] = location.hash.slice(1).split("?");
  const [name, ...path] = route.split("/");
  const page = Object.hasOwn(PAGES, name) ? name : "fleet";
  for (const link of document.querySelectorAll("nav a")) {
    link.toggleAttribute("aria-current", link.hash === `#${page === "history" ? "files" : page}`);
  }
  overdue ??= beginToWait();
  try {
    const [site, jobs] = await Promise.all([api("status"), api("jobs")]);
    const content = el("div", {}, running(jobs), await PAGES[page]({ site, jobs, path, query }));
    if (mine !== turn) return;
    document.title = `Hawser at ${site.site}`;
    document.getElementById("site").textContent = site.site;
    document.getElementById("open-conflicts").textContent = site.open_conflicts || "";
    if (wasFailing) notify("");
    wasFailing = false;
    // Redrawing for nothing would take a selection from the user.
    if (!content.isEqualNode(drawn ?? null) || drawnFor !== location.hash) {
      drawn = content.cloneNode(true);
      redraw(main, content, drawnFor === location.hash);
      drawnFor = location.hash;
    }
  } catch (error) {
    if (mine !== turn) return;
    if (error instanceof SignedOut) return withdraw(sessionStorage.credential ? error.message : "", signIn());
    withdraw(error instanceof TypeError || error instanceof DOMException ? silence() : error.message);
  } finally {
    if (mine === turn) overdue = clearTimeout(overdue);
  }
  timer = setTimeout(draw, REFRESH_MS);
}

addEventListener("hashchange", () => {
  notify("");
  draw();
});
addEventListener("answered", () => {
  answeredAt = Date.now();
  clearTimeout(overdue);
  overdue &&= beginToWait();
});
addEventListener("changed", () => {
  drawn = null;
  draw();
});
draw();
