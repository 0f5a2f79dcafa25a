/** The queue of raised hands. Only the rows in view are fetched and exist as elements, so its length costs nothing. */

import type { Answer, ListedPerson } from "../../lib";
import { runBusy, SteadyList } from "../ui/activation";
import { createButton, createElement, setText } from "../ui/dom";
import { formatNumber, getString } from "../ui/strings";
import { createPersonButtons, type PersonActions } from "./person-actions";

/** The height of `.hand` in pixels. */
const ROW_HEIGHT = 48;
const OVERSCAN_ROW_COUNT = 6;
/** Hands can be replaced without a change of their count. */
const REFRESH_INTERVAL_MS = 2000;
/** Each read is an entry in floor control's log, so a storm or a fast scroll causes few. */
const MIN_FETCH_INTERVAL_MS = 200;

export interface HandQueueActions extends PersonActions {
  listHands(offset: number, after: number): Promise<Answer>;
  lowerAll(): Promise<unknown>;
  showMessage(text: string): void;
}

function describeHand({ linkQuality = "unknown", turnCount: count = 0 }: ListedPerson): string {
  const details = [
    linkQuality !== "unknown" && getString(`hands.link.${linkQuality}`),
    count > 0 && getString("hands.turns", { count }),
  ];
  return details.filter(Boolean).join(" · ");
}

export class HandQueue {
  readonly element: HTMLElement;
  readonly #actions: HandQueueActions;
  readonly #countBadge = createElement("span", { id: "hand-count", class: "badge" });
  readonly #emptyText = createElement("p", { class: "empty" }, getString("list.loading"));
  readonly #list = createElement("ol");
  readonly #steadyList = new SteadyList(this.#list);
  readonly #viewport = createElement("div", { class: "viewport" }, this.#list, this.#emptyText);
  readonly #lowerAllButton: HTMLButtonElement;
  readonly #newSpeakerButton: HTMLButtonElement = createButton("quiet", getString("hands.inviteNew"), () =>
    runBusy(this.#newSpeakerButton, () => this.#inviteNewSpeaker()).catch(() => {}),
  );
  /** By user. A row keeps its element when it moves, and with it the keyboard focus. */
  readonly #rows = new Map<string, HTMLElement>();
  /** The counts of the last read and of the last status, or -1 before the first. */
  #handCount = -1;
  #reportedCount = -1;
  #firstIndex = 0;
  #fetchedAtMs = 0;
  #isFetching = false;
  #isStale = false;

  constructor(actions: HandQueueActions) {
    this.#actions = { ...actions, invite: (person) => actions.invite(person).then(() => this.refresh()) };
    this.#lowerAllButton = createButton("quiet", getString("hands.lowerAll"), () =>
      actions.lowerAll().then(() => this.refresh()),
    );
    const title = createElement("h2", {}, getString("hands.title"), " ", this.#countBadge);
    this.element = createElement(
      "section",
      { class: "panel hands" },
      createElement("header", {}, title, this.#lowerAllButton),
      this.#viewport,
      this.#newSpeakerButton,
    );
    this.#viewport.onscroll = () => this.refresh();
    this.#countBadge.hidden = this.#lowerAllButton.disabled = this.#newSpeakerButton.disabled = true;
  }

  /** Takes the count of each status report. */
  setReportedCount(handCount: number): void {
    const isOld =
      (handCount > 0 || this.#handCount !== 0) && performance.now() - this.#fetchedAtMs > REFRESH_INTERVAL_MS;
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
    const hands: ListedPerson[] = [];
    let handCount = 0;
    for (let after = 0; ; ) {
      const answer = await this.#actions.listHands(after === 0 ? firstIndex : 0, after);
      if (answer.outcome !== "accepted") return;
      handCount = answer.handCount;
      hands.push(...answer.hands);
      after = answer.nextAfter;
      if (after === 0 || firstIndex + hands.length >= endIndex) break;
    }
    // A hand that is raised again between two pages repeats its person.
    const people = new Map(hands.map((person) => [person.user, person]));
    const departedRows = [...this.#rows].filter(([user]) => !people.has(user)).map(([, row]) => row);
    // The rows of a list that the teacher scrolls move anyway.
    if (firstIndex !== this.#firstIndex) this.#steadyList.release();
    this.#firstIndex = firstIndex;
    this.#steadyList.updateRows(departedRows, () => {
      this.#setLength(handCount);
      this.#renderRows(firstIndex, [...people.values()]);
    });
  }

  /** Invites the first student in the queue who has not been on stage. */
  async #inviteNewSpeaker(): Promise<unknown> {
    for (let after = 0; ; ) {
      const { outcome, hands, nextAfter } = await this.#actions.listHands(0, after);
      const person = hands.find(({ turnCount }) => turnCount === 0);
      if (outcome !== "accepted") return;
      if (person !== undefined) return this.#actions.invite(person);
      if (nextAfter === 0) return this.#actions.showMessage(getString("hands.allHaveSpoken"));
      after = nextAfter;
    }
  }

  #setLength(handCount: number): void {
    if (handCount === this.#handCount) return;
    this.#handCount = handCount;
    setText(this.#countBadge, formatNumber(handCount));
    this.#list.style.height = `${handCount * ROW_HEIGHT}px`;
    this.#countBadge.hidden = false;
    setText(this.#emptyText, getString("hands.empty"));
    this.#emptyText.hidden = handCount > 0;
    this.#lowerAllButton.disabled = this.#newSpeakerButton.disabled = handCount === 0;
  }

  #renderRows(firstIndex: number, hands: ListedPerson[]): void {
    for (const [user, row] of this.#rows) if (row.parentElement === null) this.#rows.delete(user);
    for (const [index, person] of hands.entries()) {
      const row = this.#rows.get(person.user) ?? this.#createRow(person);
      const position = firstIndex + index + 1;
      row.style.top = `${(position - 1) * ROW_HEIGHT}px`;
      row.setAttribute("aria-posinset", String(position));
      row.setAttribute("aria-setsize", String(this.#handCount));
      setText(row.firstElementChild as Element, formatNumber(position));
      setText(row.querySelector(".hand-details") as Element, describeHand(person));
      if (this.#list.children[index] !== row) this.#list.insertBefore(row, this.#list.children[index] ?? null);
    }
  }

  #createRow(person: ListedPerson): HTMLElement {
    const row = createElement(
      "li",
      { class: "hand" },
      createElement("span", { class: "position" }),
      createElement(
        "div",
        { class: "hand-text" },
        createElement("p", { class: "name" }, createElement("bdi", {}, person.name)),
        createElement("p", { class: "hand-details" }),
      ),
      ...createPersonButtons(person, this.#actions),
    );
    this.#rows.set(person.user, row);
    return row;
  }
}
