// The buttons that change the tree. A click acts only on what the user has had time to see: when one conflict is
// settled the next takes its place, and the second half of a double click must not settle that too.

import { el, notify, visible } from "./parts.js";

const HOLD_MS = 1000;

const running = new Set();
let hold = null, shown = new Set();

const buttons = () => [...document.querySelectorAll("button[data-action]")];

// Says what came of it, and has the page drawn again. The key names what it acts on.
export function action(key, label, question, change) {
  async function click({ detail: clicks }) {
    if (clicks > 1 || (question && !confirm(visible(question)))) return;
    running.add(key);
    holdAll();
    const unknown = "The node did not answer, so it is not known how much of that was done.";
    await change().then(
      (done) => notify(visible(done)),
      (error) => notify(error instanceof TypeError ? unknown : error.message, true));
    running.delete(key);
    holdAll();
    dispatchEvent(new Event("changed"));
  }
  return el("button", { click, "data-action": key }, label);
}

// Call it whenever the page has been drawn anew.
export function guardActions() {
  const place = (button) => `${button.dataset.action} at ${Math.round(button.getBoundingClientRect().top + scrollY)}`;
  const before = [...shown];
  shown = new Set(buttons().map(place));
  if (before.some((button) => !shown.has(button))) holdAll();
  else enable();
}

function holdAll() {
  clearTimeout(hold);
  hold = setTimeout(release, HOLD_MS);
  enable();
}

function release() {
  clearTimeout(hold);
  hold = null;
  enable();
}

function enable() {
  for (const button of buttons()) button.disabled = hold !== null || running.has(button.dataset.action);
}

addEventListener("hashchange", () => {
  shown.clear();
  release();
});
