/** The bearer token of a request about a class. */

import { checkResponse } from "./join";

export interface Tokens {
  /** A token of the class, or of an admin. */
  token: string;
  /** Sent if the gateway rejects `token`. A session's token can end before the link's, with the ticket key that signed it. */
  fallbackToken?: string;
}

/** The mean waits before each repetition of a read that a busy gateway has refused. */
const RETRY_DELAYS_MS = [1000, 2000, 4000, 8000];

/** Resolves with a successful response, and rejects with a JoinError after a refusal. */
export async function fetchAuthorized(
  url: URL,
  { token, fallbackToken }: Tokens,
  options: RequestInit,
): Promise<Response> {
  const sendRequest = async (bearer: string) => {
    for (let attempt = 0; ; attempt++) {
      const response = await fetch(url, { ...options, headers: { Authorization: `Bearer ${bearer}` } });
      const delayMs = RETRY_DELAYS_MS[attempt];
      if (response.status !== 429 || (options.method ?? "GET") !== "GET" || delayMs === undefined) return response;
      await new Promise((resolve) => setTimeout(resolve, delayMs * (0.5 + Math.random())));
    }
  };
  let response = await sendRequest(token);
  if (response.status === 401 && fallbackToken !== undefined && fallbackToken !== token)
    response = await sendRequest(fallbackToken);
  await checkResponse(response);
  return response;
}
