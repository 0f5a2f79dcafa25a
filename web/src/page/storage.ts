/** What the page remembers across reloads. A browser that refuses storage remembers nothing. */

import type { BoardOperation } from "../lib";

export interface DeviceChoice {
  deviceId?: string | undefined;
  isOff?: boolean;
}

interface StoredValues {
  dataSaver: boolean;
  microphone: DeviceChoice;
  camera: DeviceChoice;
  /** The quiz that the student has answered, until its result has been shown. */
  answeredQuiz: { classId: number; quizId: number };
  /** By the class's ID and the teacher's. */
  [key: `pendingOperations/${string}`]: BoardOperation[];
}

export function loadValue<Key extends keyof StoredValues>(key: Key): StoredValues[Key] | undefined {
  try {
    return JSON.parse(localStorage.getItem(`classroom/${key}`) ?? "null") ?? undefined;
  } catch {
    return undefined;
  }
}

/** Deletes `key` if `value` is undefined. */
export function storeValue<Key extends keyof StoredValues>(key: Key, value: StoredValues[Key] | undefined): void {
  try {
    if (value === undefined) localStorage.removeItem(`classroom/${key}`);
    else localStorage.setItem(`classroom/${key}`, JSON.stringify(value));
  } catch (error) {
    console.warn(error);
  }
}
