// This site, and how its backlog has gone.

import { api, badge, bytes, card, count, el, faint, span, table, when } from "./parts.js";
import { sites, standing } from "./sites.js";

export async function fleet({ site }) {
  const [samples, summaries] = await Promise.all([api("samples"), api("sites")]);
  const figure = (title, value, note) => el("section", {}, faint(title), el("div", { class: "figure" }, value), faint(note));
  const isInTouch = site.peers.every((peer) => !peer.out_of_touch);
  // The site's own figure leaves out what others wait for from it.
  const peers = site.peers.map((peer) => standing(peer, summaries));
  const waiting = peers.filter((it) => !it.out_of_touch && (it.bytes_to_send || it.entries_to_send || it.seconds_left));
  const times = [site.catch_up_seconds, ...waiting.map((it) => it.seconds_left)];
  const isLevel = !waiting.length && !site.catch_up_seconds && !site.incoming_files && !site.outgoing_bytes && !site.tentative_entries;
  const eta =
    times.includes(null) ? "Cannot tell"
    : site.incoming_files && !Math.max(...times) ? "The rest waits"
    : !isLevel ? span(Math.max(...times))
    : isInTouch && peers.every((it) => it.bytes_to_send === 0) ? "Nothing to do" : "None known";
  const obstacles = site.obstacles.map((text) => el("p", {}, text[0].toUpperCase(), text.slice(1)));
  const awaited = site.waits_for?.length ? `the bytes of ${site.waits_for.join(", ")}` : "the files that go with them";
  if (site.held_changes) obstacles.push(el("p", {}, `Changes that are not shown until ${awaited} are here: ${count(site.held_changes)}`));
  const alarms = site.alarms.map(({ message, paths }) =>
    el("p", {}, badge("bad", "alarm"), " ", message, paths.slice(0, 20).map((path) => [el("br", {}), faint(path)])));
  return [
    alarms.length > 0 && el("section", { class: "warning", role: "alert" }, alarms),
    !site.usable && el("section", { class: "warning" },
      `These figures are from ${site.as_of ? when(site.as_of) : "an unknown time"}. This node does not know what has happened since.`),
    el("div", { class: "row" },
      figure("Time to catch up", eta, site.bytes_per_second ? `at ${bytes(site.bytes_per_second)}/s` : `commit ${count(site.committed_csn)}`),
      figure("Incoming", isInTouch || site.incoming_files ? bytes(site.remaining_bytes) : "Unknown",
        `${count(site.incoming_files)} files${isInTouch ? "" : " known of"}`),
      figure("Outgoing", bytes(site.outgoing_bytes), "not yet at the primary"),
      figure("Tentative", count(site.tentative_entries), "entries"),
      figure("Conflicts", el("a", { href: "#conflicts" }, count(site.open_conflicts)), "open")),
    sites(site, summaries),
    obstacles.length > 0 && el("section", { class: "warning" }, obstacles),
    el("div", { class: "row plots" },
      plot("Bytes to go", samples, bytes, [["in", "incoming", "remaining_bytes"], ["out", "outgoing", "outgoing_bytes"]]),
      plot("Entries to go", samples, count, [["in", "to receive", "entries_to_receive"], ["out", "tentative", "tentative_entries"]])),
    card(`Nodes of ${site.site}`, table(["Address", "Role"], site.nodes.map((node) => [
      [node.address, node.this_node && faint(" (this one)")],
      badge({ down: "bad", "catching-up": "busy" }[node.role] ?? "good", node.role),
    ]))),
  ];
}

function plot(title, samples, spell, lines) {
  const [width, height, left, top, bottom] = [540, 170, 62, 8, 148];
  const most = Math.max(2, ...samples.flatMap((sample) => lines.map(([, , field]) => sample[field])));
  const power = 10 ** Math.floor(Math.log10(most));
  const ceiling = [2, 4, 6, 8, 10].map((step) => step * power).find((round) => round >= most);
  const oldest = Math.max(samples[0]?.age_seconds ?? 0, 30);
  const x = (age) => width - 4 - (age / oldest) * (width - 4 - left);
  const y = (value) => bottom - (value / ceiling) * (bottom - top);
  return card(
    [title, lines.map(([colour, label]) => el("span", { class: `key ${colour}` }, label))],
    el("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title },
      [0, ceiling / 2, ceiling].map((value) => [
        el("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
        el("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, spell(value)),
      ]),
      [[oldest, "start"], [oldest / 2, "middle"], [0, "end"]].map(([age, anchor]) =>
        el("text", { x: x(age), y: height - 4, "text-anchor": anchor }, age ? `${span(age)} ago` : "now")),
      lines.map(([colour, , field]) => el("polyline", {
        class: colour,
        points: samples.map((sample) => `${x(sample.age_seconds).toFixed(1)},${y(sample[field]).toFixed(1)}`).join(" "),
      }))));
}
