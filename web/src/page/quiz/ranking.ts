/** A student's own rank, and the ten best of the class. */

import type { ClassOptions } from "../../lib/classes";
import { fetchRanking, type Ranking } from "../../lib/quizzes";
import { runBusy } from "../ui/activation";
import { showDialog } from "../ui/dialog";
import { createButton, createElement } from "../ui/dom";
import { describeError } from "../ui/errors";
import { formatNumber, getString } from "../ui/strings";
import { formatMarks } from "./view";

export function describeRanking({ own, top, studentCount, maxMarks }: Ranking): HTMLElement[] {
  const createRow = (tag: "th" | "td", ...texts: string[]) =>
    createElement("tr", {}, ...texts.map((text) => createElement(tag, {}, createElement("bdi", {}, text))));
  const header = createRow("th", getString("ranking.rank"), getString("ranking.name"), getString("ranking.marks"));
  const rows = top.map(({ rank, name, marks }) => createRow("td", formatNumber(rank), name, formatMarks(marks)));
  const values = own && {
    rank: own.rank,
    count: studentCount,
    marks: formatMarks(own.marks),
    maximum: formatMarks(maxMarks),
  };
  return [
    ...(values ? [createElement("p", { id: "own-rank" }, getString("ranking.own", values))] : []),
    rows.length > 0
      ? createElement("table", { id: "ranking" }, header, ...rows)
      : createElement("p", {}, getString("ranking.empty")),
  ];
}

/** Each click makes one request, so a student who never asks causes no traffic. */
export function createRankingButton(style: string, link: ClassOptions): HTMLButtonElement {
  const showRanking = async () => {
    const describeFailure = (error: unknown) => [createElement("p", { class: "error" }, describeError(error))];
    const content = await fetchRanking(link).then(describeRanking, describeFailure);
    // The next quiz can have replaced the button meanwhile, and must not be covered.
    if (!button.isConnected) return;
    const closeButton = createButton("primary", getString("close"), () => dialog.close());
    const dialog = showDialog(getString("ranking.title"), ...content, closeButton);
    dialog.id = "ranking-dialog";
  };
  const button: HTMLButtonElement = createButton(style, getString("ranking.title"), () => runBusy(button, showRanking));
  return button;
}

export function closeRanking(): void {
  document.querySelector<HTMLDialogElement>("#ranking-dialog")?.close();
}
