// What did not turn out as somebody asked, and the ways to settle each.

import { action } from "./actions.js";
import { readable } from "./files.js";
import { finished, settled, some } from "./jobs.js";
import { api, badge, bytes, card, count, download, el, faint, searchBox, table, visible, when, who } from "./parts.js";

const PER_PAGE = 100;

// Each choice's label, and what to ask first if it removes something.
const CHOICES = {
  "keep-original": ["Keep the original", (it) => `Delete ${it.copy_path}?`],
  "keep-copy": ["Keep the copy", (it) => `Replace ${it.path} with ${it.copy_path}?`],
  "keep-both": ["Keep both"],
  redo: ["Do it after all", (it) => (it.wanted_path ? `Move ${it.path} to ${it.wanted_path}?` : `Delete ${it.path}?`)],
  dismiss: ["Leave it as it is"],
};

// The ids that are ticked. An id names nothing once either version has changed.
const ticked = new Set();
addEventListener("hashchange", () => ticked.clear());

// For each path, the ids of the conflicts that the user has been shown there. A refresh must not slip another under the same buttons.
const shown = new Map();
const hasChanged = (path, id) => shown.has(path) && !shown.get(path).has(id);

function noteShown(conflicts) {
  const fresh = conflicts.filter(({ path }) => !shown.has(path));
  for (const { path, id } of fresh) shown.set(path, (shown.get(path) ?? new Set()).add(id));
}

export async function conflicts({ jobs, query }) {
  const asked = new URLSearchParams(query);
  const [search, skip] = [asked.get("search") ?? "", Math.max(0, parseInt(asked.get("skip")) || 0)];
  const at = asked.get("at") ?? "";
  const queryFor = (changes) => `conflicts?${new URLSearchParams({ at, search, skip, ...changes })}`;
  const { total, first } = await api(queryFor());
  noteShown(first);
  const pages = () => el("p", { class: "pages" },
    skip > 0 && el("a", { href: `#${queryFor({ skip: Math.max(0, skip - PER_PAGE) })}` }, "Previous page"),
    skip + PER_PAGE < total && el("a", { href: `#${queryFor({ skip: skip + PER_PAGE })}` }, "Next page"));
  async function tickAll() {
    const { ids, paths } = await api(queryFor({ ids: true }));
    if (ids.length > total) throw new Error("More conflicts have just come, so none was selected.");
    const changed = paths.filter((path, index) => hasChanged(path, ids[index]));
    for (const id of ids.filter((id, index) => !hasChanged(paths[index], id))) ticked.add(id);
    if (changed.length) throw new Error(visible(`Changed since it was shown, and not selected: ${some(changed)}`));
    return "";
  }
  return [
    el("h1", {}, "Conflicts", at && ` at ${readable(at)}`, first.length > 0 && total > first.length && faint(`: ${count(skip + 1)} to ${count(skip + first.length)} of ${count(total)}`)),
    (total > 1 || search) && el("section", { class: "tools" },
      searchBox("Search paths, people and sites", search, (search) => `#${queryFor({ search, skip: 0 })}`),
      ticked.size ? forTicked() : total > 1 && action("tick all", `Select all ${count(total)}`, null, tickAll)),
    !total && card(null, faint(search || at ? "None matches." : "None is open here.")),
    pages(),
    first.map(entry),
    pages(),
    finished(jobs, "resolve"),
  ];
}

function forTicked() {
  const ids = [...ticked];
  const button = ([choice, [label]]) => action(`all ${choice}`, label, `${label}, for each of ${count(ids.length)} conflicts?`, async () => {
    ticked.clear();
    return settled(await api("resolve", { ids, choice }));
  });
  return el("div", {}, el("b", {}, `${count(ids.length)} selected: `), Object.entries(CHOICES).map(button),
    action("tick none", "Select none", null, async () => ticked.clear() ?? ""));
}

function entry(conflict) {
  const { id, path, copy_path } = conflict;
  const isChanged = hasChanged(path, id);
  // The node knows only the id, which means nothing to the user.
  function refusal(error) {
    if (error instanceof TypeError) throw error;
    const reason = error.message.split("\nhint:")[0].replace(`there is no conflict ${id}: `, "").replace(`${path}: `, "");
    throw new Error(visible(`${path}: ${reason}`));
  }
  const button = (choice) => {
    const [label, question] = CHOICES[choice] ?? [choice];
    return action(`${choice} ${id}`, label, question?.(conflict), async () => (await api("resolve", { id, choice }).catch(refusal)).summary);
  };
  const side = (which, path) => {
    const [{ saved, size }, name] = [conflict[which], path.split("/").pop()];
    const fetch = async () => (await download(`conflicts/${id}/${which}`, name).catch(refusal)) ?? "";
    return [[faint(`The ${which}: `), name], who(saved), when(saved.time), size !== null && bytes(size),
      size !== null && action(`download ${which} ${id}`, `Download the ${which}`, null, fetch)];
  };
  const sides = [["original", path], ["copy", copy_path]].filter(([which]) => conflict[which] && (copy_path || isChanged)).map((it) => side(...it));
  function change({ target }) {
    ticked[target.checked ? "add" : "delete"](id);
    dispatchEvent(new Event("changed"));
  }
  const box = el("input", { type: "checkbox", "aria-label": `Select ${copy_path ?? path}`, change, ...(ticked.has(id) && { checked: "" }) });
  return el("section", { "data-id": id, class: "conflict" },
    el("h2", {}, el("label", {}, !isChanged && box, path)),
    el("p", {}, badge("bad", conflict.kind), conflict.summary, " ", faint(when(conflict.time))),
    sides.length > 0 && table(["Version", "By", "Saved", ">Size", ">"], sides),
    isChanged
      ? el("p", { class: "bad", role: "alert" }, "This has changed since the page first showed it. Look at the versions again. ",
        action(`accept ${id}`, "I have looked", null, async () => shown.get(path).add(id) && ""))
      : conflict.choices.map(button));
}
