/** Sends a student's quality records to a gateway, at the times that the gateways choose (docs/quality.md). */

import type { Lifecycle } from "../shared/lifecycle";
import type { SessionEvent } from "../shared/types";
import { fetchAuthorized, type Tokens } from "./authorization";
import { type Gateways, listGatewayUrls } from "./gateways";
import { getApiUrl, isFinalError, JOIN_TIMEOUT_MS } from "./join";
import { QualityMeter } from "./quality-meter";
import { startTimeout } from "./timeout";

/**
 * The first report uses the connection of the join. A page that reaches no relay sends it within twice FIRST_REPORT_MS. The others
 * spread theirs over a further FIRST_SPREAD_MS, because a gateway is busiest while a class joins.
 */
const FIRST_REPORT_MS = 7000;
const FIRST_SPREAD_MS = 40_000;
/** The wait after a failure doubles between these bounds. */
const MIN_RETRY_MS = 15_000;
const MAX_RETRY_MS = 300_000;
/** A gateway that asks for a longer interval has a large audience, whose last reports are spread over this time. */
const CLASS_END_SPREAD_MS = 60_000;

export interface ReportTarget {
  gateways: Gateways;
  getTokens(): Tokens;
  className: string;
  /** Returns 0 for the newest class with the name. */
  getClassId(): number;
  /** As `Session.id`. Without one, the gateway that gets a report stores it. */
  session?: string;
}

/** Reports whether a page in `state` receives the class. */
export function isReceiving(state: Lifecycle["state"]): boolean {
  return state === "waiting" || state === "live" || state === "away";
}

export class QualityReporter {
  readonly meter = new QualityMeter(Date.now());
  readonly #target: Required<ReportTarget>;
  #timer: ReturnType<typeof setTimeout>;
  #intervalMs = 0;
  /** Counts the failures, each of which moves the reports to the next gateway. */
  #gatewayIndex = 0;
  #isReceiving = false;
  #isClosed = false;

  constructor(target: ReportTarget) {
    // The lowest 16 bits of a session name the gateway that keeps its records.
    this.#target = { session: String(65_536 * Math.floor(Math.random() * 2 ** 32)), ...target };
    const scheduleFirstReport = () => {
      const waitMs = this.meter.hasReceived() ? FIRST_SPREAD_MS * Math.random() : 0;
      this.#timer = setTimeout(() => void this.#sendAndRepeat(), waitMs);
    };
    this.#timer = setTimeout(scheduleFirstReport, FIRST_REPORT_MS * (1 + Math.random()));
  }

  /** Measures a session's events. */
  handleEvent(event: SessionEvent): void {
    if (event.type === "lifecycle") this.#isReceiving = isReceiving(event.state);
    else if (event.type === "status") this.meter.addSample(Date.now(), { ...event, isReceiving: this.#isReceiving });
    else if (event.type === "picture" && event.slot === 0)
      this.meter.addPicture(Date.now(), event.layer, event.isScreen);
    else if (event.type === "connectionFailure") this.meter.addFailure(Date.now(), event.reason);
  }

  /** Sends the last report. `isShared` says that the whole audience closes at this moment. */
  close(isShared = false): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    clearTimeout(this.#timer);
    const sendLastReport = () => {
      clearTimeout(this.#timer);
      removeEventListener("pagehide", sendLastReport);
      // The second attempt goes to the next gateway, if the page is still open.
      this.#sendReport()
        .catch(() => this.#sendReport())
        .catch(() => {});
    };
    if (isShared && this.#intervalMs > CLASS_END_SPREAD_MS) {
      this.#timer = setTimeout(sendLastReport, CLASS_END_SPREAD_MS * Math.random());
      addEventListener("pagehide", sendLastReport);
    } else sendLastReport();
  }

  async #sendAndRepeat(retryMs = MIN_RETRY_MS): Promise<void> {
    const isSent = await this.#sendReport().then(
      () => true,
      () => false,
    );
    if (this.#isClosed) return;
    const intervalMs = Math.max(this.#intervalMs, isSent ? MIN_RETRY_MS : retryMs * (1 + Math.random() / 2));
    const nextRetryMs = isSent ? MIN_RETRY_MS : Math.min(2 * retryMs, MAX_RETRY_MS);
    this.#timer = setTimeout(() => void this.#sendAndRepeat(nextRetryMs), intervalMs);
  }

  async #sendReport(): Promise<void> {
    const minutes = this.meter.listUnstoredMinutes();
    if (minutes.length === 0) return;
    const { gateways, className, getClassId, session } = this.#target;
    const urls = listGatewayUrls(gateways);
    const path = `/v1/classes/${encodeURIComponent(className)}/quality?id=${getClassId()}`;
    try {
      const url = getApiUrl(urls[this.#gatewayIndex % urls.length] ?? gateways.gatewayUrl, path);
      const response = await fetchAuthorized(url, this.#target.getTokens(), {
        method: "POST",
        body: JSON.stringify({ session, sent_at: Math.floor(Date.now() / 1000), minutes }),
        keepalive: true,
        signal: startTimeout(JOIN_TIMEOUT_MS).signal,
      });
      const receipt: { next_report_seconds: number } = await response.json();
      this.#intervalMs = 1000 * receipt.next_report_seconds;
      this.meter.markStored(minutes);
    } catch (error) {
      // Every gateway would refuse these minutes again, and with them the later ones.
      if (isFinalError(error)) this.meter.markStored(minutes);
      else this.#gatewayIndex++;
      throw error;
    }
  }
}
