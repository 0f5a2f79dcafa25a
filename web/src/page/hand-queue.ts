/** The queue of raised hands. Only the rows in view are fetched and exist as elements, so its length costs nothing. */

import type { Answer, Person } from "../lib";
import { createButton, createElement, createIconButton, setText } from "./dom";
import { formatNumber, getString } from "./strings";

/** The height of `.hand` in pixels. */
const ROW_HEIGHT = 48;
const OVERSCAN_ROW_COUNT = 6;
/** Hands can be replaced without a change of their count. */
const REFRESH_INTERVAL_MS = 2000;
/** Each read is an entry in floor control's log, so a storm or a fast scroll causes few. */
const MIN_FETCH_INTERVAL_MS = 200;

export interface HandQueueActions {
  listHands(offset: number, after: number): Promise<Answer>;
  invite(person: Person): Promise<boolean>;
  lowerAll(): Promise<boolean>;
  showOptions(person: Person): void;
}

export class HandQueue {
  readonly element: HTMLElement;
  readonly #actions: HandQueueActions;
  readonly #countBadge = createElement("span", { id: "hand-count", class: "badge" });
  readonly #emptyText = createElement("p", { class: "empty" }, getString("hands.empty"));
  readonly #list = createElement("ol");
  readonly #viewport = createElement("div", { class: "viewport" }, this.#list, this.#emptyText);
  readonly #lowerAllButton: HTMLButtonElement;
  /** By user. A row keeps its element when it moves, and with it the keyboard focus. */
  readonly #rows = new Map<string, HTMLElement>();
  #handCount = -1;
  #reportedCount = 0;
  #fetchedAtMs = 0;
  #isFetching = false;
  #isStale = false;

  constructor(actions: HandQueueActions) {
    this.#actions = actions;
    this.#lowerAllButton = createButton("quiet", getString("hands.lowerAll"), () =>
      actions.lowerAll().then(() => this.refresh()),
    );
    const title = createElement("h2", {}, getString("hands.title"), " ", this.#countBadge);
    this.element = createElement(
      "section",
      { class: "panel hands" },
      createElement("header", {}, title, this.#lowerAllButton),
      this.#viewport,
    );
    this.#viewport.onscroll = () => this.refresh();
    this.#setLength(0);
  }

  /** Takes the count of each status report. */
  setReportedCount(handCount: number): void {
    const isOld = handCount > 0 && performance.now() - this.#fetchedAtMs > REFRESH_INTERVAL_MS;
    if (handCount !== this.#reportedCount || isOld) void this.refresh();
    this.#reportedCount = handCount;
  }

  /** Reads the rows in view. Calls during a read cause one more. */
  async refresh(): Promise<void> {
    this.#isStale = true;
    if (this.#isFetching) return;
    this.#isFetching = true;
    while (this.#isStale) {
      this.#isStale = false;
      this.#fetchedAtMs = performance.now();
      // After a failure the rows stay, and the next refresh tries again.
      await this.#fetchVisibleRows().catch(() => {});
      await new Promise((resolve) =>
        setTimeout(resolve, this.#fetchedAtMs + MIN_FETCH_INTERVAL_MS - performance.now()),
      );
    }
    this.#isFetching = false;
  }

  async #fetchVisibleRows(): Promise<void> {
    const { scrollTop, clientHeight } = this.#viewport;
    const firstIndex = Math.max(Math.floor(scrollTop / ROW_HEIGHT) - OVERSCAN_ROW_COUNT, 0);
    const endIndex = Math.ceil((scrollTop + clientHeight) / ROW_HEIGHT) + OVERSCAN_ROW_COUNT;
    const hands: Person[] = [];
    for (let after = 0; ; ) {
      const answer = await this.#actions.listHands(after === 0 ? firstIndex : 0, after);
      if (answer.outcome !== "accepted") return;
      this.#setLength(answer.handCount);
      hands.push(...answer.hands);
      after = answer.nextAfter;
      if (after === 0 || firstIndex + hands.length >= endIndex) break;
    }
    // A hand that is raised again between two pages repeats its person.
    this.#renderRows(firstIndex, [...new Map(hands.map((person) => [person.user, person])).values()]);
  }

  #setLength(handCount: number): void {
    if (handCount === this.#handCount) return;
    this.#handCount = handCount;
    setText(this.#countBadge, formatNumber(handCount));
    this.#list.style.height = `${handCount * ROW_HEIGHT}px`;
    this.#emptyText.hidden = handCount > 0;
    this.#lowerAllButton.disabled = handCount === 0;
  }

  #renderRows(firstIndex: number, hands: Person[]): void {
    const users = new Set(hands.map(({ user }) => user));
    for (const [user, row] of this.#rows) {
      if (users.has(user)) continue;
      row.remove();
      this.#rows.delete(user);
    }
    for (const [index, person] of hands.entries()) {
      const row = this.#rows.get(person.user) ?? this.#createRow(person);
      const position = firstIndex + index + 1;
      row.style.top = `${(position - 1) * ROW_HEIGHT}px`;
      row.setAttribute("aria-posinset", String(position));
      row.setAttribute("aria-setsize", String(this.#handCount));
      setText(row.firstElementChild as Element, formatNumber(position));
      if (this.#list.children[index] !== row) this.#list.insertBefore(row, this.#list.children[index] ?? null);
    }
  }

  #createRow(person: Person): HTMLElement {
    const { name } = person;
    const inviteButton = createButton("small", getString("hands.invite"), async () => {
      // Disabling the button would take the keyboard focus from it.
      if (inviteButton.getAttribute("aria-busy") === "true") return;
      inviteButton.setAttribute("aria-busy", "true");
      await this.#actions.invite(person);
      await this.refresh();
      inviteButton.removeAttribute("aria-busy");
    });
    inviteButton.setAttribute("aria-label", getString("hands.inviteName", { name }));
    const row = createElement(
      "li",
      { class: "hand" },
      createElement("span", { class: "position" }),
      createElement("span", { class: "name" }, createElement("bdi", {}, name)),
      inviteButton,
      createIconButton("more", getString("person.options", { name }), () => this.#actions.showOptions(person)),
    );
    this.#rows.set(person.user, row);
    return row;
  }
}
