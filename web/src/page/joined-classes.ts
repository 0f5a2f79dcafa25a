/** Remembers which classes a link has led to. A token holds only the class's name, which a later class can have too. */

import type { Link } from "./link";
import { loadValue, storeValue } from "./storage";

const MAX_RECORD_COUNT = 200;
/** So much of a token's signature tells links apart, and admits nobody. */
const LINK_ID_LENGTH = 16;

function getLinkId({ token }: Link): string {
  return token.slice(-LINK_ID_LENGTH);
}

/** Returns the IDs of the classes that this browser has joined with `link`, oldest first. */
export function listJoinedClasses(link: Link): number[] {
  return (loadValue("joinedClasses") ?? [])
    .filter(({ linkId }) => linkId === getLinkId(link))
    .map(({ classId }) => classId);
}

export function recordJoinedClass(link: Link, classId: number): void {
  if (listJoinedClasses(link).includes(classId)) return;
  const records = [...(loadValue("joinedClasses") ?? []), { linkId: getLinkId(link), classId }];
  storeValue("joinedClasses", records.slice(-MAX_RECORD_COUNT));
}
