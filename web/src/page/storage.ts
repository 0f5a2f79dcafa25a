/** What the page remembers across reloads. A browser that refuses storage remembers nothing. */

import type { BoardOperation } from "../lib";

const KEY_PREFIX = "classroom/";
/** Starts the name of each download in CacheStorage. The class's ID and the person's follow. */
export const DOWNLOAD_CACHE_PREFIX = "recording/";

export interface DeviceChoice {
  deviceId?: string | undefined;
  isOff?: boolean;
  /** The class in which `isOff` was chosen. */
  classId?: number | undefined;
}

/** What this device has played of a recording: the seconds in all, and the class time at which it stopped. */
export interface ReplayProgress {
  /** Lets a page report the seconds without opening the recording. */
  className?: string;
  device: number;
  seconds: number;
  reportedSeconds: number;
  logEpoch: number;
  timeUs: number;
}

/** The class time at which a student first dropped out, and the sum of the interruptions since. */
export interface MissedInterval {
  startUs: number;
  durationUs: number;
}

export function getDownloadsKey({ className, user }: { className: string; user: string }): `downloads/${string}` {
  return `downloads/${JSON.stringify([className, user])}`;
}

export function getReplayKey(classId: number, user: string): `replay/${string}` {
  return `replay/${classId}/${user}`;
}

interface StoredValues {
  dataSaver: boolean;
  lowVideo: boolean;
  microphone: DeviceChoice;
  camera: DeviceChoice;
  /** The last class whose lobby was shown. */
  preview: { className: string; title: string; isRecorded: boolean };
  /** The lesson in which this browser was last a tablet. */
  tabletLesson: {
    course: string;
    user: string;
    className: string;
    classId: number | undefined;
    teacherName: string;
    liveAtMs: number;
  };
  /** The quiz that the student has answered, until its result has been shown. */
  answeredQuiz: { classId: number; user: string; quizId: number };
  /** By the class's ID and the teacher's. Earlier versions wrote these, without the sequences that a replay needs. */
  [key: `pendingOperations/${string}`]: BoardOperation[];
  /** The class time up to which a student has heard a recorded class, and the earlier interval that the page offers to play. */
  lastHeard: { classId: number; user: string; logEpoch: number; timeUs: number; missed?: MissedInterval | undefined };
  /** By the class's ID and the person's. */
  [key: `replay/${string}`]: ReplayProgress;
  /** The IDs of the classes whose recordings are downloaded, oldest first. */
  [key: `downloads/${string}`]: number[];
  /** The records of ClassStorage. */
  [key: `class/${string}`]: { storedAtMs: number; value: unknown };
}

export function loadValue<Key extends keyof StoredValues>(key: Key): StoredValues[Key] | undefined {
  try {
    return JSON.parse(localStorage.getItem(KEY_PREFIX + key) ?? "null") ?? undefined;
  } catch {
    return undefined;
  }
}

/** Returns whether it succeeded. Deletes `key` if `value` is undefined or exceeds the quota, so no older value remains. */
export function storeValue<Key extends keyof StoredValues>(key: Key, value: StoredValues[Key] | undefined): boolean {
  try {
    if (value === undefined) localStorage.removeItem(KEY_PREFIX + key);
    else localStorage.setItem(KEY_PREFIX + key, JSON.stringify(value));
    return true;
  } catch (error) {
    console.warn(error);
    if (value !== undefined) storeValue(key, undefined);
    return false;
  }
}

export function listKeys<Prefix extends string>(prefix: Prefix): `${Prefix}${string}`[] {
  try {
    return Object.keys(localStorage)
      .filter((key) => key.startsWith(KEY_PREFIX + prefix))
      .map((key) => key.slice(KEY_PREFIX.length) as `${Prefix}${string}`);
  } catch {
    return [];
  }
}
