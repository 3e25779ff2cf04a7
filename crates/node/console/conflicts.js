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

// What a person should know before choosing, by the kind of conflict.
const REMARKS = {
  "attribute-attribute": "To leave it as it is keeps every value. To keep only one, remove the others on the mount.",
  "move-replace": "To do it after all only deletes this file. The move is a conflict of its own, and can be done once the name is free.",
};

// The ids that are ticked, each with its choices. An id names nothing once either version has changed.
const ticked = new Map();
addEventListener("hashchange", () => ticked.clear());

// Each conflict as it was when the page first counted it, drawn or not, or when the user last looked. Nothing else is settled.
// A conflict is known again by any of its `keys`, of which one outlasts a save and another a move.
const [accepted, known] = [new Set(), new Set()];
const accept = ({ id, path }) => accepted.add(`${id} ${path}`);
const isAccepted = ({ id, path }) => accepted.has(`${id} ${path}`);

function noteCounted(conflicts) {
  conflicts.filter(({ keys }) => !keys.some((key) => known.has(key))).forEach(accept);
  for (const { keys } of conflicts) keys.forEach((key) => known.add(key));
}

const matches = ({ ids, paths, keys, choices }) => ids.map((id, at) => ({ id, path: paths[at], keys: keys[at], choices: choices[at] }));

// The search, and the total, for which all matches were last noted. There may be too many to fetch with every refresh.
let counted = {};

async function load(scope, queryFor) {
  const selection = [...ticked.keys()];
  let page = counted.scope === scope && !ticked.size && (await api(queryFor()));
  if (!page || page.total !== counted.total) {
    page = await api(queryFor({ ids: true }));
    counted = { scope, total: page.total };
    noteCounted(matches(page));
    const open = new Set(page.ids);
    for (const id of selection) if (!open.has(id)) ticked.delete(id);
  }
  noteCounted(page.first);
  for (const { id, choices } of page.first) if (ticked.has(id)) ticked.set(id, choices);
  return page;
}

export async function conflicts({ jobs, query }) {
  const asked = new URLSearchParams(query);
  const [search, skip] = [asked.get("search") ?? "", Math.max(0, parseInt(asked.get("skip")) || 0)];
  const at = asked.get("at") ?? "";
  const queryFor = (changes) => `conflicts?${new URLSearchParams({ at, search, skip, ...changes })}`;
  const { total, first } = await load(queryFor({ skip: 0 }), queryFor);
  const pages = () => el("p", { class: "pages" },
    skip > 0 && el("a", { href: `#${queryFor({ skip: Math.max(0, skip - PER_PAGE) })}` }, "Previous page"),
    skip + PER_PAGE < total && el("a", { href: `#${queryFor({ skip: skip + PER_PAGE })}` }, "Next page"));
  async function tickAll() {
    const all = matches(await api(queryFor({ ids: true, choices: true })));
    if (all.length > total) throw new Error("More conflicts have just come, so none was selected.");
    const changed = all.filter((it) => !isAccepted(it)).map(({ path }) => path);
    for (const { id, choices } of all.filter(isAccepted)) ticked.set(id, choices);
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
  // Those that do not have the choice stay selected.
  function button([choice, [label]]) {
    const ids = [...ticked].filter(([, choices]) => choices.includes(choice)).map(([id]) => id);
    const which = ids.length < ticked.size ? `the ${count(ids.length)} of ${count(ticked.size)} conflicts that allow it` : `each of ${count(ids.length)} conflicts`;
    return ids.length > 0 && action(`all ${choice}`, label, `${label}, for ${which}?`, async () => {
      for (const id of ids) ticked.delete(id);
      return settled(await api("resolve", { ids, choice }));
    });
  }
  return el("div", {}, el("b", {}, `${count(ticked.size)} selected: `), Object.entries(CHOICES).map(button),
    action("tick none", "Select none", null, async () => ticked.clear() ?? ""));
}

function entry(conflict) {
  const { id, kind, path, copy_path, wanted_path, choices, values } = conflict;
  const isChanged = !isAccepted(conflict);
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
  const mayBeDeleted = copy_path || (choices.includes("redo") && !wanted_path);
  const sides = [["original", path], ["copy", copy_path]].filter(([which]) => conflict[which] && (mayBeDeleted || isChanged)).map((it) => side(...it));
  function change({ target }) {
    if (target.checked) ticked.set(id, choices);
    else ticked.delete(id);
    dispatchEvent(new Event("changed"));
  }
  const box = el("input", { type: "checkbox", "aria-label": `Select ${copy_path ?? path}`, change, ...(ticked.has(id) && { checked: "" }) });
  return el("section", { "data-id": id, class: "conflict" },
    el("h2", {}, el("label", {}, !isChanged && box, path)),
    el("p", {}, badge("bad", kind), conflict.summary, " ", faint(when(conflict.time))),
    sides.length > 0 && table(["Version", "By", "Saved", ">Size", ">"], sides),
    values.length > 0 && table(["Attribute", "Value", ">Size"], values.map(valueRow)),
    REMARKS[kind] && el("p", {}, faint(REMARKS[kind])),
    isChanged
      ? el("p", { class: "bad", role: "alert" }, "This has changed since the page first showed it. Look at the versions again. ",
        action(`accept ${id}`, "I have looked", null, async () => accept(conflict) && ""))
      : choices.map(button));
}

const valueRow = ({ name, start, is_whole, size }) => [name, el("span", { class: "value" }, start, !is_whole && faint("\u2026")), bytes(size)];
