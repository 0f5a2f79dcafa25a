/** The messages between the page and its service worker. */

export type ServiceWorkerCommand =
  /** Keeps versioned assets for later visits, also offline ones. */
  | { type: "storeAssets"; urls: string[] }
  /** Asks for the reply "outdated" if the page came from the cache, and the gateway has another. */
  | { type: "checkPage" };

export type ServiceWorkerReply = "outdated";
