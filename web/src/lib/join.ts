/** The join request (docs/api.md), which exchanges a token for a ticket and a list of nodes. */

import type { NodeEndpoint, ParticipantConfig } from "../shared/messages";
import type { Role } from "../shared/types";
import { type Credentials, type Endpoint, findFingerprint } from "./sdp";
import { startTimeout } from "./timeout";

interface Reply {
  class: {
    name: string;
    id: number;
    is_recorded?: boolean;
    log_epoch?: number;
    shard: number;
    cores: number[];
    start_unix_seconds: number;
    scheduled_start?: string;
    max_video_layer?: number;
  };
  identity: { role: Role; user: string; name: string; session: string };
  ticket: string;
  ice_password: string;
  session_token?: string;
  viewer_code?: string;
  rejoin_proof?: string;
  request_key?: string;
  provisional?: boolean;
  relays: NodeEndpoint[] | null;
  cores: NodeEndpoint[];
  turn_urls?: string[];
}

/** Everything that is needed to connect to any node of the class. */
export interface Admission {
  /** The gateway that answered. */
  gatewayUrl: string | URL;
  /** The ticket is bound to this certificate, so every connection presents it. */
  certificate: RTCCertificate;
  className: string;
  isRecorded: boolean;
  /** For HTTP requests about the class. */
  token: string;
  replayToken?: string | undefined;
  viewerCode?: string | undefined;
  rejoinProof?: string | undefined;
  credentials: Credentials;
  endpoints: Map<number, Endpoint>;
  /** The TURN servers that accept `credentials`. */
  turnUrls: string[];
  config: Omit<ParticipantConfig, "video">;
}

/** The gateway's refusal of a join request or an upload. */
export class JoinError extends Error {
  override readonly name = "JoinError";
  /** The API's error code, such as "invalid_token". */
  readonly code: string;

  constructor(code: string, message: string) {
    super(message);
    this.code = code;
  }
}

/** Throws a JoinError unless the gateway's `response` is a success. */
export async function checkResponse(response: Response): Promise<void> {
  if (response.ok) return;
  // A proxy in front of the gateway may answer with another format.
  const body: { code?: string; message?: string } = await response.json().catch(() => ({}));
  throw new JoinError(body.code ?? "unavailable", body.message ?? `the gateway answered HTTP ${response.status}`);
}

/** What a ticket is bound to. */
export interface ClientCertificate {
  certificate: RTCCertificate;
  fingerprint: string;
}

export async function generateCertificate(): Promise<ClientCertificate> {
  const algorithm: EcKeyGenParams = { name: "ECDSA", namedCurve: "P-256" };
  const certificate = await RTCPeerConnection.generateCertificate(algorithm);
  const fingerprint = certificate.getFingerprints?.().find(({ algorithm }) => algorithm === "sha-256")?.value;
  if (fingerprint !== undefined) return { certificate, fingerprint: fingerprint.toUpperCase() };
  // Firefox reveals the fingerprint only in an offer.
  const connection = new RTCPeerConnection({ certificates: [certificate] });
  try {
    connection.createDataChannel("fingerprint");
    return { certificate, fingerprint: findFingerprint((await connection.createOffer()).sdp ?? "") };
  } finally {
    connection.close();
  }
}

/** Times the number of unanswered requests, the wait before the next gateway is asked too, as in Go's `api.JoinAny`. */
const HEDGE_DELAY_MS = 300;

/** Bounds the wait for the other gateways after a provisional reply. */
const CONFIRMATION_TIMEOUT_MS = 1000;

/** Exceeds a gateway's own wait for floor control, and a TLS handshake at 40% loss. */
export const JOIN_TIMEOUT_MS = 20_000;

/** The codes of refusals that another gateway may not share. */
const TRANSIENT_CODES = ["unavailable", "internal", "rate_limited"];

/** Reports whether every gateway would answer with `error`. */
export function isFinalError(error: unknown): error is JoinError {
  return error instanceof JoinError && !TRANSIENT_CODES.includes(error.code);
}

/** Returns the URL of the API's `path`, below any path that `gatewayUrl` has. */
export function getApiUrl(gatewayUrl: string | URL, path: string): URL {
  const { origin, pathname } = new URL(gatewayUrl);
  return new URL(origin + pathname.replace(/\/$/, "") + path);
}

