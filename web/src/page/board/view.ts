/** Draws strokes on a canvas at the screen's resolution. */

import type { Point, Stroke } from "../../lib";
import {
  GRID_COLOR,
  GRID_LINE_WIDTH,
  GRID_SPACING,
  HIGHLIGHT_OPACITY_PERCENT,
  PAGE_WIDTH,
} from "../../shared/generated";
import { createElement } from "../ui/dom";

export const MAX_COORDINATE = 65535;
/** The width of a page without a slide, divided by its height. */
export const BOARD_ASPECT = 16 / 9;
/** Lets a phone zoom in on small writing, and bounds the memory on a large screen. */
const MIN_CANVAS_WIDTH = 960;
const MAX_CANVAS_PIXEL_COUNT = 2560 * 1440;

export function formatColor(color: number): string {
  return `#${color.toString(16).padStart(6, "0")}`;
}

export type Position = [x: number, y: number];

export function convertToPage([x, y]: Point, aspect: number): Position {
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
  /** Holds the grid and the highlights, and belongs directly under `canvas`. Without them it has no pixels. */
  readonly underlay = createElement("canvas", { "aria-hidden": "true" });
  /** In drawing order. */
  readonly #strokes = new Map<string, Stroke>();

  /** The strokes that are kept, but not drawn. */
  #hiddenIds = new Set<string>();
  #aspect = BOARD_ASPECT;
  #screenWidth = 0;
  #hasGrid = false;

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

  replaceStrokes(strokes: Stroke[], hasGrid = false): void {
    this.#hasGrid = hasGrid;
    this.#strokes.clear();
    for (const stroke of strokes) this.#strokes.set(stroke.id, stroke);
    this.#redraw();
  }

  appendPoints({ points, ...style }: Stroke): void {
    const stroke = this.#strokes.get(style.id) ?? { ...style, points: [] };
    this.#strokes.set(stroke.id, stroke);
    stroke.points.push(...points);
    // The parts of a translucent line would be darker where they overlap.
    if (stroke.isHighlight) this.#redrawUnderlay();
    else this.#drawStroke(this.#context, stroke, stroke.points.length - points.length);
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
    this.#redraw();
  }

  #redraw(): void {
    this.#context.clearRect(0, 0, PAGE_WIDTH, PAGE_WIDTH / this.#aspect + 2);
    for (const stroke of this.#strokes.values()) if (!stroke.isHighlight) this.#drawStroke(this.#context, stroke, 0);
    this.#redrawUnderlay();
  }

  #redrawUnderlay(): void {
    const highlights = [...this.#strokes.values()].filter(({ isHighlight }) => isHighlight);
    const { width, height } = this.#hasGrid || highlights.length > 0 ? this.canvas : { width: 0, height: 0 };
    // Setting the size also clears the canvas and its state.
    Object.assign(this.underlay, { width, height });
    if (width === 0) return;
    const context = this.underlay.getContext("2d") as CanvasRenderingContext2D;
    context.scale(width / PAGE_WIDTH, width / PAGE_WIDTH);
    context.fillStyle = formatColor(GRID_COLOR);
    const length = this.#hasGrid ? PAGE_WIDTH / Math.min(this.#aspect, 1) : 0;
    for (let offset = GRID_SPACING; offset < length; offset += GRID_SPACING) {
      context.fillRect(offset - GRID_LINE_WIDTH / 2, 0, GRID_LINE_WIDTH, length);
      context.fillRect(0, offset - GRID_LINE_WIDTH / 2, length, GRID_LINE_WIDTH);
    }
    context.globalAlpha = HIGHLIGHT_OPACITY_PERCENT / 100;
    for (const stroke of highlights) this.#drawStroke(context, stroke, 0);
  }

  /** Draws the segments that end at the points from `firstIndex`. Half pressure gives the stroke's width. */
  #drawStroke(
    context: CanvasRenderingContext2D,
    { id, color, width, isHighlight, points }: Stroke,
    firstIndex: number,
  ): void {
    if (this.#hiddenIds.has(id)) return;
    const getWidth = (point?: Point) =>
      point && (isHighlight ? width : Math.max(1.5, width * (0.3 + (1.4 * point[2]) / 255)));
    context.strokeStyle = formatColor(color);
    context.lineJoin = context.lineCap = "round";
    for (let index = firstIndex; index < points.length; ) {
      const lineWidth = getWidth(points[index]) as number;
      context.lineWidth = lineWidth;
      context.beginPath();
      context.moveTo(...convertToPage(points[Math.max(index - 1, 0)] as Point, this.#aspect));
      for (; getWidth(points[index]) === lineWidth; index++) {
        const [x, y] = convertToPage(points[index] as Point, this.#aspect);
        // A path of zero length is not drawn, so the offset makes a single point a dot.
        context.lineTo(x + 0.01, y);
      }
      context.stroke();
    }
  }
}
