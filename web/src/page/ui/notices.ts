/** The lines of text above the room's controls. */

import { deferActivation } from "./activation";
import { createButton, createElement } from "./dom";
import { getString } from "./strings";

const BRIEF_DURATION_MS = 8000;

export interface NoticeAction {
  label: string;
  handleClick(): void;
}

export class Notices {
  readonly element = createElement("div", { class: "notices", role: "alert" });
  /** Called when the notices have taken or freed space, which moves the controls above them. */
  handleResize: () => void = () => {};
  readonly #notices = new Map<string, HTMLElement>();

  /** Shows `text` in place of the notice with the same `key`. */
  show(key: string, text: string, ...actions: NoticeAction[]): HTMLElement {
    const previous = this.#notices.get(key);
    if (previous?.firstChild?.textContent === text) return previous;
    previous?.remove();
    const notice = createElement("p", { class: "notice", "data-key": key }, createElement("span", {}, text));
    for (const action of actions) notice.append(createButton("small", action.label, action.handleClick));
    this.#notices.set(key, notice);
    this.element.prepend(notice);
    this.#handleChange();
    return notice;
  }

  /** Shows `text` until the person dismisses it. */
  showMessage(key: string, text: string, ...actions: NoticeAction[]): void {
    this.show(key, text, ...actions, { label: getString("notice.dismiss"), handleClick: () => this.hide(key) });
  }

  showBriefly(key: string, text: string): void {
    this.hide(key);
    const notice = this.show(key, text);
    setTimeout(() => notice.isConnected && this.hide(key), BRIEF_DURATION_MS);
  }

  hide(key: string): void {
    this.#notices.get(key)?.remove();
    if (this.#notices.delete(key)) this.#handleChange();
  }

  #handleChange(): void {
    deferActivation(this.element);
    this.handleResize();
  }
}
