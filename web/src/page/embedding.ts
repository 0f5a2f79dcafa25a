/** Explains a denial that comes from the page that embeds this one. */

interface PolicyDocument {
  featurePolicy?: { allowsFeature(feature: string): boolean };
}

/** Returns whether this page's iframe may lack `feature` in its `allow` attribute. Only Chromium can tell for certain. */
export function mayLackPermission(feature: "camera" | "microphone" | "display-capture"): boolean {
  return window.top !== window && !(document as PolicyDocument).featurePolicy?.allowsFeature(feature);
}
