/** Decides when a connection also goes through the gateways' TURN servers, which a network that passes only TLS on port 443 needs. */

/**
 * How long a dial tries only direct paths. At 40% loss each way, the connectivity checks of that time all fail once in 7,500 dials.
 * Using TURN from the start would cost the gateways two TLS connections for every dial of every student.
 */
export const TURN_DELAY_MS = 1000;

/** Bounds the time for which a dial without an allocation delays the next dial's. */
export const ALLOCATION_TIMEOUT_MS = 2000;
/** After its allocation, a dial gets this long for the node's answer, which usually makes further dials unnecessary. */
const ANSWER_DELAY_MS = 200;

/** Resolves with true shortly after `connection` has got a TURN allocation, and with false if it has none in time. */
export function waitForAllocation(connection: RTCPeerConnection): Promise<boolean> {
  return new Promise((resolve) => {
    const timerId = setTimeout(resolve, ALLOCATION_TIMEOUT_MS, false);
    connection.addEventListener("icecandidate", ({ candidate }) => {
      if (!candidate?.candidate.includes(" typ relay")) return;
      clearTimeout(timerId);
      setTimeout(resolve, ANSWER_DELAY_MS, true);
    });
  });
}

/** Resolves with whether the selected path of `connection` avoids every TURN server. */
export async function isDirect(connection: RTCPeerConnection): Promise<boolean> {
  const report = await connection.getStats().catch(() => undefined);
  let hasDirectPath = false;
  report?.forEach((pair) => {
    if (pair.type !== "candidate-pair" || pair.state !== "succeeded") return;
    const local = report.get(pair.localCandidateId);
    hasDirectPath ||= local?.candidateType !== "relay" && local?.relayProtocol === undefined;
  });
  return hasDirectPath;
}

/**
 * Returns the two servers of `urls` that a new connection tries at once, the preferred one first, so that a dead or full server costs no
 * time. `preferredUrls` has the preferred server of each other connection. A standby therefore avoids the server of the active
 * connection, and survives its failure. `failureCount` is the number of dials that have got no allocation, and rotates the second.
 */
export function selectTurnUrls(urls: string[], preferredUrls: (string | undefined)[], failureCount: number): string[] {
  const [nearest, ...others] = urls;
  const other = others[failureCount % others.length];
  if (nearest === undefined || other === undefined) return urls;
  const countUses = (url: string) => preferredUrls.filter((preferred) => preferred === url).length;
  return countUses(nearest) > countUses(other) ? [other, nearest] : [nearest, other];
}

/** Returns the servers in the Link header of a WHEP answer (RFC 9725, section 4.6), as a gateway writes it. */
export function parseIceServers(header: string | null): RTCIceServer[] {
  const links = (header ?? "").matchAll(/<([^>]+)>; rel="ice-server"; username="([^"]+)"; credential="([^"]+)"/g);
  return Array.from(links, ([, urls = "", username = "", credential = ""]) => ({ urls, username, credential }));
}
