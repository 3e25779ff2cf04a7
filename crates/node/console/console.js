// Signing in, and keeping the page that the address names up to date.

import { conflicts } from "./conflicts.js";
import { files, history as past } from "./files.js";
import { fleet } from "./fleet.js";
import { SignedOut, api, card, el, notify } from "./parts.js";

const PAGES = { fleet, files, history: past, conflicts };
const REFRESH_MS = 2000;

const main = document.querySelector("main");
let turn = 0, timer, drawn, wasFailing;

function signIn() {
  const field = el("input", { type: "password", "aria-label": "Credential", autocomplete: "off" });
  const submit = (event) => {
    event.preventDefault();
    sessionStorage.credential = field.value.trim().replace(/.*#key=/, "");
    draw();
  };
  return card("Sign in",
    el("p", {}, "Run ", el("code", {}, "hawser console"), " on this node, and paste what it prints."),
    el("form", { submit }, field, el("button", {}, "Sign in")));
}

async function draw() {
  // A fragment never leaves the browser. It is taken out of the address all the same, for onlookers.
  if (location.hash.startsWith("#key=")) {
    sessionStorage.credential = location.hash.slice(5);
    history.replaceState(null, "", "#fleet");
  }
  const mine = ++turn;
  clearTimeout(timer);
  const [route, from] = location.hash.slice(1).split("?");
  const [name, ...path] = route.split("/");
  const page = Object.hasOwn(PAGES, name) ? name : "fleet";
  for (const link of document.querySelectorAll("nav a")) {
    link.toggleAttribute("aria-current", link.hash === `#${page === "history" ? "files" : page}`);
  }
  try {
    const site = await api("status");
    const content = el("div", {}, await PAGES[page]({ site, path, from }));
    if (mine !== turn) return;
    document.title = `Hawser at ${site.site}`;
    document.getElementById("site").textContent = site.site;
    document.getElementById("open-conflicts").textContent = site.open_conflicts || "";
    // Redrawing for nothing would take a selection, or a half-typed name, from the user.
    const isTyping = document.activeElement.matches("main input[type=search]") && document.activeElement.value;
    if (!content.isEqualNode(drawn ?? null) && !isTyping) {
      drawn = content.cloneNode(true);
      main.replaceChildren(content);
    }
    if (wasFailing) notify("");
    wasFailing = false;
  } catch (error) {
    if (mine !== turn) return;
    drawn = null;
    main.replaceChildren(error instanceof SignedOut ? signIn() : "");
    if (error instanceof SignedOut) return notify(sessionStorage.credential ? error.message : "", (wasFailing = true));
    notify(error instanceof TypeError ? "The node does not answer." : error.message, (wasFailing = true));
  }
  timer = setTimeout(draw, REFRESH_MS);
}

addEventListener("hashchange", () => {
  notify("");
  document.activeElement.blur();
  draw();
});
addEventListener("changed", () => {
  drawn = null;
  draw();
});
draw();
