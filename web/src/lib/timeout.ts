/** Returns a controller that aborts with a TimeoutError after `timeoutMs`. AbortSignal.timeout is newer than some supported browsers. */
export function startTimeout(timeoutMs: number): AbortController {
  const controller = new AbortController();
  setTimeout(() => controller.abort(new DOMException(`no reply within ${timeoutMs} ms`, "TimeoutError")), timeoutMs);
  return controller;
}
