/** Adds a style sheet to the document, and resolves once it applies. */
export function loadStyleSheet(href: string): Promise<unknown> {
  const link = Object.assign(document.createElement("link"), { rel: "stylesheet", href });
  return new Promise((resolve, reject) => {
    link.onload = resolve;
    link.onerror = () => reject(new TypeError(`the style sheet ${href} failed to load`));
    document.head.append(link);
  });
}
