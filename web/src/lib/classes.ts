/** The requests about a whole class (docs/api.md), which need no session: its state, its end, and its files. */

import type { Person } from "../shared/types";
import { fetchAuthorized, type Tokens } from "./authorization";
import { type Gateways, listGatewayUrls, selectGateway } from "./gateways";
import { askAny, getApiUrl } from "./join";
import { startTimeout } from "./timeout";

export interface ClassOptions extends Gateways, Tokens {
  className: string;
  /** Selects an earlier class with the same name. Defaults to the newest. */
  classId?: number | undefined;
}

export interface ClassInfo {
  id: number;
  /** The class's name if it has no title. */
  title: string;
  /** A class that has one is not live until its teacher submits "startClass". */
  scheduledStart: Date | undefined;
  /** The teacher's absence after which the class ends. */
  awayTimeoutSeconds: number;
  /** "unknown" means that the class runs, and floor control did not answer. */
  state: "scheduled" | "waiting" | "live" | "away" | "ended" | "unknown";
  endedAt: Date | undefined;
  /** The teacher who is in the class now. */
  teacher: Person | undefined;
}

/** Each timeout exceeds the gateway's own for that request. */
const INFO_TIMEOUT_MS = 4000;
const CHANGE_TIMEOUT_MS = 10_000;
const FILE_TIMEOUT_MS = 300_000;

function sendRequest(
  { gatewayUrl, className, classId, ...tokens }: ClassOptions,
  method: string,
  path: string,
  signal: AbortSignal,
): Promise<Response> {
  const url = getApiUrl(gatewayUrl, `/v1/classes/${encodeURIComponent(className)}${path}`);
  if (classId !== undefined) url.searchParams.set("id", String(classId));
  return fetchAuthorized(url, tokens, { method, signal });
}

/** Sends a write or a download to one gateway. */
async function requestClass(options: ClassOptions, method: string, path: string, timeoutMs: number): Promise<Response> {
  const gatewayUrl = await selectGateway(options);
  return sendRequest({ ...options, gatewayUrl }, method, path, startTimeout(timeoutMs).signal);
}

/** Resolves with the JSON of the first gateway that answers. */
async function readClass(options: ClassOptions, path: string, timeoutMs: number) {
  const readJson = async (gatewayUrl: string | URL, signal: AbortSignal) =>
    (await sendRequest({ ...options, gatewayUrl }, "GET", path, signal)).json();
  return (await askAny(listGatewayUrls(options), readJson, startTimeout(timeoutMs))).reply;
}

/** Rejects with a JoinError whose code is "not_found" until the class has been created. */
export async function fetchClassInfo(options: ClassOptions): Promise<ClassInfo> {
  const reply = await readClass(options, "", INFO_TIMEOUT_MS);
  return {
    id: reply.id,
    title: reply.title ?? reply.name,
    scheduledStart: reply.scheduled_start && new Date(reply.scheduled_start),
    awayTimeoutSeconds: reply.away_timeout_seconds,
    state: reply.state,
    endedAt: reply.ended_at && new Date(reply.ended_at),
    teacher: reply.teacher,
  };
}

/**
 * Ends the class for everyone. Only its teacher may call it, and repeating the call is safe.
 * With the `id` of a Session, it is refused once a newer teacher's session has taken over.
 */
export async function endClass(options: ClassOptions, sessionId?: string): Promise<void> {
  await requestClass(options, "DELETE", sessionId ? `?session=${sessionId}` : "", CHANGE_TIMEOUT_MS);
}

/** Returns a CSV file. Spreadsheets expect semicolons where the browser's language writes a decimal comma. */
export async function fetchAttendance(options: ClassOptions): Promise<Blob> {
  const hasDecimalComma = new Intl.NumberFormat(navigator.language).format(0.5).includes(",");
  const path = `/attendance.csv?separator=${hasDecimalComma ? "semicolon" : "comma"}`;
  return (await requestClass(options, "GET", path, FILE_TIMEOUT_MS)).blob();
}

/** Returns the slides and strokes of an ended class as a PDF file. */
export async function fetchBoardPdf(options: ClassOptions): Promise<Blob> {
  return (await requestClass(options, "GET", "/board.pdf", FILE_TIMEOUT_MS)).blob();
}

/** Returns why the class's WHIP encoder does not play. Rejects with the code "not_found" if the class has none. Not for students. */
export async function fetchEncoderProblems(options: ClassOptions): Promise<string[]> {
  return (await readClass(options, "/encoder", CHANGE_TIMEOUT_MS)).problems ?? [];
}
