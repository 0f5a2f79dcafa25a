/** The rows of the question panel, with what a teacher or moderator can do to each. */

import type { FloorRequest, Question, QuestionEntry } from "../../lib";
import { createPersonButtons, type PersonActions } from "../stage/person-actions";
import { confirmAction } from "../ui/dialog";
import { createButton, createElement, createIconButton, setText } from "../ui/dom";
import { getString } from "../ui/strings";
import { showTextDialog } from "../ui/text-dialog";
import { createQuestionText, limitLineCount } from "./view";

export interface RowActions extends PersonActions {
  /** Logs the request under `description`, and resolves with whether it was accepted. */
  submitRequest(description: string, request: FloorRequest): Promise<boolean>;
}

function createRow(
  question: Question,
  actions: RowActions,
  heading: [title: string, ...details: HTMLElement[]],
  textButtons: HTMLElement[],
  iconButtons: HTMLElement[] = [],
): HTMLElement {
  const [inviteButton, optionsButton] = createPersonButtons(question, actions);
  const [title, ...details] = heading;
  const name = createElement("p", { class: "name" }, createElement("bdi", {}, title));
  return createElement(
    "li",
    { class: "question" },
    createElement("div", { class: "question-heading" }, name, ...details),
    createQuestionText(question),
    createElement("div", { class: "buttons" }, ...textButtons, inviteButton, ...iconButtons, optionsButton),
  );
}

export function createPublishedRow(question: Question, actions: RowActions): HTMLElement {
  const hideButton = createButton("small", getString("question.hide"), () =>
    actions.submitRequest(getString("action.hideQuestion"), { kind: "hideQuestion" }),
  );
  return createRow(question, actions, [getString("question.published", { name: question.name })], [hideButton]);
}

/** A group of equal waiting questions, shown as its oldest. */
export class GroupRow {
  readonly element: HTMLElement;
  readonly #actions: RowActions;
  readonly #details = createElement("p", { class: "question-details" });
  readonly #shortlistButton: HTMLElement;
  /** The buttons that another moderator's batch disables. The teacher has none. */
  readonly #decisionButtons: HTMLElement[];
  #group: QuestionEntry;

  constructor(group: QuestionEntry, actions: RowActions, canShortlist: boolean) {
    this.#group = group;
    this.#actions = actions;
    const { id, name } = group;
    const publishButton = createButton("small", getString("question.publish"), () => this.#closeGroup("publish"));
    publishButton.setAttribute("aria-label", getString("question.publishName", { name }));
    const replyButton = createButton("small", getString("question.reply"), () => this.#writeReply());
    replyButton.setAttribute("aria-label", getString("question.replyName", { name }));
    const shortlistLabel = getString("question.shortlistName", { name });
    this.#shortlistButton = createIconButton("next", shortlistLabel, () =>
      actions.submitRequest(shortlistLabel, { kind: "shortlistGroup", question: id }),
    );
    const dismissButton = createIconButton("trash", getString("question.dismissName", { name }), () =>
      this.#closeGroup("dismiss"),
    );
    this.#decisionButtons = canShortlist ? [publishButton, replyButton, dismissButton] : [];
    const iconButtons = canShortlist ? [this.#shortlistButton, dismissButton] : [dismissButton];
    this.element = createRow(group, actions, [name, this.#details], [publishButton, replyButton], iconButtons);
  }

  showGroup(group: QuestionEntry): void {
    this.#group = group;
    const details = [
      group.count > 1 && getString("question.count", { count: group.count }),
      group.pageNumber > 0 && getString("question.page", { number: group.pageNumber }),
      group.status === "shortlisted" && getString("question.shortlisted"),
      group.isHeldByOther && getString("question.held"),
    ];
    setText(this.#details, details.filter(Boolean).join(" · "));
    const isHeld = group.isHeldByOther === true;
    for (const button of this.#decisionButtons) button.toggleAttribute("disabled", isHeld);
    this.#shortlistButton.toggleAttribute("disabled", isHeld || group.status === "shortlisted");
  }

  /** The dialog quotes the question, so that nobody publishes or deletes another than they meant. */
  async #closeGroup(action: "publish" | "dismiss"): Promise<void> {
    const { id, name, text, count } = this.#group;
    const title = getString(`question.${action}${count > 1 ? "Group" : ""}Title`, { name, count });
    const label = getString(`question.${action}`);
    if (await confirmAction(title, limitLineCount(text), label, action === "publish" ? "primary" : "danger"))
      await this.#actions.submitRequest(getString(`question.${action}Name`, { name }), {
        kind: `${action}Group`,
        question: id,
      });
  }

  #writeReply(): void {
    const { id, name, text, count } = this.#group;
    const title = getString("question.replyName", { name });
    const createAction = (label: string, kind: "replyToQuestion" | "replyToGroup") => ({
      label,
      sendText: (reply: string) => this.#actions.submitRequest(title, { kind, question: id, text: reply }),
    });
    const actions = [createAction(getString(count > 1 ? "question.sendToOne" : "question.send"), "replyToQuestion")];
    if (count > 1) actions.push(createAction(getString("question.sendToAll", { count }), "replyToGroup"));
    showTextDialog(title, limitLineCount(text), "", actions);
  }
}
