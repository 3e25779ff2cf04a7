// What a path used to hold, and the ways to bring that back.

import { action } from "./actions.js";
import { commitment, trail } from "./files.js";
import { finished, restored } from "./jobs.js";
import { api, badge, bytes, card, count, el, faint, table, visible, when, who } from "./parts.js";

const STEPS_SHOWN = 200;

// What was last asked, and what the node would do for it.
let preview = null;
addEventListener("hashchange", () => (preview = null));

export async function history({ path, jobs }) {
  const past = await api(`history/${path.join("/")}`);
  const replaces = past.versions.filter((it) => it.state === "current").map((it) => it.id);
  const restore = (target, version, question) => action(`restore ${target.join("/")} ${version}`, "Restore", question,
    async () => restored(await api(`restore/${target.join("/")}`, { version, replaces })));
  const more = !past.complete && faint("There may be more than are listed.");
  const versions = past.versions.map((version) => [
    when(version.saved.time),
    who(version.saved),
    [
      badge({ current: "good", incoming: "in", deleted: "bad" }[version.state] ?? "faint", version.state),
      version.state === "current" && commitment(past.all_committed),
      version.deleted && faint(`by ${who(version.deleted)} `),
      version.kept && faint(`kept ${when(version.kept.time)} by ${who(version.kept)} `),
      !version.here && version.state !== "incoming" && faint("not on this node"),
    ],
    bytes(version.size),
    ["old", "deleted"].includes(version.state) && restore(path, version.id, `Save this as the newest version of ${past.path}?`),
  ]);
  const row = ({ name, key, kind, deleted }) => [
    el("span", { class: kind }, name, kind === "directory" && "/"),
    when(deleted.time),
    who(deleted),
    restore([...path, key], null),
  ];
  const [deleted, existing] = [false, true].map((exists) => past.restorable.filter((it) => it.exists === exists).map(row));
  return [
    trail(path, ": history"),
    versions.length > 0 && card("Versions", table(["Saved", "By", "State", ">Size", ">"], versions), more),
    deleted.length > 0 && card("Deleted", table(["Name", "When", "By", ">"], deleted), more),
    existing.length > 0 && card("Deleted, though something has the name", table(["Name", "When", "By", ">"], existing),
      faint("Restore brings back what is missing, and replaces nothing. If it cannot use the name, it takes one beside it.")),
    !versions.length && !past.restorable.length && card(null, faint("The history has no deleted name here.")),
    goBack(path, past.path),
    finished(jobs, "restore"),
  ];
}

// What the fields on screen ask for.
function wishOnScreen() {
  const [time, by, site] = [...document.querySelectorAll("input.wish")].map((it) => it.value.trim() || undefined);
  if (!time) throw new Error("Give a date and a time.");
  return { at: Math.floor(new Date(time) / 1000), by, site };
}

function dropPreview() {
  if (!preview) return;
  preview = null;
  dispatchEvent(new Event("changed"));
}

const whose = ({ by, site }) => `${by ? `${by}'s` : "everybody's"} changes at ${site ?? "every site"}`;

function goBack(path, name) {
  const address = `go-back/${path.join("/")}`;
  const field = (label, attributes) => el("input", { "aria-label": label, placeholder: label, class: "wish", input: dropPreview, ...attributes });
  const fields = [field("Time", { type: "datetime-local", step: 1 }), field("Only this user's changes"), field("Only this site's")];
  async function look() {
    preview = null;
    const wish = wishOnScreen();
    preview = { wish, ...(await api(address, wish)) };
    return "";
  }
  const { wish, at, to_bring_back, to_change, to_remove, steps, outcome, plan } = preview ?? {};
  async function go() {
    await look();
    if (JSON.stringify(preview?.wish) !== JSON.stringify(wish)) {
      throw new Error("The time, the user or the site has been changed, so nothing was done. This is what would change now.");
    }
    if (preview.plan !== plan) {
      throw new Error(visible(`${name} has changed since you looked, so nothing was done. This is what would change now.`));
    }
    preview = null;
    return restored(await api(address, { ...wish, confirmed: true, plan }));
  }
  return card(["Go back to a time ", faint(`(${Intl.DateTimeFormat().resolvedOptions().timeZone})`)],
    el("p", {}, fields, action("preview", "Show what would change", null, look)),
    wish && [
      el("p", {}, `Back to ${when(at)}, for ${whose(wish)}: ${count(to_bring_back)} to bring back, ${count(to_change)} to change, ${count(to_remove)} to remove. `,
        steps.length > 0 && action(`go back ${JSON.stringify(wish)}`, "Go back", `Put ${name} back as it was at ${when(at)}, for ${whose(wish)}?`, go)),
      steps.slice(0, STEPS_SHOWN).map((step) => el("div", {}, step)),
      steps.length > STEPS_SHOWN && faint("and more"),
      outcome.excuses.slice(0, STEPS_SHOWN).map((excuse) => el("div", { class: "bad" }, excuse)),
    ]);
}
