// What every page is made of. Text reaches the document only as text nodes, so no name can become markup.

export function el(tag, attributes, ...children) {
  const isSvg = ["svg", "line", "text", "polyline"].includes(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  const shown = children.flat(Infinity).filter((child) => child || child === 0);
  element.append(...shown.map((child) => (child instanceof Node ? child : visible(child))));
  return element;
}

// A name could otherwise hide its end, or reverse the words after it.
export const visible = (text) =>
  String(text).replace(/[\p{Cc}\p{Bidi_Control}]/gu, (c) => `\\u{${c.codePointAt(0).toString(16)}}`);

export const badge = (mood, text) => el("span", { class: `badge ${mood}` }, text);
export const faint = (...text) => el("span", { class: "faint" }, text);
export const card = (title, ...body) => el("section", {}, title && el("h2", {}, title), body);

// A heading that begins with ">" is over numbers.
export function table(headings, rows) {
  const labels = headings.map((heading) => heading.replace(">", ""));
  const cell = (tag) => (content, at) =>
    el(tag, { class: headings[at].startsWith(">") ? "number" : "", "data-label": labels[at] }, content);
  const head = el("tr", {}, labels.map(cell("th")));
  return el("table", {}, head, rows.map((row) => el("tr", {}, row.map(cell("td")))));
}

// Enter goes to the address that `addressFor` gives for what was typed.
export function searchBox(label, value, addressFor) {
  const field = el("input", { type: "search", value, placeholder: `${label}\u2026`, "aria-label": label });
  const submit = (event) => {
    event.preventDefault();
    location.hash = addressFor(event.target.elements[0].value);
  };
  return el("form", { submit }, field);
}

export function bytes(count) {
  const rounded = +count.toPrecision(3);
  const power = Math.min(Math.floor(Math.log10(Math.max(rounded, 1)) / 3), 4);
  return `${+(rounded / 1000 ** power).toPrecision(3)} ${["B", "KB", "MB", "GB", "TB"][power]}`;
}

export function span(seconds) {
  const [unit, size] = [["days", 86400], ["h", 3600], ["min", 60]].find(([, size]) => seconds >= 2 * size) ?? ["s", 1];
  return `${Math.round(seconds / size)} ${unit}`;
}

export const count = (number) => number.toLocaleString("en");
export const when = (time) => new Date(time).toLocaleString("sv", { timeZoneName: "short" });
export const who = ({ user, uid, site }) => `${user ?? `user ${uid}`} at ${site}`;

// It floats over the page, at the top or `below` what was clicked, and the next click dismisses it.
export function notify(text, isBad, below = 60) {
  const notice = document.getElementById("notice");
  Object.assign(notice, { textContent: text, hidden: !text, className: isBad ? "bad" : "" });
  notice.style.top = `${Math.max(0, Math.min(below + 8, innerHeight - notice.offsetHeight - 8))}px`;
}

export class SignedOut extends Error {}

// A question on a connection that has silently died is given up after this long, and asked again.
const QUESTION_LIMIT_MS = 60_000;

// Longer than any key.
const MAX_KEY_LENGTH = 200;

// Whatever was typed must fit in a header, so that the node can say that it is wrong.
const credential = () => (sessionStorage.credential ?? "").slice(0, MAX_KEY_LENGTH).replace(/[^!-~]/g, "?");

export const api = async (path, body) => (await ask(path, body, body ? null : AbortSignal.timeout(QUESTION_LIMIT_MS))).json();

export async function download(path, name) {
  const href = URL.createObjectURL(await (await ask(path)).blob());
  el("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}

// The credential goes in a header and never in a cookie, so no other site can have the browser send it.
async function ask(path, body, signal) {
  const headers = { Authorization: `Bearer ${credential()}`, "Content-Type": "application/json" };
  const request = body ? { method: "POST", body: JSON.stringify(body) } : { signal };
  const response = await fetch(`api/${path}`, { headers, ...request });
  dispatchEvent(new Event("answered"));
  if (!response.ok) throw new (response.status === 401 ? SignedOut : Error)(await response.text());
  return response;
}
