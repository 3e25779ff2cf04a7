// The buttons that change the tree, and redrawing around them. A click acts only on what the user has had time to see: when one conflict is
// settled the next takes its place, and the second half of a double click must not settle that too.

import { el, notify, visible } from "./parts.js";

const HOLD_MS = 1000;

const running = new Set();
let hold = null, shown = new Set(), focused;

const buttons = () => [...document.querySelectorAll("button[data-action]")];

// Says what came of it, and has the page drawn again. The key names what it acts on.
export function action(key, label, question, change) {
  async function click({ detail: clicks, target }) {
    if (clicks > 1 || (question && !confirm(visible(question)))) return;
    const { bottom } = target.getBoundingClientRect();
    running.add(key);
    holdAll();
    const unknown = "The node did not answer, so it is not known how much of that was done.";
    await change().then(
      (done) => notify(visible(done), false, bottom),
      (error) => notify(error instanceof TypeError ? unknown : error.message, true, bottom));
    running.delete(key);
    holdAll();
    dispatchEvent(new Event("changed"));
  }
  return el("button", { click, "data-action": key }, label);
}

const controls = () => [...document.querySelectorAll("main :is(a, button, input)")];
const identity = (it) => it.dataset.action ?? it.ariaLabel ?? `${it.href} ${it.textContent}`;

const fieldsOf = (page) => [...page.querySelectorAll("input:not([type=checkbox])")];

// Puts `content` in the place of the page. If it is the same page, what had the focus keeps it. And its fields stay the very same
// elements, since a half-typed date cannot be handed to a new one.
export function redraw(main, content, isSamePage) {
  const kept = new Map(fieldsOf(main).filter(() => isSamePage).map((it) => [identity(it), it]));
  const twins = new Map(fieldsOf(content).filter((it) => kept.has(identity(it))).map((it) => [kept.get(identity(it)), it]));
  const active = document.activeElement;
  noteFocus();
  for (const [field, twin] of twins) if (field !== active) twin.replaceWith(field);
  if (twins.has(active)) replaceAround(active, twins.get(active));
  else main.replaceChildren(content);
  if (!isSamePage) scrollTo(0, 0);
  const place = (button) => `${button.dataset.action} at ${Math.round(button.getBoundingClientRect().top + scrollY)}`;
  const before = [...shown];
  shown = new Set(buttons().map(place));
  if (before.some((button) => !shown.has(button))) holdAll();
  else enable();
}

// Gives `kept` the surroundings of `twin` without moving it, which would end the typing in it.
function replaceAround(kept, twin) {
  if (!twin.parentNode) return;
  const fresh = [...twin.parentNode.childNodes];
  for (const old of [...kept.parentNode.childNodes]) if (old !== kept) old.remove();
  kept.before(...fresh.slice(0, fresh.indexOf(twin)));
  kept.after(...fresh.slice(fresh.indexOf(twin) + 1));
  replaceAround(kept.parentNode, twin.parentNode);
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

// A control loses the focus when it is replaced or disabled.
function noteFocus() {
  if (document.activeElement !== document.body) focused = identity(document.activeElement);
}

function enable() {
  noteFocus();
  for (const button of buttons()) button.disabled = hold !== null || running.has(button.dataset.action);
  if (document.activeElement === document.body) controls().find((it) => identity(it) === focused)?.focus({ preventScroll: true });
}

addEventListener("pointerdown", ({ target }) => {
  focused = null;
  if (target.closest("main")) notify("");
});
addEventListener("hashchange", () => {
  document.activeElement.blur();
  focused = null;
  shown.clear();
  release();
});
