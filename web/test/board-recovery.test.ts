/** BoardQueue and BoardHistory against a model of floor control, through outages and reloads. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as runPendingTasks } from "node:timers/promises";
import type { Answer, BoardOperation, FloorRequest, Stroke } from "../src/lib";
import { BoardHistory, createStrokeId } from "../src/page/board/history";
import { BoardQueue } from "../src/page/board/queue";
import { ClassStorage } from "../src/page/room/class-storage";
import { MAX_REQUEST_WINDOW, MAX_UNDO_DEPTH } from "../src/shared/generated";

function resetStorage(maxValueLength = Infinity): void {
  const localStorage: Record<string, string> = Object.create({
    getItem: (key: string) => localStorage[key] ?? null,
    removeItem: (key: string) => delete localStorage[key],
    setItem(key: string, value: string) {
      if (value.length > maxValueLength) throw new DOMException("injected", "QuotaExceededError");
      localStorage[key] = value;
    },
  });
  Object.defineProperty(globalThis, "localStorage", { value: localStorage, configurable: true });
}

/** Floor control with a board of one page. */
class FloorModel {
  strokes: Stroke[] = [];
  index = 0;
  sessionCount = 0;
  isPagePublic = true;
  /** The page before each undo step. */
  #records: { previous: Stroke[]; kind: string }[] = [];
  #boardSession = 0;
  readonly #lastSequences = new Map<number, number>();
  readonly #closedSessions = new Set<number>();

  executeRequest(session: number, sequence: number, request: FloorRequest): Answer | undefined {
    if (this.#closedSessions.has(session)) return undefined;
    this.#lastSequences.set(session, sequence);
    if (request.kind === "board" && !this.isPagePublic)
      return { outcome: "refused", refusal: "pageNotShown" } as Answer;
    if (request.kind === "board") {
      this.#boardSession = session;
      this.#applyOperation(request.operation);
      return { outcome: "accepted", index: ++this.index } as Answer;
    }
    assert.ok(request.kind === "closeSession");
    const closed = Number(request.session);
    this.#closedSessions.add(closed);
    const lastSequence = this.#lastSequences.get(closed) ?? 0;
    const closedSession = { lastSequence, lastIndex: this.index, isSuperseded: this.#boardSession > closed };
    return { outcome: "accepted", closedSession } as Answer;
  }

  /** Returns the strokes' labels, which a stroke that is drawn again under a new ID keeps. */
  listLabels(): number[] {
    return this.strokes.map(({ color }) => color).sort((a, b) => a - b);
  }

  #applyOperation(operation: BoardOperation): void {
    const previous = this.strokes;
    if (operation.kind === "draw") this.strokes = [...previous, operation.stroke];
    if (operation.kind === "erase") this.strokes = previous.filter(({ id }) => id !== operation.strokeId);
    if (operation.kind === "clear") this.strokes = [];
    const { kind } = operation;
    const extendsRecord = kind === "erase" && operation.extendsSweep && this.#records.at(-1)?.kind === kind;
    if (this.strokes.length !== previous.length && !extendsRecord)
      this.#records = [...this.#records, { previous, kind }].slice(-MAX_UNDO_DEPTH);
    if (operation.kind === "undo") this.strokes = this.#records.pop()?.previous ?? previous;
  }
}

/** A teacher's page, whose requests, answers and events move only when the test says so. */
class PageModel {
  readonly queue: BoardQueue;
  readonly history: BoardHistory;
  discardedCount = 0;
  isLoaded = true;
  readonly #floor: FloorModel;
  readonly #session: number;
  readonly #requests: { sequence: number; request: FloorRequest; resolve(answer: Answer): void }[] = [];
  readonly #answers: (() => void)[] = [];
  #shownStrokes: Stroke[] = [];

