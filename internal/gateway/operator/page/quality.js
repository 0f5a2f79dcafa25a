// The quality records and the usage. They have their own refresh, because a query of a large audience can take a second.

import { callAPI } from "./api.js";
import { createElement, createVerdict, fillTable, formatCount, formatShare, getElement } from "./dom.js";
import { drawPlot } from "./plot.js";

const dimensions = { carrier: "Carrier", city: "City", browser: "Browser", relay: "Relay" };
const groupCount = 8;
/** The first groups have a color, and a line in the plot. */
const plottedCount = 5;
const minRefreshIntervalMs = 10_000;
/** The page waits this many times as long as its queries took, so that it leaves the gateways' time to the students. */
const idleRatio = 20;
const queryTimeoutMs = 40_000;
const videoNames = ["none", "low", "medium", "high"];
const metrics = {
  poor: (totals) => totals.poor_count / totals.record_count,
  unconnected: (totals) => totals.unconnected_count / totals.record_count,
  silence: (totals) => totals.silence_ms / totals.duration_ms,
  freeze: (totals) => totals.freeze_ms / totals.duration_ms,
  loss: (totals) => totals.loss_permille / 1000,
};

let refreshTimer;
/** Counts the refreshes, so that only the newest one shows its result. */
let refreshCount = 0;
let summaries = [];

const formatSeconds = (durationMs) => `${(durationMs / 1000).toFixed(1)} s`;
const formatMegabytes = (size) => formatCount(Math.round(size / 1e5) / 10);
const formatMinutes = (minutes) => formatCount(Math.round(minutes));

/** Returns the API's path of the selected class and its query, or undefined if all classes are selected. */
function getSelectedClass() {
  const { name, id } = getElement("quality-class").selectedOptions[0].dataset;
  return name && { path: `/v1/classes/${encodeURIComponent(name)}`, id };
}

function getPeriod() {
  const { valueAsNumber, value } = getElement("quality-until");
  const untilMs = Number.isNaN(valueAsNumber) ? Date.now() : new Date(value).getTime();
  const format = (timeMs) => new Date(timeMs).toISOString();
  return { from: format(untilMs - 60_000 * Number(getElement("quality-period").value)), until: format(untilMs) };
}

function renderGroups(summary) {
  const title = dimensions[summary.by];
  const getValue = metrics[getElement("quality-metric").value];
  const getClassName = (index) => (index < plottedCount ? `color-${index}` : "");
  const getLine = (group, className) => ({ name: group.name, className, points: group.series.map((point) => [Date.parse(point.time), 100 * getValue(point)]) });
  const lines = [...summary.groups.slice(0, plottedCount).map((group, index) => getLine(group, getClassName(index))), getLine(summary.total, "total")];
  const rows = [...summary.groups, summary.total].map((group, index) => [
    [createElement("span", { class: `swatch ${group === summary.total ? "total" : getClassName(index)}` }), group.is_outlier ? createVerdict(false, group.name) : group.name],
    formatCount(group.peak_session_count),
    ...["poor", "unconnected", "silence", "freeze", "loss"].map((metric) => formatShare(metrics[metric](group), 1)),
  ]);
  const omittedCount = summary.group_count - summary.groups.length;
  return createElement(
    "section",
    { id: `quality-${summary.by}` },
    createElement("h3", {}, `By ${summary.by}`),
    drawPlot(`${getElement("quality-metric").selectedOptions[0].text} by ${summary.by}`, lines, 60_000 * summary.step_minutes),
    createElement("div", { class: "scroll" }, fillTable(createElement("table"), [title, "Students", "Poor", "Unconnected", "Silence", "Frozen", "Loss"], rows)),
    omittedCount > 0 ? createElement("p", { class: "muted" }, `The total includes ${formatCount(omittedCount)} further groups.`) : "",
  );
}

/** Describes the worst group of a summary, if it is an outlier. */
function describeOutlier({ by, total, groups }) {
  const worst = groups.find((group) => group.is_outlier);
  if (!worst) return [];
  const otherShare = formatShare(total.poor_count - worst.poor_count, total.record_count - worst.record_count);
  const students = worst.peak_session_count === 1 ? "1 student" : `${formatCount(worst.peak_session_count)} students`;
  return [`${dimensions[by]} ${worst.name}, with ${students}: ${formatShare(worst.poor_count, worst.record_count)} of the minutes are poor, against ${otherShare} elsewhere.`];
}

function renderSummaries() {
  const filled = summaries.filter((summary) => summary.total.record_count > 0);
  getElement("quality-groups").replaceChildren(...filled.map(renderGroups));
  getElement("quality-outliers").replaceChildren(...filled.flatMap(describeOutlier).map((text) => createElement("li", {}, text)));
  const notes = new Set([...(filled.length === 0 ? ["No student has reported in this period."] : []), ...summaries.flatMap((summary) => summary.gaps)]);
  getElement("quality-gaps").textContent = [...notes].join(" ");
}

