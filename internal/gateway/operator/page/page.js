import { callAPI } from "./api.js";
import { createElement, createVerdict, fillTable, formatCount, formatShare, getElement, isOnTime } from "./dom.js";
import { refreshQuality, showStudentRecords } from "./quality.js";
import { drawTree } from "./tree.js";

const refreshIntervalMs = 2000;
const layerNames = ["audio only", "low", "medium", "high"];

const main = document.querySelector("main");
let lookup;
let cluster;
let refreshTimer;

function getFragmentValue(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name);
}

// A chat or a document can put quotes and invisible characters around a token, and break its line.
function storeToken(text) {
  sessionStorage.setItem("token", text.replace(/[\s\p{Cf}\p{Pi}\p{Pf}"'`„]/gu, ""));
}

function showFreshness(text, isBad) {
  getElement("freshness").textContent = text;
  getElement("freshness").className = isBad ? "bad" : "";
  main.classList.toggle("stale", isBad);
}

async function refreshCluster() {
  clearTimeout(refreshTimer);
  try {
    if (sessionStorage.getItem("token")) {
      cluster = await callAPI("/v1/status");
      renderCluster();
      await refreshPerson();
      showFreshness(`Updated at ${new Date().toLocaleTimeString()}`, false);
    }
  } catch (error) {
    if (error.status === 401 || error.status === 403) sessionStorage.removeItem("token");
    showFreshness(error.status ? error.message : `The gateway does not answer: ${error.message}`, true);
  }
  const hasToken = sessionStorage.getItem("token") !== null;
  getElement("sign-in").hidden = hasToken;
  main.hidden = !hasToken || !cluster;
  clearTimeout(refreshTimer);
  if (hasToken) refreshTimer = setTimeout(refreshCluster, refreshIntervalMs);
}

function sumAudiences(audiences) {
  const sumField = (field) => audiences.reduce((sum, audience) => sum + audience[field], 0);
  return { viewer_count: sumField("viewer_count"), on_time_count: sumField("on_time_count") };
}

function renderOnTime(audience) {
  return audience.viewer_count > 0 ? createVerdict(isOnTime(audience), formatShare(audience.on_time_count, audience.viewer_count)) : "–";
}

function getSelectedClass() {
  return cluster.classes.find((running) => running.name === getFragmentValue("class")) ?? cluster.classes[0];
}

function getNodeName(id) {
  return cluster.nodes.find((node) => node.id === id)?.name ?? `node ${id}`;
}

function renderCluster() {
  renderTotals();
  getElement("problems").replaceChildren(...cluster.problems.map((problem) => createElement("li", {}, problem)));
  renderClasses();
  getElement("regions").replaceChildren(...[...Map.groupBy(cluster.nodes, (node) => node.region)].map(renderRegion));
  fillTable(getElement("groups"), ["Group", "Leader", "Serving", "Replicas"], cluster.groups.map((group) => [
    group.name,
    createVerdict(group.leader !== 0, group.leader ? getNodeName(group.leader) : "no quorum"),
    createVerdict(group.serving_count === group.replicas.length, `${group.serving_count} of ${group.replicas.length}`),
    group.replicas.map(getNodeName).join(", "),
  ]));
}

function renderTotals() {
  const audience = sumAudiences(cluster.classes);
  const renderRatio = (items, isGood) => createVerdict(items.every(isGood), `${items.filter(isGood).length} of ${items.length}`);
  const totals = {
    Viewers: formatCount(audience.viewer_count),
    "On time": renderOnTime(audience),
    Classes: formatCount(cluster.classes.length),
    ...(cluster.future_class_count && { "Future classes": formatCount(cluster.future_class_count) }),
    "Nodes answering": renderRatio(cluster.nodes.filter((node) => !node.is_drained), (node) => node.report),
    "Groups with a quorum": renderRatio(cluster.groups, (group) => group.leader),
  };
  getElement("totals").replaceChildren(...Object.entries(totals).map(([label, value]) =>
    createElement("div", { class: "card" }, createElement("span", { class: "muted" }, label), createElement("strong", {}, value))));
}

function renderClasses() {
  const selected = getSelectedClass();
  const focusedLink = document.activeElement.closest("#classes a")?.getAttribute("href");
  fillTable(getElement("classes"), ["Class", "Teacher", "Viewers", "On time", ...layerNames.map((name) => name[0].toUpperCase() + name.slice(1)), "Shard"], cluster.classes.map((running) => [
    createElement("a", { href: `#${new URLSearchParams({ class: running.name })}`, ...(running === selected && { "aria-current": "true" }) }, running.name),
    running.has_teacher ? "connected" : createVerdict(running.viewer_count === 0, "absent"),
    formatCount(running.viewer_count),
    renderOnTime(running),
    ...running.layer_counts.map((count) => formatShare(count, running.viewer_count)),
    String(running.shard),
  ]));
  [...document.querySelectorAll("#classes a")].find((link) => link.getAttribute("href") === focusedLink)?.focus();
  getElement("class-detail").hidden = !selected;
  if (selected) {
    getElement("class-title").textContent = `Tree of ${selected.name}`;
    getElement("tree").replaceChildren(drawTree(cluster.nodes, selected));
  }
}

function renderRegion([region, nodes]) {
  const rows = nodes.map(({ name, machine, role, worker_count: workerCount, is_drained: isDrained, report }) => {
    if (isDrained) return [name, machine, "drained", "", "", "", ""];
    if (!report) return [name, machine, createVerdict(false, "no answer"), "", "", "", ""];
    const state = report.is_draining ? "draining" : report.is_ready ? "ready" : "not ready";
    const cpu = [createElement("meter", { value: report.cpu_cores / workerCount, high: 0.7, optimum: 0 }), report.cpu_cores.toFixed(2)];
    const audience = sumAudiences(report.branches ?? []);
    const media = role === "core" || role === "relay" ? [report.sent_mbps.toFixed(1), formatCount(audience.viewer_count), renderOnTime(audience)] : ["", "", ""];
    return [name, machine, createVerdict(state === "ready", state), cpu, ...media];
  });
  const table = fillTable(createElement("table"), ["Node", "Machine", "State", "CPU cores", "Mbit/s", "Viewers", "On time"], rows);
  return createElement("section", { class: "card" }, createElement("h2", {}, `Region ${region}`), createElement("div", { class: "scroll" }, table));
}

function showPerson(diagnosis, connections) {
  getElement("diagnosis").textContent = diagnosis;
  fillTable(getElement("connections"), ["Node", "State", "Delay", "Round trip", "Loss", "Capacity", "Video", "Last packet"], connections.map((c) => {
    const stream = (text) => (c.state === "active" ? text : "–");
    return [c.node, c.state, stream(`${c.delay_ms} ms`), stream(`${c.round_trip_ms} ms`), stream(`${c.loss_percent}%`), stream(`${formatCount(c.capacity_kbps)} kbit/s`), stream(layerNames[c.layer + 1]), c.state === "whep" ? "–" : `${c.silence_ms} ms ago`];
  }));
}

/** Repeats the last lookup, so that its ages and its diagnosis stay current. */
async function refreshPerson() {
  const requested = lookup;
  if (!requested) return;
  const classPath = `/v1/classes/${encodeURIComponent(requested.className)}`;
  const path = `${classPath}/people/${encodeURIComponent(requested.user)}`;
  const person = await callAPI(path).catch((error) => ({ diagnosis: error.message, connections: [] }));
  if (requested === lookup) showPerson(`${requested.user}: ${person.diagnosis}`, person.connections);
  const table = createElement("table");
  const description = await showStudentRecords(table, classPath, requested.user, {});
  if (requested === lookup) getElement("recent-records").replaceChildren(createElement("p", {}, description), createElement("div", { class: "scroll" }, table));
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  lookup = { className: getSelectedClass().name, user: getElement("user").value.trim() };
  showPerson("Asking every node…", []);
  getElement("recent-records").replaceChildren();
  refreshPerson();
});

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value);
  refreshCluster();
  refreshQuality();
});

function applyFragment() {
  // The token leaves the address bar, where a screenshot would show it.
  if (getFragmentValue("token")) {
    storeToken(getFragmentValue("token"));
    history.replaceState(null, "", location.pathname);
  }
  lookup = undefined;
  showPerson("", []);
  getElement("recent-records").replaceChildren();
  if (cluster) renderClasses();
  refreshCluster();
  refreshQuality();
}

addEventListener("hashchange", applyFragment);
applyFragment();
