/** Remembers which classes a link has led to. A token holds only the class's name, which a later class can have too. */

import { addJoinedClass, fetchJoinedClasses } from "../lib/classes";
import { isFinalError } from "../lib/join";
import type { Link } from "./link";
import { loadValue, storeValue } from "./storage";

const MAX_RECORD_COUNT = 200;
/** So much of a token's signature tells links apart, and admits nobody. */
const LINK_ID_LENGTH = 16;
const RETRY_DELAY_MS = 2000;

/** The classes that the page's link has joined in any browser, as far as floor control knows, oldest first. */
let reportedIds: number[] = [];

function getLinkId({ token }: Link): string {
  return token.slice(-LINK_ID_LENGTH);
}

/** Repeats `request` until a gateway answers it. Resolves with undefined after a final refusal. */
export async function repeatRequest<T>(request: () => Promise<T>): Promise<T | undefined> {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (isFinalError(error)) return undefined;
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}

export async function loadJoinedClasses(link: Link): Promise<void> {
  if (link.role !== "student") reportedIds = (await repeatRequest(() => fetchJoinedClasses(link))) ?? [];
}

function listStoredClasses(link: Link): number[] {
  return (loadValue("joinedClasses") ?? [])
    .filter(({ linkId }) => linkId === getLinkId(link))
    .map(({ classId }) => classId);
}

/** Returns the IDs of the classes that `link` has joined, oldest first. */
export function listJoinedClasses(link: Link): number[] {
  const ids = [...reportedIds];
  let nextIndex = 0;
  for (const id of listStoredClasses(link)) {
    if (!ids.includes(id)) ids.splice(nextIndex, 0, id);
    nextIndex = ids.indexOf(id) + 1;
  }
  return ids;
}

export function recordJoinedClass(link: Link, classId: number): void {
  void repeatRequest(() => addJoinedClass(link, classId));
  if (listStoredClasses(link).includes(classId)) return;
  const records = [...(loadValue("joinedClasses") ?? []), { linkId: getLinkId(link), classId }];
  storeValue("joinedClasses", records.slice(-MAX_RECORD_COUNT));
}
