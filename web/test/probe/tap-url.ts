/** The URL of the probe's AudioWorklet module. The service worker serves a cached asset only if its URL has the `v` parameter. */
export const TAP_URL = "/test/tap.js?v=test";
