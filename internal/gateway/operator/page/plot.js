import { createElement } from "./dom.js";

const size = { width: 580, height: 170 };
const margin = { left: 44, right: 28, top: 10, bottom: 20 };

function formatTime(timeMs, spanMs) {
  const clock = { hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
  return new Date(timeMs).toLocaleString([], spanMs > 86_400_000 ? { weekday: "short", ...clock } : clock);
}

/**
 * Returns a plot of percentages over time. Each line has a name, a class name and points of the form [timeMs, percent]. A line is
 * interrupted where its points are more than stepMs apart.
 */
export function drawPlot(title, lines, stepMs) {
  const points = lines.flatMap((line) => line.points);
  const lastMs = Math.max(...points.map(([timeMs]) => timeMs));
  const firstMs = Math.min(...points.map(([timeMs]) => timeMs), lastMs - 2 * stepMs);
  const highest = Math.max(...points.map(([, percent]) => percent));
  const top = [2, 10, 20, 50].find((limit) => highest <= limit) ?? 100;
  const getX = (timeMs) => margin.left + ((timeMs - firstMs) / (lastMs - firstMs)) * (size.width - margin.left - margin.right);
  const getY = (percent) => margin.top + (1 - percent / top) * (size.height - margin.top - margin.bottom);
  const drawing = createElement("svg", { class: "plot", viewBox: `0 0 ${size.width} ${size.height}`, role: "img", "aria-label": title });
  for (const percent of [0, top / 2, top]) {
    drawing.append(
      createElement("path", { class: "grid", d: `M${margin.left},${getY(percent)} H${size.width - margin.right}` }),
      createElement("text", { class: "muted", x: margin.left - 6, y: getY(percent) + 4, "text-anchor": "end" }, `${percent}%`),
    );
  }
  for (const timeMs of [firstMs, firstMs + stepMs * Math.round((lastMs - firstMs) / 2 / stepMs), lastMs]) {
    drawing.append(createElement("text", { class: "muted", x: getX(timeMs), y: size.height - 4, "text-anchor": "middle" }, formatTime(timeMs, lastMs - firstMs)));
  }
  // The first line is drawn last, so that it lies on top. A segment of no length shows a single point as a dot.
  for (const line of lines.toReversed()) {
    const segments = line.points.map(([timeMs, percent], index) => {
      const isJoined = index > 0 && timeMs - line.points[index - 1][0] <= stepMs;
      return `${isJoined ? "L" : "M"}${getX(timeMs).toFixed(1)},${getY(percent).toFixed(1)}h0`;
    });
    drawing.append(createElement("path", { class: `series ${line.className}`, d: segments.join("") }, createElement("title", {}, line.name)));
  }
  return drawing;
}