/** Asks the next gateway when one fails or is slow, because a dead machine gives no error. */
export async function askAny<Result>(
  gatewayUrls: readonly (string | URL)[],
  askGateway: (gatewayUrl: string | URL, signal: AbortSignal) => Promise<Result>,
  controller: AbortController,
): Promise<{ gatewayUrl: string | URL; reply: Result }> {
  type Attempt = { gatewayUrl: string | URL } & ({ reply: Result } | { error: unknown });
  const startAttempt = (gatewayUrl: string | URL): Promise<Attempt> =>
    askGateway(gatewayUrl, controller.signal).then(
      (reply) => ({ gatewayUrl, reply }),
      (error) => ({ gatewayUrl, error }),
    );
  const remainingUrls = [...new Set(gatewayUrls)];
  const attempts = new Map<string | URL, Promise<Attempt>>();
  let failure: unknown;
  try {
    while (remainingUrls.length + attempts.size > 0) {
      const url = remainingUrls.shift();
      if (url !== undefined) attempts.set(url, startAttempt(url));
      const hedge = new Promise<undefined>((resolve) => {
        if (remainingUrls.length > 0) setTimeout(resolve, HEDGE_DELAY_MS * attempts.size, undefined);
      });
      const result = await Promise.race([...attempts.values(), hedge]);
      if (result === undefined) continue;
      if ("reply" in result) return result;
      if (isFinalError(result.error)) throw result.error;
      attempts.delete(result.gatewayUrl);
      // A gateway's own message says more than a network error.
      if (!(failure instanceof JoinError)) failure = result.error;
    }
    throw failure;
  } finally {
    controller.abort();
  }
}

/** Returns a provisional reply only if no other kind follows, and never one of `rolledBackEpoch`. */
export async function joinAny(
  gatewayUrls: readonly (string | URL)[],
  body: string,
  controller = new AbortController(),
  rolledBackEpoch?: number,
): Promise<{ gatewayUrl: string | URL; reply: Reply }> {
  let provisional: { gatewayUrl: string | URL; reply: Reply; epoch: number } | undefined;
  const sendJoin = async (gatewayUrl: string | URL, signal: AbortSignal) => {
    const headers = { "Content-Type": "application/json" };
    const response = await fetch(getApiUrl(gatewayUrl, "/v1/join"), { method: "POST", headers, body, signal });
    await checkResponse(response);
    const reply: Reply = await response.json();
    if (!reply.provisional) return reply;
    const epoch = reply.class.log_epoch ?? 0;
    if (epoch !== rolledBackEpoch && epoch > (provisional?.epoch ?? -1)) {
      provisional = { gatewayUrl, reply, epoch };
      setTimeout(() => controller.abort(), CONFIRMATION_TIMEOUT_MS);
    }
    throw new JoinError("unavailable", "the gateway does not reach floor control");
  };
  try {
    return await askAny(gatewayUrls, sendJoin, controller);
  } catch (error) {
    // Only floor control says that no class runs, whereas one gateway may lack a token's key.
    if (provisional === undefined || (error instanceof JoinError && error.code === "not_found")) throw error;
    return provisional;
  }
}

export async function requestAdmission(
  gatewayUrls: readonly (string | URL)[],
  token: string,
  { certificate, fingerprint }: ClientCertificate,
  rolledBackSession?: { getTicket(): string; getRejoinProof(): string | undefined; logEpoch: number },
  { isTablet, className }: { isTablet?: boolean | undefined; className?: string | undefined } = {},
): Promise<Admission> {
  const { gatewayUrl, reply } = await joinAny(
    gatewayUrls,
    JSON.stringify({
      token,
      class: className || undefined,
      fingerprint,
      rejoin_ticket: rolledBackSession?.getTicket(),
      rejoin_proof: rolledBackSession?.getRejoinProof(),
      is_tablet: isTablet || undefined,
    }),
    startTimeout(JOIN_TIMEOUT_MS),
    rolledBackSession?.logEpoch,
  );
  const relays = reply.relays ?? [];
  const isStudent = reply.identity.role === "student";
  return {
    gatewayUrl,
    certificate,
    className: reply.class.name,
    isRecorded: reply.class.is_recorded ?? false,
    token: isStudent ? token : (reply.session_token ?? token),
    replayToken: isStudent ? reply.session_token : undefined,
    viewerCode: reply.viewer_code,
    rejoinProof: reply.rejoin_proof,
    credentials: { ticket: reply.ticket, password: reply.ice_password },
    endpoints: new Map([...relays, ...reply.cores].map((endpoint) => [endpoint.node, endpoint])),
    turnUrls: reply.turn_urls ?? [],
    config: {
      classId: reply.class.id,
      logEpoch: reply.class.log_epoch ?? 0,
      shard: reply.class.shard,
      cores: reply.class.cores,
      startUnixSeconds: reply.class.start_unix_seconds,
      isScheduled: reply.class.scheduled_start !== undefined,
      maxLayerCount: (reply.class.max_video_layer ?? -1) + 1,
      requestKey: reply.request_key ?? "",
      role: reply.identity.role,
      user: reply.identity.user,
      name: reply.identity.name,
      session: reply.identity.session,
      relays: relays.map(({ node, domain = 0 }) => ({ node, domain })),
    },
  };
}
