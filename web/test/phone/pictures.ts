/** The teacher's camera and microphone as files, and the quality of the pictures that a student decodes from them. */

import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { RecordedPicture } from "./probe";

/** Each frame has its index in its top left corner, as black and white squares. */
const INDEX_BIT_COUNT = 9;
const SQUARE_SIZE = 16;
const SOURCE_WIDTH = 1280;
/** The size at which pictures are compared, which is about that of a phone's tile in device pixels. */
const [WIDTH, HEIGHT] = [640, 360];
const PICTURE_SIZE = (WIDTH * HEIGHT * 3) / 2;

export interface Sources {
  directory: string;
  cameraPath: string;
  microphonePath: string;
}

function runFfmpeg(args: string[], input?: Buffer): Buffer {
  return execFileSync("ffmpeg", ["-v", "error", "-y", ...args], { maxBuffer: 2 ** 30, ...(input && { input }) });
}

/** Converts up to 8 s of `videoPath`, forward and then backward so that the loop has no cut, and all of `speechPaths`. */
export function prepareSources(directory: string, videoPath: string, crop: string, speechPaths: string[]): Sources {
  const [cameraPath, microphonePath] = [join(directory, "camera.y4m"), join(directory, "microphone.wav")];
  const drawSquare = (bit: number, color: string) =>
    `drawbox=x=${bit * SQUARE_SIZE}:w=${SQUARE_SIZE}:h=${SQUARE_SIZE}:t=fill:c=${color}`;
  const squares = Array.from({ length: INDEX_BIT_COUNT }, (_, bit) => [
    drawSquare(bit, "black"),
    `${drawSquare(bit, "white")}:enable='bitand(n,${2 ** bit})'`,
  ]);
  const loop = `crop=${crop},fps=30,trim=0:8,split[a][b];[b]reverse[r];[a][r]concat`;
  const filter = `${loop},scale=${SOURCE_WIDTH}:720:flags=lanczos,setsar=1,format=yuv420p,${squares.flat()}`;
  runFfmpeg(["-i", videoPath, "-filter_complex", filter, "-r", "30", cameraPath]);
  runFfmpeg(["-i", cameraPath, "-s", `${WIDTH}x${HEIGHT}`, "-sws_flags", "area", join(directory, "source.yuv")]);
  const inputs = speechPaths.flatMap((path) => ["-i", path]);
  runFfmpeg([...inputs, "-filter_complex", `concat=n=${speechPaths.length}:v=0:a=1`, "-ar", "48000", microphonePath]);
  return { directory, cameraPath, microphonePath };
}

function readFrameIndex(planes: Buffer, width: number): number {
  const squareSize = (SQUARE_SIZE * width) / SOURCE_WIDTH;
  let index = 0;
  for (let bit = 0; bit < INDEX_BIT_COUNT; bit++)
    if ((planes[(squareSize / 2) * width + (bit + 0.5) * squareSize] as number) > 128) index += 2 ** bit;
  return index;
}

/** Returns the mean VMAF of `pictures`, each against its own source frame. `ffprobePath` must have the filter libvmaf. */
export function scorePictures({ directory }: Sources, pictures: RecordedPicture[], ffprobePath: string): number {
  const source = readFileSync(join(directory, "source.yuv"));
  const [decoded, references]: [Buffer[], Buffer[]] = [[], []];
  for (const { width, height, pixels } of pictures) {
    const planes = Buffer.from(pixels, "base64");
    const scaleArgs = `-f rawvideo -s ${width}x${height} -i - -s ${WIDTH}x${HEIGHT} -f rawvideo -`.split(" ");
    decoded.push(width === WIDTH ? planes : runFfmpeg(scaleArgs, planes));
    const offset = readFrameIndex(planes, width) * PICTURE_SIZE;
    references.push(source.subarray(offset, offset + PICTURE_SIZE));
  }
  for (const [name, frames] of Object.entries({ decoded, references })) {
    const header = Buffer.from(`YUV4MPEG2 W${WIDTH} H${HEIGHT} F30:1 C420\n`);
    const content = Buffer.concat([header, ...frames.flatMap((frame) => [Buffer.from("FRAME\n"), frame])]);
    writeFileSync(join(directory, `${name}.y4m`), content);
  }
  // VMAF rates a picture higher the more it differs from the previous one, which would favour a lower frame rate.
  const model = String.raw`model='version=vmaf_v0.6.1\:motion.motion_force_zero=true'`;
  const graph = `movie=decoded.y4m[a];movie=references.y4m[b];[a][b]libvmaf=${model}:log_fmt=json:log_path=vmaf.json`;
  execFileSync(ffprobePath, ["-v", "error", "-f", "lavfi", graph, "-count_frames"], { cwd: directory });
  return JSON.parse(readFileSync(join(directory, "vmaf.json"), "utf8")).pooled_metrics.vmaf.mean;
}
