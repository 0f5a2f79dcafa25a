/** Lists the ended classes that have the link's name, with their files. A token holds only the name, so the person selects the class. */

import { type EndedClass, fetchEndedClasses } from "../../lib";
import { getLinkFragment, type Link } from "../link";
import { runBusy } from "../ui/activation";
import { showDialog } from "../ui/dialog";
import { createButton, createElement, setButtonText, setText } from "../ui/dom";
import { describeError } from "../ui/errors";
import { formatTime, getString } from "../ui/strings";
import { createDownloads } from "./downloads";

export function createEarlierClassesButton(link: Link): HTMLElement {
  if (link.course !== "")
    return createButton("quiet", getString("course.list"), () => location.assign(getLinkFragment({ lessons: "all" })));
  return createButton("quiet", getString("earlier.open"), () => showEarlierClasses(link));
}

function createRow(link: Link, { id, title, endedAt, isRecorded }: EndedClass): HTMLElement {
  const label = endedAt ? getString("ended.time", { title, time: formatTime(endedAt) }) : title;
  return createElement(
    "li",
    {},
    createElement("h3", {}, label),
    ...createDownloads({ ...link, classId: id, endedAt, isRecorded }, true),
  );
}

function showEarlierClasses(link: Link): void {
  const list = createElement("ul", { id: "earlier-classes", class: "class-list" });
  const stateText = createElement("p", { role: "status" });
  const moreButton = createButton("secondary", "", () => runBusy(moreButton, loadPage));
  const closeButton = createButton("secondary", getString("close"), () => dialog.close());
  const buttons = createElement("div", { class: "buttons" }, moreButton, closeButton);
  moreButton.hidden = true;
  const dialog = showDialog(getString("earlier.open"), list, stateText, buttons);
  let before: number | undefined;
  void loadPage();

  async function loadPage(): Promise<void> {
    setText(stateText, getString("list.loading"));
    try {
      const { classes, nextBefore } = await fetchEndedClasses(link, before);
      before = nextBefore;
      list.append(...classes.filter(({ isDeleted }) => !isDeleted).map((ended) => createRow(link, ended)));
      moreButton.hidden = nextBefore === undefined;
      setButtonText(moreButton, getString("earlier.more"));
      setText(stateText, list.childElementCount === 0 && moreButton.hidden ? getString("earlier.empty") : "");
    } catch (error) {
      moreButton.hidden = false;
      setButtonText(moreButton, getString("earlier.retry"));
      setText(stateText, describeError(error));
    }
  }
}
