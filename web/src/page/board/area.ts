/** The large area of the class's screen: a page with its slide and strokes, or the teacher's shared screen. */

import type { Point, Stroke } from "../../lib";
import { POINTER_COLOR, POINTER_LIFETIME_MS } from "../../shared/generated";
import type { BoardEvent } from "../../shared/messages";
import { Tile } from "../stage/tile";
import { createElement, setText } from "../ui/dom";
import { getString } from "../ui/strings";
import { BOARD_ASPECT, BoardView, formatColor, MAX_COORDINATE } from "./view";
import { Zoom } from "./zoom";

/** A page narrower than this is not shrunk to the height of a wide window, where it would be illegible. */
const TALL_ASPECT = 1.2;

type Page = Omit<BoardEvent, "type">;

/** Returns the indexes of the pages that people see, in order. */
export function listPages({ pageCount, deletedPages, pageOrder }: Page): number[] {
  return pageOrder ?? [...Array(pageCount).keys()].filter((page) => !deletedPages.includes(page));
}

export class BoardArea {
  readonly board = new BoardView();
  readonly screenTile = new Tile(true);
  readonly element: HTMLElement;
  /** By slide ID. */
  readonly slideFiles = new Map<number, Blob>();
  readonly #slideHolder = createElement("div", { class: "slide" });
  readonly #pageLabel = createElement("span", { class: "page-badge", "aria-hidden": "true" });
  readonly #pointer = createElement("div", { class: "pointer", hidden: "" });
  readonly #viewport: HTMLElement;
  readonly #zoom: Zoom;
  /** By slide ID. The browser keeps the files, and only some of them decoded. */
  readonly #images = new Map<number, HTMLImageElement>();
  readonly #followsPen: boolean;
  #page: Page = { page: 0, pageCount: 1, deletedPages: [], isLoading: false, strokes: [] };
  #isScreenShared = false;
  #isWithheld = false;
  #pointerTimerId: ReturnType<typeof setTimeout> | undefined;
  #isPointerOwn = false;
  #screenAspect = BOARD_ASPECT;

  /** `followsPen` scrolls a magnified page to where the teacher writes. `idPrefix` keeps the element IDs of two areas apart. */
  constructor(followsPen: boolean, idPrefix = "") {
    this.#slideHolder.id = `${idPrefix}slide`;
    this.#pageLabel.id = `${idPrefix}page`;
    this.#followsPen = followsPen;
    this.board.canvas.id = `${idPrefix}board`;
    this.board.canvas.setAttribute("role", "img");
    const { element: screen, video } = this.screenTile;
    screen.id = `${idPrefix}screen`;
    video.onresize = () => this.#setScreenSize(video.videoWidth, video.videoHeight);
    const content = createElement(
      "div",
      { class: "board" },
      this.#slideHolder,
      this.board.underlay,
      this.board.canvas,
      this.#pointer,
      screen,
    );
    this.#pointer.style.color = formatColor(POINTER_COLOR);
    this.#viewport = createElement(
      "div",
      { class: "board-viewport", tabindex: "0", role: "group", "aria-label": getString("board.view") },
      content,
    );
    this.#zoom = new Zoom(this.#viewport, content);
    this.element = createElement("div", { class: "board-area" }, this.#viewport, this.#zoom.controls);
    this.#render();
  }

