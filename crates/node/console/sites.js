// Every site on one screen, worst first. The link and the backlogs are as this site sees them, and the rest is each site's own word.

import { badge, bytes, count, el, faint, span, table, when } from "./parts.js";

// A site is asked three times a minute.
const OLD_AFTER_S = 60;
const NEARLY_FULL = 0.9;

const unknown = () => faint("unknown");
const fullness = (it) => (it?.disk_bytes ? 1 - it.disk_free_bytes / it.disk_bytes : null);

function link(site, peer) {
  return peer.isHere ? ["faint", "this site"]
    : site.links_unknown ? ["faint", "unknown"]
    : peer.forked ? ["bad", "forked"]
    : peer.diverged ? ["bad", "trees differ"]
    : peer.connected ? ["good", "connected"]
    : peer.on_demand ? ["faint", "on demand"] : ["bad", "cut off"];
}

// Of a site that is out of touch, a figure is only a bound.
function backlog(entries, size, bound) {
  const known = [size && bytes(size), entries && `${count(entries)} ${entries === 1 ? "entry" : "entries"}`].filter(Boolean).join(", ");
  const isKnown = entries !== null && size !== null && bound !== "at least";
  return known ? [bound && faint(`${bound} `), known, size === null && faint(", size unknown")] : isKnown ? faint("nothing") : unknown();
}

// What a site has still to do, as far as this one knows. Only the primary sees every backlog, so a site's own word fills the gaps.
export function standing(peer, summaries) {
  const said = Object.hasOwn(summaries, peer.site) ? summaries[peer.site] : null;
  const current = said?.age_seconds < OLD_AFTER_S && !peer.out_of_touch ? said : null;
  const bytes_to_send = peer.bytes_to_send ?? current?.remaining_bytes ?? null;
  const isAllSeenHere = bytes_to_send === peer.bytes_to_send || !bytes_to_send;
  const seconds_left = peer.catch_up_seconds || current?.catch_up_seconds || (isAllSeenHere ? peer.catch_up_seconds : null);
  return { ...peer, said, current, bytes_to_send, seconds_left };
}

export function sites(site, summaries) {
  const here = { site: site.site, isHere: true, release: site.release, catch_up_seconds: site.catch_up_seconds };
  const all = [here, ...site.peers].map((peer) => standing(peer, summaries));
  const worries = (it) => [
    it.forked || it.diverged, it.said?.alarms.length, it.said?.nodes_down, fullness(it.said) >= NEARLY_FULL,
    link(site, it)[0] === "bad", Boolean(it.obstacle), it.catch_up_seconds ?? it.said?.catch_up_seconds,
  ].map((worry) => Number(worry ?? 0));
  all.sort((one, other) => worries(other).map((worry, rank) => worry - worries(one)[rank]).find(Boolean) ?? 0);
  const troubles = (it) => [
    ...(it.said?.alarms ?? []).map(([, message]) => message),
    ...(it.link_problem ? [`${it.link_problem}, since ${when(it.link_problem_since)}`] : []),
  ];
  const alarms = all.filter((it) => !it.isHere).flatMap((it) => troubles(it).map((text) => el("p", {}, el("b", {}, it.site), ": ", text)));
  const headings = ["Site", "Link", "Last contact", ">To receive", ">To send", ">Time left", ">Nodes up", ">Disk used", "Release", "Alarms"];
  return [
    el("section", { class: "sites" }, table(headings, all.map((it) => row(site, it))), !site.peers.length && faint("Add a site with hawser invite.")),
    alarms.length > 0 && el("section", { class: "warning" }, alarms),
  ];
}

function row(site, peer) {
  const { said, current, seconds_left, isHere, out_of_touch } = peer;
  const told = (text, isBad) => el("span", { class: isBad ? "bad" : current ? "" : "faint" }, current ? "" : "was ", text);
  return [
    [peer.site, peer.site === site.primary && faint(" (primary)")],
    badge(...link(site, peer)),
    isHere || peer.connected || peer.on_demand ? "now" : peer.last_contact ? when(peer.last_contact) : faint("not known"),
    !isHere && backlog(peer.entries_to_receive, peer.bytes_to_receive, out_of_touch && "at least"),
    !isHere && backlog(peer.entries_to_send, peer.bytes_to_send, out_of_touch && "up to"),
    seconds_left ? span(seconds_left) : faint("\u2013"),
    said ? told(`${said.nodes - said.nodes_down} of ${said.nodes}`, said.nodes_down) : unknown(),
    fullness(said) === null ? unknown() : told(`${Math.floor(fullness(said) * 100)}%`, fullness(said) >= NEARLY_FULL),
    peer.release?.split(" ")[0] ?? unknown(),
    [...new Set(said?.alarms.map(([kind]) => kind))].map((kind) => badge(current ? "bad" : "faint", kind)),
  ];
}
