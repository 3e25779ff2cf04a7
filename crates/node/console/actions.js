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

// Puts `content` in the place of the page. If it is the same page, what had the focus keeps it, and fields keep their text.
export function redraw(main, content, isSamePage) {
  const typed = new Map(controls().filter((it) => isSamePage && it.matches("input:not([type=checkbox])")).map((it) => [identity(it), it]));
  noteFocus();
  main.replaceChildren(content);
  for (const field of controls().filter((it) => typed.has(identity(it)))) {
    const { value, selectionStart, selectionEnd, selectionDirection } = typed.get(identity(field));
    field.value = value;
    if (selectionStart !== null) field.setSelectionRange(selectionStart, selectionEnd, selectionDirection);
  }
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

// A control loses the focus when it is replaced or disabled.
function noteFocus() {
  if (document.activeElement !== document.body) focused = identity(document.activeElement);
}

function enable() {
  noteFocus();
  for (const button of buttons()) button.disabled = hold !== null || running.has(button.dataset.action);
  controls().find((it) => identity(it) === focused)?.focus({ preventScroll: true });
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
