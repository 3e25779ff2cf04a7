// Long actions, which run on the node whether or not a page is open.

import { card, count, el, table, when } from "./parts.js";

const VERBS = { restore: "Restoring", resolve: "Settling" };
const NAMED = 5;

export const some = (list) => `${list.slice(0, NAMED).join("; ")}${list.length > NAMED ? "; and more" : ""}`;
const leftOut = ({ left_out, excuses }) => (left_out ? ` ${count(left_out)} left out: ${some(excuses)}` : "");

export const settled = (report) => `Settled ${count(report.settled)}.${leftOut(report)}`;

export function restored(report) {
  const { path, restored, left_out, renamed } = report.outcome ?? report;
  const elsewhere = renamed.length ? ` Under another name: ${some(renamed)}.` : "";
  const extent = !restored ? "nothing at " : left_out ? "part of " : "";
  const undo = report.undo ? ` To undo this, take ${report.undo.path} back to ${when(report.undo.at)}, for root's changes at ${report.undo.site}.` : "";
  return `Restored ${extent}${path}${restored > 1 ? ` (${count(restored)} items)` : ""}.${elsewhere}${undo}${leftOut(report.outcome ?? report)}`;
}

// Shown on every page, since any of them may be half-way too.
export function running(jobs) {
  const lines = jobs.filter(({ report, error }) => !report && !error).map(({ kind, subject, began, waiting_for }) =>
    el("p", {}, `${VERBS[kind]} ${subject}, since ${when(began)}. `, waiting_for && `Waiting for ${waiting_for}. `, "That goes on if you leave this page."));
  return lines.length > 0 && el("section", { class: "warning running" }, lines);
}

export function finished(jobs, wanted) {
  const tell = { restore: restored, resolve: settled }[wanted];
  const rows = jobs.filter(({ kind, report, error }) => kind === wanted && (report || error)).map(({ began, report, error }) => [
    when(began),
    el("span", { class: error || (report.outcome ?? report).left_out ? "bad" : "" }, error ? error.split("\nhint:")[0] : tell(report)),
  ]);
  return rows.length > 0 && card("Lately done on this node", table(["Begun", "Outcome"], rows));
}
