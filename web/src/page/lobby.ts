/** The screens before and after the class. */

import { JoinError, type Role } from "../lib";
import type { CaptureDevices } from "./capture";
import { DeviceCheck } from "./device-check";
import { createButton, createElement, createIcon, setButtonText, setText, showScreen } from "./dom";
import { getErrorMessage, getString } from "./strings";

/** What the token says. It only selects the lobby; the servers verify it. */
export interface Claims {
  role: Role;
  name: string;
  className: string;
}

function createCard(title: string, ...children: HTMLElement[]): HTMLElement {
  const heading = createElement("h1", { tabindex: "-1" }, createElement("bdi", {}, title));
  return createElement(
    "div",
    { class: "card" },
    createElement("span", { class: "logo" }, createIcon("board")),
    heading,
    ...children,
  );
}

export function showMessage(title: string, hint: string, ...buttons: HTMLElement[]): void {
  const card = createCard(title, createElement("p", {}, hint), ...buttons);
  showScreen(createElement("main", { class: "lobby" }, card));
  card.querySelector("h1")?.focus();
}

export function describeJoinError(error: unknown): string {
  const code = error instanceof JoinError ? error.code : "";
  if (code === "invalid_token" || code === "not_found" || code === "forbidden") return getString(`error.${code}`);
  return getString("error.other", { detail: getErrorMessage(error) });
}

/** `enterClass` runs inside the tap, and replaces the screen unless it rejects. */
export function showLobby(
  claims: Claims,
  devices: CaptureDevices,
  enterClass: (isSavingData: boolean) => Promise<void>,
): void {
  const check = claims.role === "teacher" ? new DeviceCheck(devices, claims.name) : undefined;
  const dataSaver = createElement("input", { type: "checkbox" });
  dataSaver.checked = (navigator as { connection?: { saveData?: boolean } }).connection?.saveData ?? false;
  const dataSaverText = createElement(
    "span",
    {},
    getString("dataSaver"),
    createElement("small", {}, getString("dataSaver.hint")),
  );
  const errorText = createElement("p", { id: "error", class: "error", role: "alert" });
  const joinLabel = getString(check ? "lobby.start" : "lobby.join");
  const joinButton = createButton("primary", joinLabel, async () => {
    if (joinButton.getAttribute("aria-busy") === "true") return;
    joinButton.setAttribute("aria-busy", "true");
    setButtonText(joinButton, getString("lobby.joining"));
    setText(errorText, "");
    try {
      await enterClass(dataSaver.checked);
      check?.close();
    } catch (error) {
      setText(errorText, describeJoinError(error));
      joinButton.removeAttribute("aria-busy");
      setButtonText(joinButton, joinLabel);
    }
  });
  joinButton.id = "join";
  const card = createCard(
    claims.className || getString("title"),
    createElement("p", { class: "greeting" }, claims.name && getString("lobby.greeting", { name: claims.name })),
    createElement("p", {}, getString(`lobby.${claims.role}Hint`)),
    check?.form ?? createElement("label", { class: "option" }, dataSaver, dataSaverText),
    errorText,
    joinButton,
  );
  showScreen(
    createElement(
      "main",
      { class: check ? "lobby with-preview" : "lobby" },
      ...(check ? [check.preview.element] : []),
      card,
    ),
  );
}
