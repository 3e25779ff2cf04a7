// What did not turn out as somebody asked, and the ways to settle each.

import { action } from "./actions.js";
import { api, badge, card, count, el, faint, when, who } from "./parts.js";

// Each choice's label, and what to ask first if it removes something.
const CHOICES = {
  "keep-original": ["Keep the original", (it) => `Delete ${it.copy_path}?`],
  "keep-copy": ["Keep the copy", (it) => `Replace ${it.path} with ${it.copy_path}?`],
  "keep-both": ["Keep both"],
  redo: ["Do it after all", (it) => (it.wanted_path ? `Move ${it.path} to ${it.wanted_path}?` : `Delete ${it.path}?`)],
  dismiss: ["Leave it as it is"],
};

export async function conflicts() {
  const { total, first } = await api("conflicts");
  const button = (conflict, choice) => {
    const [label, question] = CHOICES[choice] ?? [choice];
    const settle = async () => (await api("resolve", { id: conflict.id, choice })).summary;
    return action(`${choice} ${conflict.id}`, label, question?.(conflict), settle);
  };
  return [
    el("h1", {}, "Conflicts", total > first.length && faint(`: the first ${first.length} of ${count(total)}`)),
    !total && card(null, faint("None is open here.")),
    first.map((conflict) => el("section", { "data-id": conflict.id },
      el("h2", {}, conflict.path),
      el("p", {}, badge("bad", conflict.kind), faint(`${who(conflict)}, ${when(conflict.time)}`)),
      el("p", {}, conflict.summary),
      conflict.copy_path && el("p", {}, faint(`The copy, which is ${conflict.site}'s: `), conflict.copy_path),
      conflict.choices.map((choice) => button(conflict, choice)))),
  ];
}
