/** What the page knows about the site that embeds it or links to it. */

interface PolicyDocument {
  featurePolicy?: { allowsFeature(feature: string): boolean };
}

/** Returns whether this page's iframe may lack `feature` in its `allow` attribute. Only Chromium can tell for certain. */
export function mayLackPermission(feature: "camera" | "microphone" | "display-capture"): boolean {
  return window.top !== window && !(document as PolicyDocument).featurePolicy?.allowsFeature(feature);
}

/** Returns the cluster file's `allowed_origins`. */
export function listAllowedOrigins(): string[] {
  return document.documentElement.dataset.allowedOrigins?.split(" ").map((url) => new URL(url).origin) ?? [];
}

/** Returns the join link's `return_url` if it has an allowed origin. Anyone can write a link, so another could be a fake site. */
export function findReturnUrl(): string | undefined {
  const url = new URLSearchParams(location.hash.slice(1)).get("return_url") ?? "";
  const { origin, protocol } = Object.assign(document.createElement("a"), { href: url });
  return url && protocol.startsWith("http") && listAllowedOrigins().includes(origin) ? url : undefined;
}
