/** Shows one of several panels, with a count on each tab. */

import { createButton, createElement, setText } from "./dom";
import { formatNumber } from "./strings";

export class Tabs<Key extends string> {
  readonly element = createElement("div", { class: "tabs", role: "tablist" });
  handleSelect: (key: Key) => void = () => {};
  readonly #tabs = new Map<Key, { button: HTMLElement; badge: HTMLElement; panel: HTMLElement }>();

  constructor() {
    this.element.onkeydown = (event) => {
      const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
      if (step === undefined) return;
      // The same keys turn the board's pages.
      event.stopPropagation();
      const buttons = [...this.#tabs.values()].map(({ button }) => button);
      const index = buttons.indexOf(event.target as HTMLElement) + (document.dir === "rtl" ? -step : step);
      const next = buttons.at(index % buttons.length);
      next?.focus();
      next?.click();
    };
  }

  /** The first tab is selected. */
  addTab(key: Key, label: string, panel: HTMLElement): void {
    const button = createButton("tab", label, () => this.selectTab(key));
    const badge = button.appendChild(createElement("span", { class: "badge", hidden: "" }));
    button.id = `tab-${key}`;
    // After a click with a pointer, the arrow keys must still turn the board's pages.
    button.addEventListener("click", ({ detail }) => detail > 0 && button.blur());
    button.setAttribute("role", "tab");
    panel.setAttribute("role", "tabpanel");
    panel.setAttribute("aria-labelledby", button.id);
    this.element.append(button);
    this.#tabs.set(key, { button, badge, panel });
    this.selectTab([...this.#tabs.keys()][0] as Key);
  }

  selectTab(selected: Key): void {
    for (const [key, { button, panel }] of this.#tabs) {
      button.setAttribute("aria-selected", String(key === selected));
      button.tabIndex = key === selected ? 0 : -1;
      panel.hidden = key !== selected;
    }
    this.handleSelect(selected);
  }

  showCount(key: Key, count: number): void {
    const badge = this.#tabs.get(key)?.badge;
    if (badge === undefined) return;
    badge.hidden = count === 0;
    setText(badge, formatNumber(count));
  }
}
