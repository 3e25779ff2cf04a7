// The tree, a page of one directory at a time.
// A path is a list of percent-encoded names, since a name need not be text.

import { api, badge, bytes, card, count, el, faint, searchBox, table, when } from "./parts.js";

const address = (page, path) => `#${[page, ...path].join("/")}`;

export function readable(key) {
  const escaped = (match) => Uint8Array.from(match.split("%").slice(1), (hex) => parseInt(hex, 16));
  return key.replace(/(%[0-9a-f]{2})+/gi, (match) => new TextDecoder().decode(escaped(match)));
}

export function trail(path, suffix) {
  const crumb = (name, depth) =>
    depth === path.length ? name : [el("a", { href: address("files", path.slice(0, depth)) }, name), faint(" / ")];
  return el("h1", {}, ["Tree", ...path.map(readable)].map(crumb), suffix && faint(suffix));
}

export async function files({ path, query }) {
  const listing = await api(`files/${path.join("/")}?${query}`);
  const row = (item) => {
    const isDirectory = item.kind === "directory";
    const page = isDirectory ? "files" : "history";
    return [
      el("a", { href: address(page, [...path, item.key]), class: item.kind }, item.name, isDirectory && "/"),
      state(item, `#conflicts?${new URLSearchParams({ at: [...path, item.key].join("/") })}`),
      item.kind === "file" && bytes(item.size),
      when(item.modified),
      item.site,
    ];
  };
  return [
    trail(path),
    card(null,
      (query || listing.next) && searchBox("Go to names from", "", (name) => `${address("files", path)}?from=${encodeURIComponent(name)}`),
      listing.items.length > 0 && table(["Name", "State", ">Size", "Modified", "Last changed at"], listing.items.map(row)),
      faint(remark(listing, query))),
    listing.next && el("p", {}, el("a", { href: `${address("files", path)}?${listing.next}` }, "Next page")),
    el("a", { href: address("history", path) }, "What has been deleted here, and going back to a time"),
  ];
}

function remark({ items, incoming_files }, query) {
  const unlisted = "A new file is listed once its bytes have arrived.";
  return incoming_files ? `${count(incoming_files)} incoming within. ${unlisted}`
    : items.length ? ""
    : query ? "No name comes after that."
    : incoming_files === null ? `Files may be incoming. ${unlisted}` : "Nothing is here.";
}

export const commitment = (isCommitted) =>
  isCommitted === null ? badge("faint", "unknown") : isCommitted ? badge("good", "committed") : badge("busy", "tentative");

function state({ all_committed, incoming, conflict, damaged, beneath }, href) {
  return [
    commitment(all_committed),
    incoming && badge("in", "incoming"),
    damaged && badge("bad", "damaged"),
    conflict && el("a", { href }, badge("bad", "conflict")),
    beneath?.tentative > 0 && badge("busy", `${count(beneath.tentative)} tentative within`),
    beneath?.incoming_files > 0 && badge("in", `${bytes(beneath.incoming_bytes)} incoming within`),
    beneath?.conflicts > 0 && el("a", { href }, badge("bad", `${count(beneath.conflicts)} in conflict within`)),
  ];
}
