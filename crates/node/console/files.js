// The tree, a page of one directory at a time, and what a path used to hold.
// A path is a list of percent-encoded names, since a name need not be text.

import { action } from "./actions.js";
import { api, badge, bytes, card, count, el, faint, table, when, who } from "./parts.js";

const address = (page, path) => `#${[page, ...path].join("/")}`;

function readable(key) {
  const escaped = (match) => Uint8Array.from(match.split("%").slice(1), (hex) => parseInt(hex, 16));
  return key.replace(/(%[0-9a-f]{2})+/gi, (match) => new TextDecoder().decode(escaped(match)));
}

function trail(path, suffix) {
  const crumb = (name, depth) =>
    depth === path.length ? name : [el("a", { href: address("files", path.slice(0, depth)) }, name), faint(" / ")];
  return el("h1", {}, ["Tree", ...path.map(readable)].map(crumb), suffix && faint(suffix));
}

export async function files({ path, from }) {
  const listing = await api(`files/${path.join("/")}?${from ?? ""}`);
  const field = el("input", { type: "search", placeholder: "Go to names from\u2026", "aria-label": "Go to names from" });
  const submit = (event) => {
    event.preventDefault();
    location.hash = `${address("files", path)}?${encodeURIComponent(field.value)}`;
  };
  const row = (item) => {
    const isDirectory = item.kind === "directory";
    const page = isDirectory ? "files" : "history";
    return [
      el("a", { href: address(page, [...path, item.key]), class: item.kind }, item.name, isDirectory && "/"),
      state(item),
      item.kind === "file" && bytes(item.size),
      when(item.modified),
      item.site,
    ];
  };
  return [
    trail(path),
    card(null,
      (from || listing.next) && el("form", { submit }, field),
      listing.items.length ? table(["Name", "State", ">Size", "Modified", "Last changed at"], listing.items.map(row)) : faint("Nothing is here.")),
    listing.next && el("p", {}, el("a", { href: `${address("files", path)}?${listing.next}` }, "Next page")),
    el("a", { href: address("history", path) }, "What has been deleted here"),
  ];
}

function state({ all_committed, incoming, conflict, damaged, beneath }) {
  return [
    all_committed === null ? badge("faint", "unknown") : all_committed ? badge("good", "committed") : badge("busy", "tentative"),
    incoming && badge("in", "incoming"),
    damaged && badge("bad", "damaged"),
    conflict && el("a", { href: "#conflicts" }, badge("bad", "conflict")),
    beneath?.tentative > 0 && badge("busy", `${count(beneath.tentative)} tentative within`),
    beneath?.incoming_files > 0 && badge("in", `${bytes(beneath.incoming_bytes)} incoming within`),
    beneath?.conflicts > 0 && badge("bad", `${count(beneath.conflicts)} in conflict within`),
  ];
}

// Shown on every page, since any of them may be half-way too.
export function restoring(restores) {
  const running = restores.filter(({ report, error }) => !report && !error);
  return running.length > 0 && el("section", { class: "warning" }, running.map(({ path, began }) =>
    el("p", {}, `Restoring ${path}, since ${when(began)}. That goes on if you leave this page.`)));
}

function outcome({ path, restored, left_out, excuses, renamed }) {
  const leftOut = left_out ? ` ${count(left_out)} left out: ${excuses.join("; ")}` : "";
  const elsewhere = renamed.length ? ` Under another name: ${renamed.join("; ")}.` : "";
  const extent = !restored ? "nothing at " : left_out ? "part of " : "";
  return `Restored ${extent}${path}${restored > 1 ? ` (${count(restored)} items)` : ""}.${elsewhere}${leftOut}`;
}

export async function history({ path, restores }) {
  const past = await api(`history/${path.join("/")}`);
  const restore = (target, version, question) => action(`restore ${target.join("/")} ${version}`, "Restore", question,
    async () => outcome(await api(`restore/${target.join("/")}`, { version })));
  const finished = restores.filter(({ report, error }) => report || error).map(({ began, report, error }) =>
    [when(began), el("span", { class: error || report.left_out ? "bad" : "" }, error ? error.split("\nhint:")[0] : outcome(report))]);
  const more = !past.complete && faint("There may be more than are listed.");
  const versions = past.versions.map((version) => [
    when(version.saved.time),
    who(version.saved),
    [
      badge({ current: "good", incoming: "in", deleted: "bad" }[version.state] ?? "faint", version.state),
      version.deleted && faint(`by ${who(version.deleted)} `),
      version.kept && faint(`kept ${when(version.kept.time)} by ${who(version.kept)} `),
      !version.here && version.state !== "incoming" && faint("not on this node"),
    ],
    bytes(version.size),
    ["old", "deleted"].includes(version.state) && restore(path, version.id, `Save this as the newest version of ${past.path}?`),
  ]);
  const deleted = past.deleted.map(({ name, kind, deleted }) => [
    el("span", { class: kind }, name, kind === "directory" && "/"),
    when(deleted.time),
    who(deleted),
    restore([...path, encodeURIComponent(name)], null),
  ]);
  return [
    trail(path, ": history"),
    versions.length > 0 && card("Versions", table(["Saved", "By", "State", ">Size", ">"], versions), more),
    deleted.length > 0 && card("Deleted", table(["Name", "When", "By", ">"], deleted), more),
    !versions.length && !deleted.length && card(null, faint("The history has no deleted name here.")),
    finished.length > 0 && card("Latest restores on this node", table(["Begun", "Outcome"], finished)),
  ];
}
