/** The written questions that wait for the teacher or a moderator, in groups of equal ones, and the published one. */

import type { FloorRequest, Question, QuestionEntry, QuestionList, Session, SessionEvent } from "../../lib";
import type { ActionLog } from "../room/action-log";
import type { PersonActions } from "../stage/person-actions";
import { deferActivation, SteadyList } from "../ui/activation";
import { confirmAction } from "../ui/dialog";
import { createButton, createElement, setButtonText, setText } from "../ui/dom";
import { getString } from "../ui/strings";
import { QuestionFilter } from "./filter";
import { createPublishedRow, GroupRow, type RowActions } from "./rows";
import { QuestionSettingsControls } from "./settings";

/** Each read is an entry in floor control's log. */
const READ_INTERVAL_MS = 1000;
/** The list starts with this many groups, and "Show more" adds as many. */
const PAGE_LENGTH = 20;

export interface QuestionActions extends PersonActions {
  log: ActionLog;
  showCount(waitingCount: number): void;
}

export class QuestionPanel {
  readonly element: HTMLElement;
  readonly #session: Session;
  readonly #actions: QuestionActions & RowActions;
  readonly #filter: QuestionFilter;
  readonly #settings: QuestionSettingsControls;
  readonly #published = createElement("ol", { id: "published-question" });
  readonly #list = createElement("ol", { id: "waiting-questions" });
  readonly #steadyList = new SteadyList(this.#list);
  readonly #emptyText = createElement("p", { class: "empty" }, getString("list.loading"));
  readonly #moreButton = createButton("quiet", getString("question.more"), () => {
    this.#maxLength += PAGE_LENGTH;
    this.refresh();
  });
  readonly #dismissAllButton = createButton("quiet", getString("question.dismissAll"), () => this.#dismissAll());
  /** By the ID of the group's oldest question. A row keeps its element, and with it the keyboard focus. */
  readonly #rows = new Map<number, GroupRow>();
  #maxLength = PAGE_LENGTH;
  #lastId = 0;
  #readAtMs = 0;
  #isReading = false;

  constructor(session: Session, actions: QuestionActions, exportButton: HTMLButtonElement) {
    exportButton.setAttribute("aria-label", getString("download.questions"));
    setButtonText(exportButton, "");
    this.#session = session;
    this.#actions = { ...actions, submitRequest: (description, request) => this.#submitRequest(description, request) };
    this.#settings = new QuestionSettingsControls(this.#actions.submitRequest);
    this.#filter = new QuestionFilter(session.role === "moderator", () => {
      this.#maxLength = PAGE_LENGTH;
      this.#steadyList.release();
      this.refresh();
    });
    this.element = createElement(
      "section",
      { id: "questions", class: "panel" },
      createElement("header", {}, ...this.#settings.buttons, this.#dismissAllButton, exportButton),
      this.#filter.element,
      createElement("div", { class: "viewport" }, this.#list, this.#emptyText, this.#moreButton),
      // Above the list, they would move the rows.
      this.#settings.announcement,
      this.#published,
    );
    this.#moreButton.hidden = this.#dismissAllButton.disabled = true;
  }

  /** Makes the next status report cause a read. */
  refresh(): void {
    this.#readAtMs = 0;
  }

  handleEvent(event: SessionEvent): void {
    this.#settings.handleEvent(event);
    if (event.type === "question" || event.type === "snapshot") {
      this.#showPublished(event.type === "question" ? event.question : undefined);
    } else if (event.type === "status" && !this.#isReading && performance.now() - this.#readAtMs >= READ_INTERVAL_MS) {
      this.#isReading = true;
      this.#readAtMs = performance.now();
      // After a failure the rows stay, and a later status tries again.
      void this.#readGroups()
        .catch(() => {})
        .then(() => (this.#isReading = false));
    }
  }

  async #readGroups(): Promise<void> {
    const query = this.#filter.getQuery();
    // The batch of a moderator who looks elsewhere expires, and goes to the others.
    if (query.view === "batch" && !this.element.hidden && !document.hidden)
      await this.#session.submitRequest({ kind: "claimQuestions" });
    // A group that moves between two reads can be in both.
    const groups = new Map<number, QuestionEntry>();
    for (let offset = 0; ; ) {
      const { questionList } = await this.#session.submitRequest({ kind: "listQuestionGroups", ...query, offset });
      if (questionList === undefined) return;
      for (const group of questionList.entries) groups.set(group.id, group);
      offset += questionList.entries.length;
      if (questionList.remainingCount === 0 || offset >= this.#maxLength) return this.#render(groups, questionList);
    }
  }

  #render(
    groups: Map<number, QuestionEntry>,
    { waitingCount, shortlistCount, remainingCount, lastId }: QuestionList,
  ): void {
    this.#lastId = lastId;
    const departedRows = [...this.#rows].filter(([id]) => !groups.has(id)).map(([, row]) => row.element);
    this.#steadyList.updateRows(departedRows, () => {
      for (const [id, row] of this.#rows) if (row.element.parentElement === null) this.#rows.delete(id);
      for (const [index, group] of [...groups.values()].entries()) {
        const row = this.#rows.get(group.id) ?? new GroupRow(group, this.#actions, this.#session.role === "moderator");
        this.#rows.set(group.id, row);
        row.showGroup(group);
        const occupant = this.#list.children[index];
        if (occupant !== row.element) this.#list.insertBefore(row.element, occupant ?? null);
      }
      setText(this.#emptyText, getString(waitingCount === 0 ? "question.empty" : "question.noMatch"));
      this.#emptyText.hidden = groups.size > 0;
    });
    this.#moreButton.hidden = remainingCount === 0;
    this.#dismissAllButton.disabled = waitingCount === 0;
    this.#filter.showShortlistCount(shortlistCount);
    this.#actions.showCount(waitingCount);
  }

  async #submitRequest(description: string, request: FloorRequest): Promise<boolean> {
    const isAccepted = await this.#actions.log.trackRequest(description, this.#session.submitRequest(request));
    this.refresh();
    return isAccepted;
  }

  /** Questions that arrive while the dialog is open stay. */
  async #dismissAll(): Promise<void> {
    const [label, question] = [getString("action.dismissAll"), this.#lastId];
    const hint = getString(`question.dismissAll${this.#session.role === "moderator" ? "Moderator" : ""}Hint`);
    if (await confirmAction(getString("question.dismissAllTitle"), hint, label))
      await this.#submitRequest(label, { kind: "dismissQuestions", question });
  }

  #showPublished(question: Question | undefined): void {
    this.#published.replaceChildren();
    if (question === undefined) return;
    this.#published.append(createPublishedRow(question, this.#actions));
    deferActivation(this.#published);
  }
}