  addSlide(id: number, file: Blob): void {
    if (this.#images.has(id)) return;
    this.slideFiles.set(id, file);
    // A synchronous decode keeps the slide from appearing after its strokes.
    this.#images.set(id, createElement("img", { alt: "", decoding: "sync", src: URL.createObjectURL(file) }));
    this.#render();
  }

  discardSlides(): void {
    for (const image of this.#images.values()) URL.revokeObjectURL(image.src);
    this.#images.clear();
    this.slideFiles.clear();
    this.#render();
  }

  showPage(page: Page): void {
    const isTurn = page.page !== this.#page.page;
    this.#page = page;
    this.#render();
    this.board.replaceStrokes(page.strokes, page.hasGrid);
    if (isTurn) this.#pointer.hidden = true;
    if (isTurn && !this.#isScreenShared) this.#viewport.scrollTo(0, 0);
  }

  countPages(): number {
    return this.#page.pageCount - this.#page.deletedPages.length;
  }

  /** Returns the number by which people know the shown page. */
  getPageNumber(): number {
    return listPages(this.#page).indexOf(this.#page.page) + 1;
  }

  /** While the person's own pointer is visible, its delayed copy from the class is ignored. */
  showPointer([point]: Point[], isOwn = false): void {
    if (this.#isPointerOwn && !isOwn && !this.#pointer.hidden) return;
    this.#isPointerOwn = isOwn;
    this.#pointer.hidden = point === undefined;
    if (point === undefined) return;
    clearTimeout(this.#pointerTimerId);
    this.#pointerTimerId = setTimeout(() => this.showPointer([], isOwn), POINTER_LIFETIME_MS);
    const [left, top] = point.map((coordinate) => `${(100 * coordinate) / MAX_COORDINATE}%`);
    Object.assign(this.#pointer.style, { left, top });
    this.#followPoint(point);
  }

  appendPoints(stroke: Stroke): void {
    this.board.appendPoints(stroke);
    this.#followPoint(stroke.points[stroke.points.length - 1] ?? [0, 0, 0]);
  }

  #followPoint([x, y]: Point): void {
    if (this.#followsPen && !this.#isScreenShared) this.#zoom.followPoint(x / MAX_COORDINATE, y / MAX_COORDINATE);
  }

  /** Hides the slide and the strokes, but not a shared screen. */
  setWithheld(isWithheld: boolean): void {
    if (isWithheld === this.#isWithheld) return;
    this.#isWithheld = isWithheld;
    for (const { style } of [this.#slideHolder, this.board.underlay, this.board.canvas])
      style.visibility = isWithheld ? "hidden" : "";
    this.#render();
  }

  setScreenShared(isShared: boolean): void {
    this.#isScreenShared = isShared;
    if (!isShared) this.screenTile.showStream(undefined);
    this.#zoom.setEnabled(false);
    this.#render();
  }

  showScreenFrame(frame: VideoFrame): void {
    this.#setScreenSize(frame.displayWidth, frame.displayHeight);
    this.screenTile.showFrame(frame);
  }

  #setScreenSize(width: number, height: number): void {
    // The layers round the same ratio differently.
    if (height === 0 || Math.abs(width / height - this.#screenAspect) < 0.01) return;
    this.#screenAspect = width / height;
    this.#render();
  }

  #render(): void {
    const { slide } = this.#page;
    const isLoading = this.#page.isLoading || this.#isWithheld;
    const image = slide && this.#images.get(slide.id);
    if (this.#slideHolder.firstChild !== image) this.#slideHolder.replaceChildren(...(image ? [image] : []));
    const pageAspect = slide ? slide.width / slide.height : BOARD_ASPECT;
    const aspect = this.#isScreenShared ? this.#screenAspect : pageAspect;
    this.element.style.setProperty("--aspect", String(aspect));
    this.element.classList.toggle("is-tall", aspect < TALL_ASPECT);
    this.element.classList.toggle("is-screen", this.#isScreenShared);
    this.board.setAspect(pageAspect);
    this.#zoom.setEnabled(this.#isScreenShared || slide !== undefined);
    const values = { page: this.getPageNumber(), count: this.countPages() };
    const isSlideLoading = slide !== undefined && image === undefined;
    this.board.canvas.setAttribute("aria-label", getString(slide ? "slides.label" : "board.label", values));
    setText(
      this.#pageLabel,
      getString(isLoading ? "board.loading" : isSlideLoading ? "slides.loading" : "board.page", values),
    );
    this.#pageLabel.classList.toggle("is-loading", isLoading || isSlideLoading);
    // The corner of a slide can have content, or be out of view.
    (image === undefined ? this.#slideHolder.parentElement : this.element)?.append(this.#pageLabel);
  }
}
