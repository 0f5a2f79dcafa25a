/** The list of a link's downloads, for a page that no gateway serves. */

import { getLinkFragment, type Link } from "../page/link";
import { createElement } from "../page/ui/dom";
import { formatTime, getString } from "../page/ui/strings";
import { DownloadStore } from "./download-store";
import { getReplayString } from "./strings";
import type { Manifest } from "./timeline";

export function createDownloadList(manifests: Manifest[]): HTMLElement {
  const rows = manifests.map(({ name, id, title, start }) =>
    createElement(
      "li",
      {},
      createElement("h3", { dir: "auto" }, title),
      createElement("p", {}, start === undefined ? "" : formatTime(new Date(start))),
      createElement("a", { href: getLinkFragment({ class: name, recording: id }) }, getString("recording.watch")),
    ),
  );
  return createElement("ul", { id: "downloaded-lessons", class: "class-list" }, ...rows);
}

export function appendDownloads(card: HTMLElement, manifests: Manifest[]): void {
  if (manifests.length > 0)
    card.append(createElement("p", {}, getReplayString("download.select")), createDownloadList(manifests));
}

export function listDownloads(link: Link): Promise<Manifest[]> {
  return new DownloadStore(link).listManifests();
}
