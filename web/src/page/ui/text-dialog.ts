/** The dialog in which a teacher or moderator writes a reply or an announcement. It keeps the text until that is saved. */

import { MAX_TEXT_LENGTH } from "../questions/view";
import { runBusy } from "./activation";
import { protectDraft, showDialog } from "./dialog";
import { createButton, createElement, setText } from "./dom";
import { getString } from "./strings";

export interface TextAction {
  label: string;
  /** Resolves with whether floor control has accepted the text. */
  sendText(text: string): Promise<boolean>;
}

export function showTextDialog(title: string, hint: string, initialText: string, actions: TextAction[]): void {
  const input = createElement("textarea", { rows: "4", dir: "auto", maxlength: String(MAX_TEXT_LENGTH) }, initialText);
  const errorText = createElement("p", { class: "error", role: "alert" });
  const buttons = actions.map(({ label, sendText }) => {
    const button: HTMLButtonElement = createButton("primary", label, async () => {
      if (await runBusy(button, () => sendText(input.value.trim()))) dialog.close();
      else setText(errorText, getString("question.notSent"));
    });
    return button;
  });
  const updateButtons = () => {
    for (const button of buttons) button.disabled = input.value.trim() === "";
  };
  input.oninput = updateButtons;
  updateButtons();
  const cancelButton = createButton("secondary", getString("cancel"), () => dialog.close());
  const dialog = showDialog(
    title,
    createElement(
      "label",
      { class: "editor-field" },
      createElement("span", { class: "user-text", dir: "auto" }, hint),
      input,
    ),
    errorText,
    createElement("div", { class: "buttons" }, cancelButton, ...buttons),
  );
  dialog.className = "editor";
  protectDraft(dialog);
}
