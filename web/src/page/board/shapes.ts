/** Lines, arrows and ellipses. Each is an ordinary stroke, so the eraser, Undo and every renderer handle it. */

import type { Point } from "../../lib";
import { GRID_SPACING, PAGE_WIDTH } from "../../shared/generated";
import { convertToPage, MAX_COORDINATE, type Position } from "./view";

export const SHAPES = ["line", "arrow", "ellipse"] as const;
export type Shape = (typeof SHAPES)[number];

/** These lengths are in the units of PAGE_WIDTH. */
const ARROWHEAD_LENGTH = 32;
const SNAP_DISTANCE = 12;
const ARROWHEAD_ANGLE = Math.PI / 7;
/** Keeps the largest ellipse within one unit of the true curve. */
const ELLIPSE_SEGMENT_COUNT = 72;
const HALF_PRESSURE = 128;

export interface ShapeOptions {
  /** The page's width divided by its height. */
  aspect: number;
  /** Moves a corner that is near a crossing of the grid onto it. */
  hasGrid: boolean;
  /** Makes an ellipse a circle, and a line's angle a multiple of 45 degrees. */
  isConstrained: boolean;
}

function snapToGrid([x, y]: Position): Position {
  const [gridX, gridY] = [x, y].map((value) => GRID_SPACING * Math.round(value / GRID_SPACING)) as Position;
  return Math.hypot(gridX - x, gridY - y) <= SNAP_DISTANCE ? [gridX, gridY] : [x, y];
}

function movePosition([x, y]: Position, angle: number, distanceX: number, distanceY = distanceX): Position {
  return [x + distanceX * Math.cos(angle), y + distanceY * Math.sin(angle)];
}

function listVertices(shape: Shape, start: Position, end: Position, isConstrained: boolean): Position[] {
  const [width, height] = [end[0] - start[0], end[1] - start[1]];
  if (shape === "ellipse") {
    const diameter = Math.min(Math.abs(width), Math.abs(height));
    const [radiusX, radiusY] = [width, height].map(
      (length) => (isConstrained ? Math.sign(length) * diameter : length) / 2,
    ) as Position;
    return Array.from({ length: ELLIPSE_SEGMENT_COUNT + 1 }, (_, index) =>
      movePosition(
        [start[0] + radiusX, start[1] + radiusY],
        (2 * Math.PI * index) / ELLIPSE_SEGMENT_COUNT,
        radiusX,
        radiusY,
      ),
    );
  }
  const [length, exactAngle] = [Math.hypot(width, height), Math.atan2(height, width)];
  const angle = isConstrained ? (Math.round((4 * exactAngle) / Math.PI) * Math.PI) / 4 : exactAngle;
  const tip = movePosition(start, angle, length);
  const getBarb = (side: number) =>
    movePosition(tip, angle + side * ARROWHEAD_ANGLE, -Math.min(ARROWHEAD_LENGTH, length / 2));
  return shape === "line" ? [start, tip] : [start, tip, getBarb(1), tip, getBarb(-1)];
}

/** Returns the points of the shape that a drag from `start` to `end` draws. */
export function listShapePoints(
  shape: Shape,
  start: Point,
  end: Point,
  { aspect, hasGrid, isConstrained }: ShapeOptions,
): Point[] {
  const getCorner = (point: Point) =>
    hasGrid ? snapToGrid(convertToPage(point, aspect)) : convertToPage(point, aspect);
  const scaleLength = (length: number) => Math.round(Math.min(Math.max(length / PAGE_WIDTH, 0), 1) * MAX_COORDINATE);
  return listVertices(shape, getCorner(start), getCorner(end), isConstrained).map(([x, y]) => [
    scaleLength(x),
    scaleLength(y * aspect),
    HALF_PRESSURE,
  ]);
}
