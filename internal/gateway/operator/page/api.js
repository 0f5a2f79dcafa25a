const requestTimeoutMs = 8000;

/** Resolves with the reply to a GET request with the stored token. The error of a refusal has its HTTP status. */
export async function callAPI(path, timeoutMs = requestTimeoutMs) {
  // fetch throws on a header that is not Latin-1. Escaped, such a token gets the gateway's refusal like any other wrong one.
  const token = encodeURIComponent(sessionStorage.getItem("token"));
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(timeoutMs),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), { status: response.status });
  return body;
}
