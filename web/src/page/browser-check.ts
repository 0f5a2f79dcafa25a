/**
 * The entry point of the script that index.html inlines. It is compiled for far older browsers than the other scripts, so that
 * those can say why the page does not open.
 */

/** The English texts of "browser.unsupported" and "browser.tooOld", which build/main.ts defines. */
declare const OLD_BROWSER_TEXTS: [title: string, hint: string];

// `inset` dates from Chrome 87, and the dialog element from Firefox 98 and Safari 15.4 (docs/clients.md).
if ("HTMLDialogElement" in window && CSS.supports("inset", "0")) void import("./boot");
else {
  addEventListener("DOMContentLoaded", () => {
    const [title, hint] = [document.createElement("h1"), document.createElement("p")];
    [title.textContent, hint.textContent] = OLD_BROWSER_TEXTS;
    for (const element of [title, hint]) document.body.appendChild(element);
  });
}

export {};
