/** Builds a node's SDP answer locally, so that connecting needs no signalling. */

import { NODE_SSRC } from "../shared/generated";

/** A node's media endpoint. */
export interface Endpoint {
  /** An IP literal and a UDP port, such as "192.0.2.1:7000" or "[2001:db8::1]:7000". */
  address: string;
  /** The address of ICE-TCP, which the browser uses if UDP is blocked. */
  tcp_address?: string;
  /** An address for UDP and ICE-TCP in the other IP family. */
  second_address?: string;
  /** An address to which the node may have moved, which the browser checks in the same dial. */
  alternateAddress?: string | undefined;
  /** The SHA-256 digest of the node's DTLS certificate, as colon-separated hexadecimal bytes. */
  fingerprint: string;
}

/** The ICE credentials of a node, which are the same for every node of the cluster. */
export interface Credentials {
  ticket: string;
  password: string;
  /** Makes the node the DTLS client, which saves a round trip. It then sends its flights only on the first path that reaches it. */
  isNodeActive?: boolean;
}

/** The duration of a carrier frame in milliseconds, the shortest that browsers support. Each frame can carry one datagram. */
const PACKET_TIME_MS = 10;
const UDP_PRIORITY = 2130706431;
const TCP_PRIORITY = 1518280447;

/** Returns the first capture group of `pattern` in `sdp`. */
function findValue(sdp: string, pattern: RegExp): string {
  const value = pattern.exec(sdp)?.[1];
  if (value === undefined) throw new Error(`the browser's SDP offer has no match for ${pattern}`);
  return value;
}

/** Returns the SHA-256 fingerprint of the certificate in `offer`. */
export function findFingerprint(offer: string): string {
  return findValue(offer, /^a=fingerprint:sha-256 (\S+)/im);
}

/** Returns the IP and port of `address`, as they appear in a candidate. */
function formatAddress(address: string): string {
  const portIndex = address.lastIndexOf(":");
  return `${address.slice(0, portIndex).replace(/[[\]]/g, "")} ${address.slice(portIndex + 1)}`;
}

/**
 * Returns the answer to `offer`, which has an audio section, an inactive video section, and an audio
 * section for each further RTP sender. It negotiates no header extension, so that the RTP header has 12
 * bytes in both directions.
 */
export function buildAnswer(offer: string, endpoint: Endpoint, credentials: Credentials): string {
  const mids = Array.from(offer.matchAll(/^a=mid:(\S+)/gm), (match) => match[1]);
  const [audioMid, videoMid, ...extraMids] = mids;
  const opusType = findValue(offer, /^a=rtpmap:(\d+) opus\/48000/im);
  const vp8Type = findValue(offer, /^a=rtpmap:(\d+) VP8\/90000/im);
  const transportLines = [
    "c=IN IP4 0.0.0.0",
    `a=ice-ufrag:${credentials.ticket}`,
    `a=ice-pwd:${credentials.password}${credentials.isNodeActive ? "/active" : ""}`,
    `a=fingerprint:sha-256 ${endpoint.fingerprint}`,
    `a=setup:${credentials.isNodeActive ? "active" : "passive"}`,
    "a=rtcp-mux",
  ];
  const audioLines = [
    `m=audio 9 UDP/TLS/RTP/SAVPF ${opusType}`,
    ...transportLines,
    `a=rtpmap:${opusType} opus/48000/2`,
    // The encoder's output is discarded, so it runs at its lowest rate and bandwidth.
    `a=fmtp:${opusType} minptime=${PACKET_TIME_MS};ptime=${PACKET_TIME_MS};maxaveragebitrate=6000;maxplaybackrate=8000`,
    `a=ptime:${PACKET_TIME_MS}`,
  ];
  const candidates = [`a=candidate:1 1 udp ${UDP_PRIORITY} ${formatAddress(endpoint.address)} typ host`];
  if (endpoint.tcp_address) {
    candidates.push(
      `a=candidate:2 1 tcp ${TCP_PRIORITY} ${formatAddress(endpoint.tcp_address)} typ host tcptype passive`,
    );
  }
  for (const [index, address] of [endpoint.second_address, endpoint.alternateAddress].entries()) {
    if (!address) continue;
    const [target, penalty] = [formatAddress(address), 256 * (index + 1)];
    candidates.push(
      `a=candidate:${2 * index + 3} 1 udp ${UDP_PRIORITY - penalty} ${target} typ host`,
      `a=candidate:${2 * index + 4} 1 tcp ${TCP_PRIORITY - penalty} ${target} typ host tcptype passive`,
    );
  }
  return [
    "v=0",
    "o=- 0 0 IN IP4 0.0.0.0",
    "s=-",
    "t=0 0",
    "a=ice-lite",
    `a=group:BUNDLE ${mids.join(" ")}`,
    ...audioLines,
    `a=mid:${audioMid}`,
    ...candidates,
    "a=end-of-candidates",
    "a=sendrecv",
    `a=ssrc:${NODE_SSRC} cname:classroom`,
    `m=video 9 UDP/TLS/RTP/SAVPF ${vp8Type}`,
    ...transportLines,
    `a=mid:${videoMid}`,
    "a=inactive",
    `a=rtpmap:${vp8Type} VP8/90000`,
    ...extraMids.flatMap((mid) => [...audioLines, `a=mid:${mid}`, "a=recvonly"]),
    "",
  ].join("\r\n");
}
