/** The join link, and what the gateway says about its class. */

import { type ClassInfo, type ClassOptions, fetchClassInfo, type JoinError, type Role } from "../lib";
import { startTimeout } from "../lib/timeout";

/** The mean time between two questions about a class that does not exist yet. It is jittered, because thousands wait. */
const POLL_INTERVAL_MS = 5000;
const MAX_LIST_DELAY_MS = 300;
const LIST_TIMEOUT_MS = 10_000;

/** What the token says only selects the lobby; the servers verify it. */
export interface Link extends ClassOptions {
  role: Role;
  user: string;
  name: string;
  /** Empty unless the token is for all classes of a course. `className` is then empty until one is selected. */
  course: string;
  /** As `Session.replayToken`. */
  replayToken?: string | undefined;
  fallbackGatewayUrls?: string[];
  /** The end of the class `classId`, which dates its files. */
  endedAt?: Date | undefined;
  /** Set once the class is known to have a recording. */
  isRecorded?: boolean | undefined;
  /** As `ClassInfo.isCanceled`. */
  isCanceled?: boolean | undefined;
  /** Set if the class was selected as the course's current lesson, and not by the person. */
  followsCourse?: boolean;
}

export class ClassEndedError extends Error {}

export function parseLink(token: string): Link {
  const link: Link = {
    gatewayUrl: location.origin,
    token,
    className: "",
    course: "",
    role: "student",
    user: "",
    name: "",
  };
  try {
    const text = atob((token.split(".")[1] ?? "").replace(/-/g, "+").replace(/_/g, "/"));
    const json = new TextDecoder().decode(Uint8Array.from(text, (char) => char.charCodeAt(0)));
    // Numbers are quoted, because JSON.parse would round a user ID above 2^53.
    const quoteNumber = (literal: string) => (literal.startsWith('"') ? literal : `"${literal}"`);
    const claims = JSON.parse(json.replace(/"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g, quoteNumber));
    const role = claims.role === "teacher" || claims.role === "moderator" ? claims.role : "student";
    const user = String(claims.sub ?? "");
    Object.assign(link, { role, user, name: String(claims.name ?? user), className: String(claims.class ?? "") });
    if (link.className !== "" || !claims.course) return link;
    const parameters = new URLSearchParams(location.hash.slice(1));
    const [className, classId] = [parameters.get("class") ?? "", Number(parameters.get("id")) || undefined];
    return { ...link, course: String(claims.course), className, classId };
  } catch {
    // The gateway explains what is wrong with the token.
    return link;
  }
}

/** Returns the fragment of this page's link, with `selection` in place of the lesson that it selects. */
export function getLinkFragment(selection: Record<string, string | number>): string {
  const parameters = new URLSearchParams(location.hash.slice(1));
  for (const name of ["class", "id", "recording", "lessons"]) parameters.delete(name);
  for (const [name, value] of Object.entries(selection)) parameters.set(name, String(value));
  return `#${parameters}`;
}

/** The error can come from another bundle, which has its own JoinError class. */
export function hasErrorCode(error: unknown, code: string): boolean {
  return (error as JoinError | undefined)?.code === code;
}

/** Resolves with undefined after any failure, because a person can join without the information. */
export function readClassInfo(link: Link): Promise<ClassInfo | undefined> {
  return fetchClassInfo(link).catch(() => undefined);
}

/** Resolves with the page's own gateway, which is a fallback once another has answered the join, and those that it lists. */
export async function fetchFallbackGatewayUrls(): Promise<string[]> {
  try {
    const health: { gateway_urls?: string[] } = await (
      await fetch("/v1/health", { signal: startTimeout(LIST_TIMEOUT_MS).signal })
    ).json();
    return [location.origin, ...(health.gateway_urls ?? []).filter((url) => new URL(url).origin !== location.origin)];
  } catch {
    return [location.origin];
  }
}

/**
 * A join does not wait for the list, so it is filled in place, also for the copies of `link`. Its request briefly waits for
 * `earlierRequest`, because the two together would take the connection that a join needs.
 */
export async function addFallbackGateways(link: Link, earlierRequest?: Promise<unknown>): Promise<void> {
  const urls: string[] = [];
  link.fallbackGatewayUrls = urls;
  await Promise.race([earlierRequest, new Promise((resolve) => setTimeout(resolve, MAX_LIST_DELAY_MS))]);
  urls.push(...(await fetchFallbackGatewayUrls()));
}

/**
 * Calls `handleEnd` once the gateway says that the link's class has ended. It asks for as long as `screen` is shown, whenever
 * `isNeeded` holds. Only for teachers and moderators, because a whole audience loses its connections together.
 */
export async function pollClassEnd(
  link: Link,
  screen: Element,
  handleEnd: () => void,
  isNeeded = () => true,
): Promise<void> {
  while (screen.isConnected) {
    if (isNeeded() && (await readClassInfo(link))?.state === "ended" && screen.isConnected) return handleEnd();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

/** Resolves with the first information about the class that satisfies `isExpected`. Only an expired link rejects. */
export async function pollClassInfo(
  link: Link,
  isExpected: (info: ClassInfo) => boolean,
  intervalMs = POLL_INTERVAL_MS,
): Promise<ClassInfo> {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, intervalMs * (0.5 + Math.random())));
    try {
      const info = await fetchClassInfo(link);
      if (isExpected(info)) return info;
    } catch (error) {
      if (hasErrorCode(error, "invalid_token")) throw error;
    }
  }
}
