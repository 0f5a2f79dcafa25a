/** Remembers which classes a link has led to. A token holds only the class's name, which a later class can have too. */

import { addJoinedClass, fetchJoinedClasses } from "../lib/classes";
import { isFinalError } from "../lib/join";
import type { Link } from "./link";
import { loadValue, storeValue } from "./storage";

const MAX_RECORD_COUNT = 200;
/** So much of a token's signature tells links apart, and admits nobody. */
const LINK_ID_LENGTH = 16;
const RETRY_DELAY_MS = 5000;

/** The classes that the page's link has joined in any browser, as far as floor control knows, oldest first. */
let reportedIds: number[] = [];

function getLinkId({ token }: Link): string {
  return token.slice(-LINK_ID_LENGTH);
}

export async function loadJoinedClasses(link: Link): Promise<void> {
  if (link.role !== "student") reportedIds = await fetchJoinedClasses(link).catch(() => []);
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

function reportJoinedClass(link: Link, classId: number): void {
  addJoinedClass(link, classId).catch((error) => {
    if (!isFinalError(error)) setTimeout(reportJoinedClass, RETRY_DELAY_MS, link, classId);
  });
}

export function recordJoinedClass(link: Link, classId: number): void {
  reportJoinedClass(link, classId);
  if (listStoredClasses(link).includes(classId)) return;
  const records = [...(loadValue("joinedClasses") ?? []), { linkId: getLinkId(link), classId }];
  storeValue("joinedClasses", records.slice(-MAX_RECORD_COUNT));
}
