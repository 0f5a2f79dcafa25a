/** A generated camera: a drawn person, under a number that is the wall-clock time of the frame. */

const BIT_COUNT = 16;
const TICK_MS = 10;
const PALETTES = [
  ["#cfe0e8", "#d9a37f", "#5b3a82", "#2b5d8a"],
  ["#e8dcc8", "#b9805a", "#231a15", "#2f7d62"],
  ["#d5e3d0", "#e6b794", "#4a2c1a", "#b5483c"],
  ["#ded7ea", "#8d5a3b", "#15110f", "#c58b1f"],
] as const;

export interface CameraOptions {
  width: number;
  frameRate: number;
  isNumbered: boolean;
  paletteIndex: number;
}

export function createCamera({ width, frameRate, isNumbered, paletteIndex }: CameraOptions): MediaStream {
  const canvas = Object.assign(document.createElement("canvas"), { width, height: (width * 9) / 16 });
  const context = canvas.getContext("2d", { alpha: false }) as CanvasRenderingContext2D;
  const [wall, skin, hair, shirt] = PALETTES[paletteIndex % PALETTES.length] ?? PALETTES[0];
  context.scale(width / 320, width / 320);
  const fillEllipse = (color: string, x: number, y: number, radiusX: number, radiusY: number) => {
    context.fillStyle = color;
    context.beginPath();
    context.ellipse(x, y, radiusX, radiusY, 0, 0, 2 * Math.PI);
    context.fill();
  };
  const stream = canvas.captureStream();
  const timerId = setInterval(() => {
    if (stream.getVideoTracks()[0]?.readyState === "ended") clearInterval(timerId);
    const nowMs = Date.now();
    const x = 160 + 8 * Math.sin(nowMs / 900);
    context.fillStyle = wall;
    context.fillRect(0, 0, 320, 180);
    fillEllipse(shirt, 160, 195, 72, 70);
    fillEllipse(hair, x, 76, 41, 48);
    fillEllipse(skin, x, 86, 32, 40);
    for (const side of [-1, 1]) fillEllipse("#231a15", x + 12 * side, 80, 3, 3);
    fillEllipse("#8a3b3b", x, 105, 8, 3 + 2 * Math.sin(nowMs / 120));
    for (let bit = 0; isNumbered && bit < BIT_COUNT; bit++) {
      context.fillStyle = ((Math.floor(nowMs / TICK_MS) % 2 ** BIT_COUNT) >> bit) & 1 ? "white" : "black";
      context.fillRect(20 * bit, 0, 20, 20);
    }
  }, 1000 / frameRate);
  return stream;
}

/** Returns a function that reads the wall-clock time at which the picture in `source` was drawn. */
export function createNumberReader(): (source: CanvasImageSource) => number {
  const context = new OffscreenCanvas(3 * BIT_COUNT, 27).getContext("2d", { willReadFrequently: true });
  if (context === null) throw new Error("the browser has no 2D context");
  context.imageSmoothingEnabled = false;
  return (source) => {
    context.drawImage(source, 0, 0, 3 * BIT_COUNT, 27);
    const { data } = context.getImageData(0, 1, 3 * BIT_COUNT, 1);
    let number = 0;
    for (let bit = 0; bit < BIT_COUNT; bit++) if ((data[4 * (3 * bit + 1)] as number) > 128) number |= 1 << bit;
    const nowTicks = Math.floor(Date.now() / TICK_MS);
    return (nowTicks - ((nowTicks - number) % 2 ** BIT_COUNT)) * TICK_MS;
  };
}
