// Text only ever enters the page as text nodes, so names with markup stay text.

export function getElement(id) {
  return document.getElementById(id);
}

/** Returns an element with attributes, and children that are nodes or text. */
export function createElement(tag, attributes = {}, ...children) {
  const isSVG = ["svg", "g", "rect", "text", "path", "title"].includes(tag);
  const element = isSVG ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Replaces the content of table. A cell is a node, text, or an array of both. */
export function fillTable(table, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, ...[cell].flat())));
  table.replaceChildren(...(rows.length > 0 ? [createRow("th", headings)] : []), ...rows.map((cells) => createRow("td", cells)));
  return table;
}

export function createVerdict(isGood, text) {
  return createElement("span", { class: isGood ? "good" : "bad" }, text);
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatShare(count, total) {
  return total > 0 ? `${(Math.floor((1000 * count) / total) / 10).toFixed(1)}%` : "–";
}

/** Reports whether at least 90% of an audience is on time, as the gateway's list of problems does. */
export function isOnTime(audience) {
  return audience.on_time_count >= 0.9 * audience.viewer_count;
}
