/** Draws strokes on a canvas at the screen's resolution. */

import type { Point, Stroke } from "../lib";
import { PAGE_WIDTH } from "../shared/generated";
import { createElement } from "./dom";

export const MAX_COORDINATE = 65535;
/** The width of a page without a slide, divided by its height. */
export const BOARD_ASPECT = 16 / 9;
/** Lets a phone zoom in on small writing, and bounds the memory on a large screen. */
const MIN_CANVAS_WIDTH = 960;
const MAX_CANVAS_PIXEL_COUNT = 2560 * 1440;

export function formatColor(color: number): string {
  return `#${color.toString(16).padStart(6, "0")}`;
}

type Position = [x: number, y: number];

function convertToPage([x, y]: Point, aspect: number): Position {
  return [(x * PAGE_WIDTH) / MAX_COORDINATE, (y * PAGE_WIDTH) / aspect / MAX_COORDINATE];
}

/** Returns the distance from the first position to the segment between the other two. */
function getDistance([x, y]: Position, [startX, startY]: Position, [endX, endY]: Position): number {
  const [lengthX, lengthY] = [endX - startX, endY - startY];
  const projection = ((x - startX) * lengthX + (y - startY) * lengthY) / (lengthX ** 2 + lengthY ** 2 || 1);
  const fraction = Math.min(Math.max(projection, 0), 1);
  return Math.hypot(x - startX - fraction * lengthX, y - startY - fraction * lengthY);
}

export class BoardView {
  readonly canvas = createElement("canvas");
  readonly #context = this.canvas.getContext("2d") as CanvasRenderingContext2D;
  /** In drawing order. */
  readonly #strokes = new Map<string, Stroke>();

  /** The strokes that are kept, but not drawn. */
  #hiddenIds = new Set<string>();
  #aspect = BOARD_ASPECT;
  #screenWidth = 0;

  constructor() {
    this.#resize();
    new ResizeObserver(() => {
      this.#screenWidth = this.canvas.clientWidth * devicePixelRatio;
      this.#resize();
    }).observe(this.canvas);
  }

  /** Sets the page's width divided by its height. */
  setAspect(aspect: number): void {
    this.#aspect = aspect;
    this.#resize();
  }

  replaceStrokes(strokes: Stroke[]): void {
    this.#strokes.clear();
    for (const stroke of strokes) this.#strokes.set(stroke.id, stroke);
    this.#redraw();
  }

  appendPoints({ points, ...style }: Stroke): void {
    const stroke = this.#strokes.get(style.id) ?? { ...style, points: [] };
    this.#strokes.set(stroke.id, stroke);
    stroke.points.push(...points);
    this.#drawStroke(stroke, stroke.points.length - points.length);
  }

  /** Hides the strokes with `ids`, and shows all others. */
  setHiddenStrokes(ids: string[]): void {
    if (ids.length === this.#hiddenIds.size && ids.every((id) => this.#hiddenIds.has(id))) return;
    this.#hiddenIds = new Set(ids);
    this.#redraw();
  }

  getStroke(id: string): Stroke | undefined {
    return this.#strokes.get(id);
  }

  listStrokeIds(): string[] {
    return [...this.#strokes.keys()];
  }

  /** Returns the IDs of the strokes that pass within `radius` page units of `point`. */
  findStrokes(point: Point, radius: number): string[] {
    const convert = (converted: Point) => convertToPage(converted, this.#aspect);
    const isNear = ({ points, width }: Stroke) =>
      points.some(
        (end, index) =>
          getDistance(convert(point), convert(points[index - 1] ?? end), convert(end)) <= radius + width / 2,
      );
    return [...this.#strokes.values()].filter(isNear).map(({ id }) => id);
  }

  #resize(): void {
    const maxWidth = Math.sqrt(MAX_CANVAS_PIXEL_COUNT * this.#aspect);
    const width = Math.round(Math.min(Math.max(this.#screenWidth, MIN_CANVAS_WIDTH), maxWidth));
    const height = Math.max(Math.round(width / this.#aspect), 1);
    if (width === this.canvas.width && height === this.canvas.height) return;
    this.canvas.width = width;
    this.canvas.height = height;
    this.#context.scale(width / PAGE_WIDTH, width / PAGE_WIDTH);
    this.#context.lineCap = "round";
    this.#redraw();
  }

  #redraw(): void {
    this.#context.clearRect(0, 0, PAGE_WIDTH, PAGE_WIDTH / this.#aspect + 2);
    for (const stroke of this.#strokes.values()) this.#drawStroke(stroke, 0);
  }

  /** Draws the segments that end at the points from `firstIndex`. Half pressure gives the stroke's width. */
  #drawStroke({ id, color, width, points }: Stroke, firstIndex: number): void {
    if (this.#hiddenIds.has(id)) return;
    const context = this.#context;
    context.strokeStyle = formatColor(color);
    context.lineJoin = "round";
    for (let index = firstIndex; index < points.length; ) {
      const pressure = (points[index] as Point)[2];
      context.lineWidth = Math.max(1.5, width * (0.3 + (1.4 * pressure) / 255));
      context.beginPath();
      context.moveTo(...convertToPage(points[Math.max(index - 1, 0)] as Point, this.#aspect));
      for (; points[index]?.[2] === pressure; index++) {
        const [x, y] = convertToPage(points[index] as Point, this.#aspect);
        // A path of zero length is not drawn, so the offset makes a single point a dot.
        context.lineTo(x + 0.01, y);
      }
      context.stroke();
    }
  }
}
