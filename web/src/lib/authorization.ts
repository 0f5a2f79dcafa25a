/** The bearer token of a request about a class. */

import { checkResponse } from "./join";

export interface Tokens {
  /** A token of the class, or of an admin. */
  token: string;
  /** Sent if the gateway rejects `token`. A session's token can end before the link's, with the ticket key that signed it. */
  fallbackToken?: string;
}

/** Resolves with a successful response, and rejects with a JoinError after a refusal. */
export async function fetchAuthorized(
  url: URL,
  { token, fallbackToken }: Tokens,
  options: RequestInit,
): Promise<Response> {
  const sendRequest = (bearer: string) => fetch(url, { ...options, headers: { Authorization: `Bearer ${bearer}` } });
  let response = await sendRequest(token);
  if (response.status === 401 && fallbackToken !== undefined && fallbackToken !== token)
    response = await sendRequest(fallbackToken);
  await checkResponse(response);
  return response;
}
