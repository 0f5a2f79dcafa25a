/** Modal dialogs, which precede whatever cannot be undone. */

import { createButton, createElement } from "./dom";
import { getString } from "./strings";

/** Shows a dialog that removes itself when it closes. Its first control gets the keyboard focus. */
export function showDialog(title: string, ...children: HTMLElement[]): HTMLDialogElement {
  const heading = createElement("h2", { id: "dialog-title" }, createElement("bdi", {}, title));
  const dialog = createElement("dialog", { "aria-labelledby": heading.id }, heading, ...children);
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** Resolves with the key in `labels` of the action that the person chose, or with undefined. All but `primaryKey` are shown as dangerous. */
export function chooseAction<Key extends string>(
  title: string,
  hint: string,
  labels: Record<Key, string>,
  primaryKey?: NoInfer<Key>,
): Promise<Key | undefined> {
  const getStyle = (key: string) => (key === primaryKey ? "primary" : "danger");
  const buttons = createElement(
    "div",
    { class: "buttons" },
    createButton("secondary", getString("cancel"), () => dialog.close()),
    ...Object.entries<string>(labels).map(([key, label]) =>
      createButton(getStyle(key), label, () => dialog.close(key)),
    ),
  );
  const dialog = showDialog(title, createElement("p", { class: "user-text", dir: "auto" }, hint), buttons);
  return new Promise((resolve) =>
    dialog.addEventListener("close", () => resolve((dialog.returnValue || undefined) as Key | undefined)),
  );
}

/** Asks before Escape discards what has been typed into `dialog`. A browser can refuse to keep it open, so it is opened again. */
export function protectDraft(dialog: HTMLDialogElement): void {
  let hasDraft = false;
  dialog.addEventListener("input", () => (hasDraft = true));
  dialog.addEventListener("cancel", async () => {
    if (!hasDraft) return;
    await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
    if (await confirmAction(getString("draft.title"), getString("draft.hint"), getString("draft.discard"))) return;
    document.body.append(dialog);
    dialog.showModal();
  });
}

export async function confirmAction(
  title: string,
  hint: string,
  label: string,
  style: "primary" | "danger" = "danger",
): Promise<boolean> {
  return (
    (await chooseAction(title, hint, { confirm: label }, style === "primary" ? "confirm" : undefined)) !== undefined
  );
}