function renderUsage(usage) {
  const getCells = (row) => [formatMegabytes(row.sent_bytes), formatMinutes(row.viewer_minutes), formatMegabytes(row.replay_bytes), formatMinutes(row.replay_minutes)];
  const rows = usage.classes.map((row) => [row.name, String(row.id), row.course ?? "", ...getCells(row)]);
  fillTable(getElement("usage"), ["Class", "ID", "Course", "Sent MB", "Viewer-minutes", "Replay MB", "Replay minutes"], [...rows, ["all", "", "", ...getCells(usage.total)]]);
  const period = [usage.from, usage.until].map((time) => new Date(time).toLocaleString()).join(" until ");
  getElement("usage-gaps").textContent = [`From ${period}.`, ...usage.gaps].join(" ");
}

/** Offers the classes that have had viewers in the period, which include the ended ones. */
function renderClassOptions(usage) {
  const select = getElement("quality-class");
  const listedIDs = new Set([...select.options].map((option) => option.dataset.id));
  for (const { name, id } of usage.classes.filter((row) => row.name && !listedIDs.has(String(row.id)))) {
    select.append(createElement("option", { "data-name": name, "data-id": id }, `${name} (ID ${id})`));
  }
}

/** Reads the records and the usage now, and then repeatedly while the page has a token. */
export async function refreshQuality() {
  clearTimeout(refreshTimer);
  if (!sessionStorage.getItem("token")) return;
  const [ownCount, startedMs, selected, period] = [++refreshCount, performance.now(), getSelectedClass(), getPeriod()];
  const readPath = (path, parameters) => callAPI(`${path}?${new URLSearchParams(parameters)}`, queryTimeoutMs);
  const readSummary = (by) => readPath(`${selected?.path ?? "/v1"}/quality`, { ...period, ...(selected && { id: selected.id }), by, limit: groupCount });
  try {
    if (!document.hidden || summaries.length === 0) {
      const [usage, ...read] = await Promise.all([readPath("/v1/usage", period), ...Object.keys(dimensions).map(readSummary)]);
      if (ownCount !== refreshCount) return;
      summaries = read;
      renderSummaries();
      renderUsage(usage);
      renderClassOptions(usage);
    }
  } catch (error) {
    // The refresh of the cluster reports a refused token, and asks for another.
    if (ownCount !== refreshCount || error.status === 401 || error.status === 403) return;
    summaries = [];
    renderSummaries();
    getElement("quality-gaps").textContent = `The records cannot be read: ${error.message}`;
  }
  // A silent gateway makes a query slow without making it costly, so the wait has an upper bound.
  refreshTimer = setTimeout(refreshQuality, Math.min(Math.max(minRefreshIntervalMs, idleRatio * (performance.now() - startedMs)), 60_000));
}

/** Fills table with a student's records, and returns the sentences that describe them. */
export async function showStudentRecords(table, classPath, user, parameters) {
  const path = `${classPath}/people/${encodeURIComponent(user)}/quality?${new URLSearchParams(parameters)}`;
  const quality = await callAPI(path, queryTimeoutMs).catch((error) => ({ diagnosis: error.message, records: [], gaps: [] }));
  const headings = ["Minute", "Connecting", "Silence", "Frozen", "Loss", "Round trip", "Video", "MB", "Relay", "Carrier", "City", "Browser", "Failed dials"];
  fillTable(table, headings, quality.records.toReversed().map((record) => [
    createVerdict(!record.is_poor, new Date(record.time).toLocaleString([], { dateStyle: "short", timeStyle: "short" })),
    ...[record.connecting_ms, record.silence_ms, record.freeze_ms].map(formatSeconds),
    formatShare(record.loss_permille, 1000),
    `${record.round_trip_ms} ms`,
    videoNames[record.layer + 1],
    formatMegabytes(record.bytes),
    ...[record.relay, record.carrier, record.city, record.browser],
    record.failure ? `${record.failed_connection_count}: ${record.failure}` : String(record.failed_connection_count),
  ]));
  return [quality.diagnosis, ...quality.gaps].join(" ");
}

for (const id of ["quality-class", "quality-period", "quality-until"]) getElement(id).addEventListener("change", refreshQuality);
getElement("quality-metric").addEventListener("change", renderSummaries);
getElement("quality-class").addEventListener("change", () => {
  getElement("history").hidden = !getSelectedClass();
});

getElement("history-lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  const [{ path, id }, user, at] = [getSelectedClass(), getElement("history-user").value.trim(), getElement("history-at").value];
  const description = await showStudentRecords(getElement("history-records"), path, user, { id, ...(at && { at: new Date(at).toISOString() }) });
  getElement("history-diagnosis").textContent = `${user}: ${description}`;
});
