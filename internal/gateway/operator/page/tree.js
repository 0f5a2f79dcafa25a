import { createElement, formatCount, formatShare, isOnTime } from "./dom.js";

const box = { width: 264, height: 44, columnStep: 400, rowStep: 54, top: 24 };
const columnTitles = ["Cores", "Hubs", "Edges"];

/** Returns the drawing of the nodes that carry a class, from its cores on the left to its edges. */
export function drawTree(nodes, running) {
  const columns = [[], [], []];
  const byID = new Map();
  for (const node of nodes.toSorted((a, b) => a.region.localeCompare(b.region))) {
    const branch = node.report?.branches?.find((candidate) => candidate.class === running.id);
    const isCore = running.cores.includes(node.id);
    if (!branch && !isCore) continue;
    const column = isCore ? 0 : branch.parents.some((parent) => running.cores.includes(parent)) ? 1 : 2;
    const member = { node, branch, column, row: columns[column].length };
    columns[column].push(member);
    byID.set(node.id, member);
  }
  const rowCount = Math.max(...columns.map((column) => column.length));
  for (const member of byID.values()) {
    member.x = 1 + member.column * box.columnStep;
    member.y = box.top + (member.row + (rowCount - columns[member.column].length) / 2) * box.rowStep;
  }
  const size = { width: 2 * box.columnStep + box.width + 2, height: box.top + rowCount * box.rowStep };
  const drawing = createElement("svg", { ...size, role: "img", "aria-label": "The class's tree" });
  drawing.append(...columnTitles.map((title, index) => createElement("text", { class: "muted", x: 1 + index * box.columnStep, y: 14 }, title)));
  for (const child of byID.values()) {
    if (child.column === 0) continue;
    child.branch.parents.forEach((id, index) => {
      if (byID.has(id)) drawing.append(drawLink(byID.get(id), child, index === 0));
    });
  }
  drawing.append(...[...byID.values()].map(drawNode));
  return drawing;
}

function drawLink(parent, child, hasVideo) {
  const [x1, y1, x2, y2] = [parent.x + box.width, parent.y + box.height / 2, child.x, child.y + box.height / 2];
  return createElement("path", { class: hasVideo ? "video" : "audio", d: `M${x1},${y1} C${x1 + 60},${y1} ${x2 - 60},${y2} ${x2},${y2}` });
}

function describeBranch(node, branch) {
  if (!node.report) return [false, "does not answer"];
  if (!branch) return [true, "idle"];
  if (branch.heartbeat_age_ms < 0 || branch.heartbeat_age_ms > 1000) return [false, "no path to a core"];
  const parts = branch.has_teacher ? ["teacher"] : [];
  if (branch.viewer_count > 0) parts.push(`${formatCount(branch.viewer_count)} viewing, ${formatShare(branch.on_time_count, branch.viewer_count)} on time`);
  else if (branch.standby_count > 0) parts.push(`${formatCount(branch.standby_count)} on standby`);
  return [isOnTime(branch), parts.join(" + ") || "forwards only"];
}

function drawNode({ node, branch, x, y }) {
  const [isGood, description] = describeBranch(node, branch);
  return createElement(
    "g",
    { class: isGood ? "node" : "node bad", transform: `translate(${x} ${y})` },
    createElement("rect", { width: box.width, height: box.height, rx: 6 }),
    createElement("text", { class: "name", x: 10, y: 18 }, `${node.name} · ${node.region}`),
    createElement("text", { class: "muted", x: 10, y: 35 }, description),
  );
}