  constructor(floor: FloorModel, user = "teacher") {
    this.#floor = floor;
    this.#session = ++floor.sessionCount;
    let lastSequence = 0;
    const session = {
      id: String(this.#session),
      getNextSequence: () => lastSequence + 1,
      submitRequest: (request: FloorRequest) =>
        new Promise<Answer>((resolve, reject) => {
          if (this.#requests.length >= MAX_REQUEST_WINDOW) reject(new Error("request window is full"));
          else this.#requests.push({ sequence: ++lastSequence, request, resolve });
        }),
    };
    const storage = new ClassStorage({ id: session.id, classId: 1, logEpoch: 0, role: "teacher", user });
    this.queue = new BoardQueue(session, storage, {
      handleChange() {},
      handleResult() {},
      handleObsoleteBoard: (discardedCount) => {
        this.discardedCount = discardedCount;
        this.history.discardGestures();
      },
    });
    this.history = new BoardHistory(this.queue, storage, () =>
      this.isLoaded ? this.#shownStrokes.map(({ id }) => id) : undefined,
    );
    this.deliverEvents();
  }

  drawStrokes(...labels: number[]): void {
    for (const color of labels)
      this.history.startStroke(0, { id: createStrokeId(), color, width: 4, points: [[0, 0, 0]] });
  }

  /** Sweeps over the shown and the pending strokes whose labels satisfy `isHit`, and returns those labels. */
  eraseStrokes(isHit: (label: number) => boolean): number[] {
    const pending = this.queue.entries.flatMap(({ operation }) => (operation.kind === "draw" ? operation.stroke : []));
    const strokes = [...this.#shownStrokes, ...pending].filter(({ color }) => isHit(color));
    this.history.eraseStrokes(0, strokes);
    this.history.endSweep();
    return strokes.map(({ color }) => color);
  }

  commitRequests(count = Infinity): void {
    for (const { sequence, request, resolve } of this.#requests.splice(0, count)) {
      const answer = this.#floor.executeRequest(this.#session, sequence, request);
      if (answer !== undefined) this.#answers.push(() => resolve(answer));
    }
  }

  deliverAnswers(): void {
    for (const deliverAnswer of this.#answers.splice(0)) deliverAnswer();
  }

  deliverEvents(): void {
    this.#shownStrokes = this.#floor.strokes;
    this.queue.setAppliedIndex(this.#floor.index);
  }

  async saveChanges(): Promise<void> {
    for (await runPendingTasks(); this.#requests.length + this.#answers.length > 0; await runPendingTasks()) {
      this.commitRequests();
      this.deliverAnswers();
      this.deliverEvents();
    }
    assert.deepEqual(this.queue.listUnsavedEntries(), []);
  }
}

function startClass(maxValueLength?: number): [FloorModel, PageModel] {
  resetStorage(maxValueLength);
  const floor = new FloorModel();
  return [floor, new PageModel(floor)];
}

function listIntegers(count: number, first = 0): number[] {
  return Array.from({ length: count }, (_, index) => first + index);
}

test("any order of gestures, commits, answers and crashes gives the board of the gestures alone", async () => {
  for (let seed = 1; seed <= 500; seed++) {
    let state = seed * 7919;
    const getRandom = (limit: number) => {
      state = (state * 48271) % 0x7fffffff;
      return state % limit;
    };
    let [floor, page] = startClass();
    const closedPages: PageModel[] = [];
    const expectedBoards: number[][] = [];
    const changeExpected = (change: (labels: number[]) => number[]) => {
      const labels = expectedBoards.at(-1) ?? [];
      if (change(labels).length !== labels.length) expectedBoards.push(change(labels));
    };
    const drawStroke = (label: number) => {
      page.drawStrokes(label);
      changeExpected((labels) => [...labels, label]);
    };
    const steps = [
      drawStroke,
      drawStroke,
      (step: number) => {
        const erased = page.eraseStrokes((label) => label % 2 === step % 2);
        changeExpected((labels) => labels.filter((label) => !erased.includes(label)));
      },
      () => {
        page.history.clearPage(0);
        changeExpected(() => []);
      },
      () => expectedBoards.pop() && page.history.undoGesture(0),
      () => page.commitRequests(1 + getRandom(4)),
      () => page.deliverAnswers(),
      () => page.deliverEvents(),
      () => closedPages[getRandom(closedPages.length)]?.commitRequests(1),
      () => {
        closedPages.push(page);
        page = new PageModel(floor);
      },
    ];
    for (let step = 0; step < 60; step++) {
      steps[getRandom(steps.length)]?.(step);
      await runPendingTasks();
    }
    await page.saveChanges();
    for (const closed of closedPages) closed.commitRequests();
    assert.deepEqual(floor.listLabels(), expectedBoards.at(-1) ?? [], `seed ${seed}`);
  }
});

test("any gestures on a page that is not shown leave the strokes that another device draws once it is", async () => {
  const gestureKinds = ["draw", "erase", "undo"] as const;
  for (let code = 0; code < gestureKinds.length ** 5; code++) {
    const gestures = listIntegers(5).map((index) => gestureKinds[Math.floor(code / 3 ** index) % 3]);
    const [floor, page] = startClass();
    const expectedBoards: number[][] = [];
    floor.isPagePublic = false;
    page.queue.shownPage = 0;
    for (const [label, gesture] of gestures.entries()) {
      const labels = expectedBoards.at(-1) ?? [];
      if (gesture === "draw") {
        page.drawStrokes(label);
        expectedBoards.push([...labels, label]);
      } else if (gesture === "erase" && labels.length > 0) {
        page.eraseStrokes((other) => other === labels[0]);
        expectedBoards.push(labels.slice(1));
      } else if (gesture === "undo" && expectedBoards.pop()) page.history.undoGesture(0);
      else if (gesture === "undo") page.queue.addOperation({ kind: "undo", page: 0 });
      await runPendingTasks();
      if (label % 2 === code % 2) page.commitRequests();
      page.deliverAnswers();
    }
    await runPendingTasks();
    page.commitRequests();
    page.deliverAnswers();
    await runPendingTasks();
    const ownLabels = expectedBoards.at(-1) ?? [];
    if (!gestures.includes("draw")) assert.deepEqual(page.queue.listDeferredPages(), [], String(gestures));
    floor.isPagePublic = true;
    for (const color of [10, 11]) {
      const stroke: Stroke = { id: createStrokeId(), color, width: 4, points: [[0, 0, 0]] };
      floor.executeRequest(0, color, { kind: "board", operation: { kind: "draw", page: 0, stroke } });
    }
    page.deliverEvents();
    await page.saveChanges();
    assert.deepEqual(floor.listLabels(), [...ownLabels, 10, 11], String(gestures));
  }
});

test("an undo restores a whole sweep of any size, as the oldest step too", async () => {
  for (const [erasedCount, laterCount] of [
    [3, 0],
    [100, 0],
    [101, 0],
    [250, 0],
    [60, 50],
    [120, 99],
  ] as const) {
    const [floor, page] = startClass();
    page.drawStrokes(...listIntegers(erasedCount));
    page.eraseStrokes(() => true);
    page.drawStrokes(...listIntegers(laterCount, erasedCount));
    await page.saveChanges();
    const reloaded = new PageModel(floor);
    for (let count = 0; count <= laterCount; count++) reloaded.history.undoGesture(0);
    // The board has no earlier record, so a further undo must change nothing.
    if (1 + laterCount >= MAX_UNDO_DEPTH) reloaded.history.undoGesture(0);
    await reloaded.saveChanges();
    assert.deepEqual(floor.listLabels(), listIntegers(erasedCount), `${erasedCount} erased, ${laterCount} later`);
  }
});

test("an outage loses no operation beyond the session's request window", async () => {
  const [floor, page] = startClass();
  page.drawStrokes(...listIntegers(MAX_REQUEST_WINDOW + 100));
  await page.saveChanges();
  assert.equal(floor.strokes.length, MAX_REQUEST_WINDOW + 100);
});

test("one delayed answer does not overflow the session's request window", async () => {
  resetStorage();
  let lastSequence = 0;
  const session = {
    id: "1",
    getNextSequence: () => lastSequence + 1,
    submitRequest: () =>
      new Promise<Answer>((resolve) => {
        if (++lastSequence > 1) resolve({ outcome: "accepted", index: lastSequence } as Answer);
      }),
  };
  const storage = new ClassStorage({ id: "1", classId: 1, logEpoch: 0, role: "teacher", user: "teacher" });
  const queue = new BoardQueue(session, storage, { handleChange() {}, handleResult() {}, handleObsoleteBoard() {} });
  for (const page of listIntegers(MAX_REQUEST_WINDOW + 100)) queue.addOperation({ kind: "showGrid", page: page % 2 });
  await runPendingTasks();
  assert.equal(lastSequence, MAX_REQUEST_WINDOW / 2);
});

test("an undo restores a whole sweep after changes of many other pages and a reload", async () => {
  const [floor, page] = startClass();
  page.drawStrokes(...listIntegers(120));
  page.eraseStrokes(() => true);
  await page.saveChanges();
  // The model has one page, so the operations for the others are not sent.
  page.queue.addOperation = () => {};
  for (const otherPage of listIntegers(30, 1))
    page.history.startStroke(otherPage, { id: createStrokeId(), color: 0, width: 4, points: [[0, 0, 0]] });
  const reloaded = new PageModel(floor);
  reloaded.history.undoGesture(0);
  await reloaded.saveChanges();
  assert.deepEqual(floor.listLabels(), listIntegers(120));
});

test("after another session's change, neither the stored operations nor the stored gestures are used", async () => {
  const [floor, page] = startClass();
  page.drawStrokes(1, 2);
  await page.saveChanges();
  page.eraseStrokes(() => true);
  const other = new PageModel(floor, "substitute");
  other.drawStrokes(3, 4);
  await other.saveChanges();
  const returned = new PageModel(floor);
  returned.history.undoGesture(0);
  await returned.saveChanges();
  assert.deepEqual([floor.listLabels(), returned.discardedCount], [[1, 2, 3, 4], 3]);
});

test("the undo of a sweep over a stroke that a pending undo removes takes no other stroke", async () => {
  const [floor, page] = startClass();
  page.drawStrokes(1, 2);
  await page.saveChanges();
  const other = new PageModel(floor, "substitute");
  other.history.undoGesture(0);
  other.eraseStrokes((label) => label === 2);
  other.history.undoGesture(0);
  await other.saveChanges();
  assert.deepEqual(floor.listLabels(), [1, 2]);
});

test("a tab whose operations a newer tab has taken over sends none of them", async () => {
  const [floor, page] = startClass();
  page.drawStrokes(1);
  await runPendingTasks();
  const [older, newer] = [new PageModel(floor), new PageModel(floor)];
  older.commitRequests();
  older.deliverAnswers();
  await runPendingTasks();
  await newer.saveChanges();
  older.commitRequests();
  assert.deepEqual(floor.listLabels(), [1]);
});

test("a full storage is reported, and leaves no outdated record", async (t) => {
  t.mock.method(console, "warn", () => {});
  const [floor, page] = startClass(1000);
  page.drawStrokes(1);
  await runPendingTasks();
  page.drawStrokes(...listIntegers(20, 2));
  await runPendingTasks();
  assert.equal(page.queue.isStored, false);
  assert.deepEqual(new PageModel(floor).queue.entries, []);
});

test("a crash that loses the newest writes of the storage neither repeats an operation nor enlarges an undo", async () => {
  for (const isRecovering of [false, true]) {
    let [floor, page] = startClass();
    page.drawStrokes(1, 2, 3);
    await page.saveChanges();
    if (isRecovering) page = new PageModel(floor);
    page.drawStrokes(4);
    page.eraseStrokes((label) => label < 4);
    await runPendingTasks();
    const flushedItems = { ...localStorage };
    page.drawStrokes(5, 6, 7);
    await page.saveChanges();
    resetStorage();
    Object.assign(localStorage, flushedItems);
    const restarted = new PageModel(floor);
    await restarted.saveChanges();
    restarted.history.undoGesture(0);
    await restarted.saveChanges();
    assert.deepEqual(floor.listLabels(), [4, 5, 6], `isRecovering is ${isRecovering}`);
  }
});

test("the operations from before a restore are discarded", async () => {
  startClass()[1].drawStrokes(1);
  await runPendingTasks();
  const storage = new ClassStorage({ id: "2", classId: 1, logEpoch: 7, role: "teacher", user: "teacher" });
  assert.deepEqual([storage.loadRecord("boardQueue"), storage.hasDiscardedOperations], [undefined, true]);
});

for (const reloadCount of [0, 1, 2]) {
  test(`a device that returns in an outage keeps its new writing through an undo and ${reloadCount} reloads`, async () => {
    let [floor, page] = startClass();
    page.drawStrokes(1);
    await page.saveChanges();
    const other = new PageModel(floor, "substitute");
    other.drawStrokes(2);
    await other.saveChanges();
    page = new PageModel(floor);
    page.drawStrokes(3, 4);
    page.eraseStrokes(() => true);
    page.history.undoGesture(0);
    page.history.undoGesture(0);
    page.drawStrokes(5);
    for (const label of listIntegers(reloadCount, 6)) {
      await runPendingTasks();
      page = new PageModel(floor);
      page.drawStrokes(label);
    }
    await page.saveChanges();
    assert.deepEqual([floor.listLabels(), page.discardedCount], [[1, 2, 3, ...listIntegers(reloadCount + 1, 5)], 0]);
  });
}

test("only the operations from before another device's last change, and an undo of those, are discarded", async () => {
  const [floor, page] = startClass();
  page.drawStrokes(1);
  await page.saveChanges();
  new PageModel(floor).drawStrokes(2);
  const other = new PageModel(floor, "substitute");
  other.drawStrokes(3);
  await other.saveChanges();
  const returned = new PageModel(floor);
  returned.history.undoGesture(0);
  returned.drawStrokes(4);
  await returned.saveChanges();
  assert.deepEqual([floor.listLabels(), returned.discardedCount], [[1, 3, 4], 2]);
});

test("each gesture on a page whose strokes have not arrived can be undone", async () => {
  const [floor, page] = startClass();
  page.isLoaded = false;
  page.drawStrokes(1, 2, 3);
  page.eraseStrokes((label) => label === 2);
  for (const expected of [[1, 2, 3], [1, 2], [1]]) {
    page.history.undoGesture(0);
    await page.saveChanges();
    assert.deepEqual(floor.listLabels(), expected);
  }
});

test("writing after an obsolete turn is saved only on a page that the teacher sees", async () => {
  for (const shownPage of [0, 1]) {
    const [floor, page] = startClass();
    page.queue.addOperation({ kind: "showPage", page: 0 });
    await runPendingTasks();
    const other = new PageModel(floor, "substitute");
    other.drawStrokes(1);
    await other.saveChanges();
    const returned = new PageModel(floor);
    returned.queue.shownPage = shownPage;
    returned.drawStrokes(2);
    await returned.saveChanges();
    assert.deepEqual([floor.listLabels(), returned.discardedCount], shownPage === 0 ? [[1, 2], 1] : [[1], 2]);
  }
});

test("another browser's undo restores a whole sweep", async () => {
  const [floor, page] = startClass();
  const labels = listIntegers(MAX_UNDO_DEPTH + 20);
  page.drawStrokes(...labels);
  page.eraseStrokes(() => true);
  await page.saveChanges();
  resetStorage();
  const other = new PageModel(floor);
  other.history.undoGesture(0);
  await other.saveChanges();
  assert.deepEqual(floor.listLabels(), labels);
});
