/** Draws the whiteboard's shown page. */

import type { Point, Stroke } from "../lib";

const MAX_COORDINATE = 65535;

export class BoardView {
  readonly #context: CanvasRenderingContext2D;
  /** The pen state at the end of each stroke, from which appended points continue. */
  readonly #pens = new Map<string, { color: number; width: number; point: Point | undefined }>();

  constructor(canvas: HTMLCanvasElement) {
    this.#context = canvas.getContext("2d") as CanvasRenderingContext2D;
    this.#context.lineCap = "round";
  }

  replaceStrokes(strokes: Stroke[]): void {
    this.#context.clearRect(0, 0, this.#context.canvas.width, this.#context.canvas.height);
    this.#pens.clear();
    for (const stroke of strokes) this.appendPoints(stroke);
  }

  appendPoints({ id, color, width, points }: Stroke): void {
    const context = this.#context;
    const scaleX = context.canvas.width / MAX_COORDINATE;
    const scaleY = context.canvas.height / MAX_COORDINATE;
    const pen = this.#pens.get(id) ?? { color, width, point: undefined };
    this.#pens.set(id, pen);
    context.strokeStyle = `#${pen.color.toString(16).padStart(6, "0")}`;
    for (const point of points) {
      const [fromX, fromY] = pen.point ?? point;
      const [x, y, pressure] = point;
      context.lineWidth = Math.max(1, pen.width * (0.5 + pressure / 255));
      context.beginPath();
      context.moveTo(fromX * scaleX, fromY * scaleY);
      // A path of zero length is not drawn, so the offset makes a single point a dot.
      context.lineTo(x * scaleX + 0.01, y * scaleY);
      context.stroke();
      pen.point = point;
    }
  }
}
