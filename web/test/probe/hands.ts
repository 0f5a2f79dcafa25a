/** Shows the page's hand queue on a stand-in for floor control with 12,000 hands. */

import type { Answer } from "../../src/lib";
import { HandQueue } from "../../src/page/stage/hand-queue";

const HAND_COUNT = 12_000;
const PAGE_SIZE = 8;

const queue = new HandQueue({
  async listHands(skippedCount, after) {
    const offset = after + skippedCount;
    const length = Math.max(Math.min(PAGE_SIZE, HAND_COUNT - offset), 0);
    const hands = Array.from({ length }, (_, index) => ({
      user: `${offset + index}`,
      name: `Student ${offset + index + 1}`,
    }));
    document.body.dataset.readCount = String(Number(document.body.dataset.readCount ?? 0) + 1);
    const nextAfter = offset + length < HAND_COUNT ? offset + length : 0;
    return { outcome: "accepted", handCount: HAND_COUNT, hands, nextAfter } as Answer;
  },
  invite: async () => true,
  unban: async () => true,
  lowerAll: async () => true,
  showOptions() {},
  showMessage() {},
});
queue.element.style.cssText = "width: 20rem; height: 30rem";
document.body.replaceChildren(queue.element);
queue.setReportedCount(HAND_COUNT);
