/** The screen after the class, or after this person's part in it. */

import type { EndReason } from "../lib";
import { createButton, createElement, setText } from "./dom";
import { createDownloadButton } from "./downloads";
import type { Link } from "./link";
import { showMessage } from "./lobby";
import { getString, isStringKey } from "./strings";

export type ExitReason = EndReason | "left" | "error";

export function showEnd(link: Link, reason: ExitReason): void {
  const elements: HTMLElement[] = [];
  if (reason !== "classEnded" && reason !== "banned")
    elements.push(createButton("primary", getString("ended.rejoin"), () => location.reload()));
  if (link.role !== "student") {
    const errorText = createElement("p", { class: "error", role: "alert" });
    const kinds = reason === "classEnded" ? (["attendance", "board"] as const) : (["attendance"] as const);
    const showError = (text: string) => setText(errorText, text);
    elements.push(...kinds.map((kind) => createDownloadButton(kind, "secondary", link, showError)), errorText);
  }
  const getText = (suffix: "" | "Hint") => {
    const roleKey = `ended.${link.role}.${reason}${suffix}`;
    return getString(isStringKey(roleKey) ? roleKey : `ended.${reason}${suffix}`);
  };
  showMessage(getText(""), getText("Hint"), ...elements);
}
