/** Finds any student by name, and lists the bans. */

import type { FloorRequest, Person, Session, SessionEvent } from "../../lib";
import { MAX_USER_ID_SIZE } from "../../shared/generated";
import { deferActivation, runBusy } from "../ui/activation";
import { createButton, createElement, setText } from "../ui/dom";
import { describeRefusal } from "../ui/errors";
import { getString } from "../ui/strings";
import { createPersonButtons, type PersonActions } from "./person-actions";

/** Each search is an entry in floor control's log, so it waits for a pause in the typing. */
const SEARCH_DELAY_MS = 300;

export class PeoplePanel {
  readonly element: HTMLElement;
  readonly #session: Session;
  readonly #actions: PersonActions;
  readonly #input = createElement("input", { type: "search", dir: "auto", autocomplete: "off" });
  readonly #title = createElement("h2");
  readonly #list = createElement("ol", { id: "people-list" });
  readonly #hint = createElement("p", { class: "empty", role: "status" });
  #timerId: number | undefined;
  /** Identifies the newest read. */
  #generation = 0;

  constructor(session: Session, actions: PersonActions) {
    this.#session = session;
    this.#actions = actions;
    this.#input.placeholder = getString("people.search");
    this.#input.setAttribute("aria-label", this.#input.placeholder);
    this.#input.oninput = () => {
      clearTimeout(this.#timerId);
      this.#timerId = setTimeout(() => this.refresh(), SEARCH_DELAY_MS);
    };
    this.element = createElement(
      "section",
      { id: "people", class: "panel" },
      createElement("header", {}, this.#input),
      this.#title,
      createElement("div", { class: "viewport" }, this.#list, this.#hint),
    );
  }

  handleEvent(event: SessionEvent): void {
    const isBanChange = event.type === "event" && (event.kind === "ban" || event.kind === "unban");
    if (isBanChange && !this.element.hidden) void this.refresh();
  }

  /** Shows the students who match the search field, or else the banned ones. */
  async refresh(): Promise<void> {
    const generation = ++this.#generation;
    const text = this.#input.value.trim();
    const title = getString(text ? "people.matches" : "people.banned");
    if (title !== this.#title.textContent) this.#list.textContent = "";
    setText(this.#title, title);
    if (new TextEncoder().encode(text).length > MAX_USER_ID_SIZE) {
      this.#list.textContent = "";
      return setText(this.#hint, getString("people.tooLong"));
    }
    setText(this.#hint, getString("list.loading"));
    const readPage = async (request: FloorRequest) => {
      const answerPromise = this.#session.submitRequest(request);
      const refusal = await describeRefusal(answerPromise);
      if (generation !== this.#generation) return undefined;
      if (refusal !== undefined) setText(this.#hint, refusal);
      return refusal === undefined ? answerPromise : undefined;
    };
    const bans: Person[] = [];
    for (let hasMore = true; hasMore; ) {
      const page = await readPage({ kind: "listBans", user: bans.at(-1)?.user ?? "" });
      if (page === undefined) return;
      bans.push(...page.hands);
      hasMore = page.nextAfter !== 0;
    }
    const page = text ? await readPage({ kind: "findStudents", text }) : { hands: bans, nextAfter: 0 };
    if (page !== undefined)
      this.#render(page.hands, new Set(bans.map(({ user }) => user)), text !== "", page.nextAfter !== 0);
  }

  #render(people: Person[], bannedUsers: Set<string>, isSearch: boolean, hasMore: boolean): void {
    if (this.#list.contains(document.activeElement)) this.#input.focus();
    const rows = people.map((person) =>
      createElement(
        "li",
        { class: "person" },
        createElement(
          "span",
          { class: "name" },
          createElement("bdi", {}, person.name),
          createElement("small", {}, person.user),
        ),
        ...(bannedUsers.has(person.user)
          ? [this.#createUnbanButton(person)]
          : createPersonButtons(person, this.#actions)),
      ),
    );
    this.#list.replaceChildren(...rows);
    deferActivation(this.#list);
    const emptyText = getString(isSearch ? "people.noMatches" : "people.noBans");
    setText(this.#hint, hasMore ? getString("people.more") : rows.length === 0 ? emptyText : "");
  }

  #createUnbanButton(person: Person): HTMLElement {
    const button = createButton("small", getString("people.unban"), () =>
      runBusy(button, () => this.#actions.unban(person)),
    );
    button.setAttribute("aria-label", getString("action.unban", { name: person.name }));
    return button;
  }
}
