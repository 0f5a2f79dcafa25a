/** The requests about a whole class (docs/api.md), which need no session: its state, its end, and its files. */

import type { QuestionEntry } from "../shared/prompts";
import type { Person } from "../shared/types";
import { fetchAuthorized, type Tokens } from "./authorization";
import { type Gateways, listGatewayUrls, runWhileResponsive, selectGateway } from "./gateways";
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
  /** Set for a scheduled class that has ended without a start. */
  isCanceled: boolean;
  /** The teacher who is in the class now. */
  teacher: Person | undefined;
  /** False again once the recording has been deleted. */
  isRecorded: boolean;
  /** Set while no recorder is recording a running class that has `isRecorded`. */
  isRecordingInterrupted: boolean;
  /** As `Session.viewerCode`, for a page that watches over WHEP. */
  viewerCode: string | undefined;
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
  body: BodyInit | null = null,
): Promise<Response> {
  const url = getApiUrl(gatewayUrl, `/v1/classes/${encodeURIComponent(className)}${path}`);
  if (classId !== undefined) url.searchParams.set("id", String(classId));
  return fetchAuthorized(url, tokens, { method, signal, body });
}

export async function downloadJson(options: ClassOptions, path: string, request?: RequestInit) {
  return JSON.parse(await (await downloadFile(options, path, request)).text());
}

/** Downloads from one gateway. That takes as long as the link needs, so the timeout restarts with each chunk. */
export async function downloadFile(options: ClassOptions, path: string, request: RequestInit = {}): Promise<Blob> {
  const gatewayUrl = await selectGateway(options);
  const controller = new AbortController();
  const abortDownload = () => controller.abort(new DOMException(`no data for ${FILE_TIMEOUT_MS} ms`, "TimeoutError"));
  let timer = setTimeout(abortDownload, FILE_TIMEOUT_MS);
  // Each chunk has its own probes, because a probe can wait behind a download that still makes progress.
  const awaitGateway = <T>(step: Promise<T>) =>
    runWhileResponsive(gatewayUrl, (signal) => {
      const forwardAbort = () => controller.abort(signal.reason);
      signal.addEventListener("abort", forwardAbort);
      return step.finally(() => signal.removeEventListener("abort", forwardAbort));
    });
  try {
    const { body, headers } = await awaitGateway(
      sendRequest({ ...options, gatewayUrl }, request.method ?? "GET", path, controller.signal, request.body),
    );
    const reader = body?.getReader();
    const readChunk = () => reader && awaitGateway(reader.read());
    const chunks: BlobPart[] = [];
    for (let chunk = await readChunk(); chunk?.value; chunk = await readChunk()) {
      chunks.push(chunk.value);
      clearTimeout(timer);
      timer = setTimeout(abortDownload, FILE_TIMEOUT_MS);
    }
    return new Blob(chunks, { type: headers.get("Content-Type") ?? "" });
  } finally {
    clearTimeout(timer);
  }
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
    isCanceled: reply.is_canceled ?? false,
    teacher: reply.teacher,
    isRecorded: Boolean(reply.is_recorded && !reply.is_recording_deleted),
    isRecordingInterrupted: reply.is_recording_interrupted ?? false,
    viewerCode: reply.viewer_code,
  };
}

/**
 * Ends the class for everyone. Only its teacher may call it, and repeating the call is safe.
 * With the `id` of a Session, it is refused once a newer teacher's session has taken over.
 */
export async function endClass(options: ClassOptions, sessionId?: string): Promise<void> {
  const gatewayUrl = await selectGateway(options);
  const query = sessionId ? `?session=${sessionId}` : "";
  await sendRequest({ ...options, gatewayUrl }, "DELETE", query, startTimeout(CHANGE_TIMEOUT_MS).signal);
}

/** Spreadsheets expect semicolons where the browser's language writes a decimal comma. */
function downloadCsv(options: ClassOptions, fileName: string): Promise<Blob> {
  const hasDecimalComma = new Intl.NumberFormat(navigator.language).format(0.5).includes(",");
  const path = `/${fileName}.csv?separator=${hasDecimalComma ? "semicolon" : "comma"}`;
  return downloadFile(options, path);
}

/** Returns the attendance and the scores as a CSV file. */
export async function fetchAttendance(options: ClassOptions): Promise<Blob> {
  return downloadCsv(options, "attendance");
}

/** Returns all written questions with their replies as a CSV file. Not for students. */
export async function fetchQuestionsCsv(options: ClassOptions): Promise<Blob> {
  return downloadCsv(options, "questions");
}

/** Returns all written questions. A student gets the own ones, and the code "refused" until the class has ended. */
export async function fetchQuestions(options: ClassOptions): Promise<Omit<QuestionEntry, "count">[]> {
  const reply = JSON.parse(await (await downloadFile(options, "/questions")).text());
  const questions = [];
  for (const { page_number, ...question } of reply.questions) questions.push({ ...question, pageNumber: page_number });
  return questions;
}

/** Returns the slides and strokes of an ended class as a PDF file. "shown" omits blank pages and those that students never saw. */
export async function fetchBoardPdf(options: ClassOptions, pages: "all" | "shown" = "all"): Promise<Blob> {
  return downloadFile(options, `/board.pdf?pages=${pages}`);
}

/** Returns why the class's WHIP encoder does not play. Rejects with the code "not_found" if the class has none. Not for students. */
export async function fetchEncoderProblems(options: ClassOptions): Promise<string[]> {
  return (await readClass(options, "/encoder", CHANGE_TIMEOUT_MS)).problems ?? [];
}

export interface EndedClass extends Pick<ClassInfo, "id" | "title" | "endedAt"> {
  /** Set if its files are no longer stored. */
  isDeleted: boolean;
  /** False again once the recording has been deleted. */
  isRecorded: boolean;
}

/** Returns up to 100 ended classes named `className`, the newest first. Pass `nextBefore` as `before` for the next ones. */
export async function fetchEndedClasses(
  options: ClassOptions,
  before = 0,
): Promise<{ classes: EndedClass[]; nextBefore: number | undefined }> {
  const readJson = async (gatewayUrl: string | URL, signal: AbortSignal) => {
    const url = getApiUrl(
      gatewayUrl,
      `/v1/ended-classes?name=${encodeURIComponent(options.className)}&before=${before}`,
    );
    return (await fetchAuthorized(url, options, { signal })).json();
  };
  const { reply } = await askAny(listGatewayUrls(options), readJson, startTimeout(CHANGE_TIMEOUT_MS));
  const classes: EndedClass[] = [];
  for (const { id, name, title = name, ended_at, is_deleted, recording = "deleted" } of reply.classes)
    classes.push({
      id,
      title,
      endedAt: ended_at && new Date(ended_at),
      isDeleted: is_deleted,
      isRecorded: recording !== "deleted",
    });
  return { classes, nextBefore: reply.next_before };
}
