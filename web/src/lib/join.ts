/** The join request (docs/api.md), which exchanges a token for a ticket and a list of nodes. */

import type { NodeEndpoint, ParticipantConfig } from "../shared/messages";
import type { Role } from "../shared/types";
import { type Credentials, type Endpoint, findFingerprint } from "./sdp";

interface Reply {
  class: { name: string; id: number; shard: number; cores: number[]; start_unix_seconds: number };
  identity: { role: Role; user: string; name: string; session: string };
  ticket: string;
  ice_password: string;
  relays: NodeEndpoint[] | null;
  cores: NodeEndpoint[];
}

/** Everything that is needed to connect to any node of the class. */
export interface Admission {
  /** The ticket is bound to this certificate, so every connection presents it. */
  certificate: RTCCertificate;
  className: string;
  credentials: Credentials;
  endpoints: Map<number, Endpoint>;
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

/** Generates a certificate, and reads its fingerprint from an offer, which works in every browser. */
export async function generateCertificate(): Promise<{ certificate: RTCCertificate; fingerprint: string }> {
  const algorithm: EcKeyGenParams = { name: "ECDSA", namedCurve: "P-256" };
  const certificate = await RTCPeerConnection.generateCertificate(algorithm);
  const connection = new RTCPeerConnection({ certificates: [certificate] });
  try {
    connection.createDataChannel("fingerprint");
    return { certificate, fingerprint: findFingerprint((await connection.createOffer()).sdp ?? "") };
  } finally {
    connection.close();
  }
}

export async function requestAdmission(gatewayUrl: string | URL, token: string): Promise<Admission> {
  const { certificate, fingerprint } = await generateCertificate();
  const response = await fetch(new URL("/v1/join", gatewayUrl), {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ token, fingerprint }),
  });
  await checkResponse(response);
  const reply: Reply = await response.json();
  const relays = reply.relays ?? [];
  return {
    certificate,
    className: reply.class.name,
    credentials: { ticket: reply.ticket, password: reply.ice_password },
    endpoints: new Map([...relays, ...reply.cores].map((endpoint) => [endpoint.node, endpoint])),
    config: {
      classId: reply.class.id,
      shard: reply.class.shard,
      cores: reply.class.cores,
      startUnixSeconds: reply.class.start_unix_seconds,
      role: reply.identity.role,
      user: reply.identity.user,
      name: reply.identity.name,
      session: reply.identity.session,
      relays: relays.map((endpoint) => endpoint.node),
    },
  };
}
