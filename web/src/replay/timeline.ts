/** A recording's manifest, and the conversion between its positions and class time. */

export const SEGMENT_SECONDS = 4;
export const SEGMENT_US = SEGMENT_SECONDS * 1e6;

/** The schema Recording of the API. */
export interface Manifest {
  id: number;
  name: string;
  title: string;
  /** Both are absent from the downloads of earlier versions. */
  course?: string;
  start?: string;
  revision: number;
  erased_voice_count: number;
  /** Absent from the downloads of earlier versions. */
  erased_name_count?: number;
  has_captions: boolean;
  session_token?: string | undefined;
  viewer_code?: string;
  refuses_download?: boolean;
  is_final: boolean;
  ranges: { log_epoch: number; first: number; count: number; has_screen: boolean }[];
  chapters: { start_seconds: number; page?: number; quiz?: string }[];
  gaps: { track: string; start_seconds: number; end_seconds: number; missing_seconds: number }[];
  slides: string[];
  download_size: number;
}

/** A time in the class. Unlike a position, it stays valid when an earlier gap is filled. */
export interface ClassTime {
  logEpoch: number;
  timeUs: number;
}

export interface Segment {
  logEpoch: number;
  number: number;
  hasScreen: boolean;
  /** Added to a class time in seconds, it gives the position. */
  offsetSeconds: number;
}

export function getFileName({ logEpoch, number }: Segment, kind: string): string {
  return `${logEpoch}-${number}-${kind}`;
}

export class Timeline {
  readonly manifest: Manifest;
  readonly segments: Segment[] = [];
  readonly durationSeconds: number;

  constructor(manifest: Manifest) {
    this.manifest = manifest;
    for (const { log_epoch, first, count, has_screen } of manifest.ranges) {
      const offsetSeconds = (this.segments.length - first) * SEGMENT_SECONDS;
      for (let number = first; number < first + count; number++)
        this.segments.push({ logEpoch: log_epoch, number, hasScreen: has_screen, offsetSeconds });
    }
    this.durationSeconds = this.segments.length * SEGMENT_SECONDS;
  }

  /** Returns the index of the segment that is nearest to `position`. */
  getIndex(position: number): number {
    return Math.max(Math.min(Math.floor(position / SEGMENT_SECONDS), this.segments.length - 1), 0);
  }

  getClassTime(position: number): ClassTime {
    const { logEpoch = 0, offsetSeconds = 0 } = this.segments[this.getIndex(position)] ?? {};
    return { logEpoch, timeUs: Math.round((position - offsetSeconds) * 1e6) };
  }

  /** Returns the seconds of the recording that precede a class time. */
  getPosition({ logEpoch, timeUs }: ClassTime): number {
    let segmentCount = 0;
    for (const { log_epoch, first, count } of this.manifest.ranges) {
      if (log_epoch < logEpoch) segmentCount += count;
      if (log_epoch === logEpoch) segmentCount += Math.min(Math.max(timeUs / SEGMENT_US - first, 0), count);
    }
    return segmentCount * SEGMENT_SECONDS;
  }

  /** Returns the position `backSeconds` before a class time, of which two segments may not be recorded yet. */
  getEarlierPosition(time: ClassTime, backSeconds: number): number {
    const unrecordedSeconds = (time.timeUs - this.getClassTime(this.durationSeconds).timeUs) / 1e6;
    return this.getPosition(time) + Math.min(Math.max(unrecordedSeconds, 0), 2 * SEGMENT_SECONDS) - backSeconds;
  }

  /** Returns whether every position of `earlier` means the same in this timeline. */
  extendsTimeline(earlier: Timeline): boolean {
    return earlier.segments.every(({ offsetSeconds }, index) => this.segments[index]?.offsetSeconds === offsetSeconds);
  }
}
