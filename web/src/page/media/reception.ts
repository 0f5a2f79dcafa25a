/** Chooses how much video a viewer receives: by the size of the picture, the chosen quality and the tab's visibility. */

import type { VideoPreference } from "../../lib";
import type { Room } from "../room/room";
import { createButton, createIconButton, setPressed } from "../ui/dom";
import { getString } from "../ui/strings";
import { getQuality, setSavingData, showDataDialog } from "./data-settings";
import { StillBudget } from "./still-budget";

/** The widths of the teacher's two lower layers, which may be enlarged by up to MAX_ENLARGEMENT. */
const LAYER_WIDTHS = [320, 640];
const MAX_ENLARGEMENT = 1.35;
/** A denser screen gains little from more pixels of a face, and they cost data. */
const MAX_PIXEL_RATIO = 2;

/** Every layer of a screen is legible, and the highest is for a window wider than this, in CSS pixels. */
const WIDE_SCREEN_WIDTH = 900;

const LOWEST_LAYER: VideoPreference = { layerCount: 1, students: false };

export function getVideoPreference(pictureWidth: number, isScreen = false): VideoPreference {
  const quality = getQuality();
  if (quality === "saver" || document.hidden) return { layerCount: 0, students: false };
  if (quality === "low") return LOWEST_LAYER;
  if (isScreen) return { layerCount: pictureWidth > WIDE_SCREEN_WIDTH ? 3 : 2, students: true };
  const width = pictureWidth * Math.min(devicePixelRatio, MAX_PIXEL_RATIO);
  return {
    layerCount: 1 + LAYER_WIDTHS.filter((layerWidth) => layerWidth * MAX_ENLARGEMENT < width).length,
    students: true,
  };
}

/** Calls `applyPreference` now and at each change, adds the quality settings to the teacher's tile, and returns the data saver's button. */
export function manageReception(room: Room, applyPreference: (preference: VideoPreference) => void): HTMLElement {
  const tile = room.teacherTile;
  let applied = "";
  let usedSize: number | undefined;
  /** Exists while the data saver shows a shared screen. */
  let stills: StillBudget | undefined;
  const update = () => {
    const isSaving = getQuality() === "saver";
    setPressed(button, isSaving);
    room.element.classList.toggle("is-saving-data", isSaving);
    const { isScreenShared, boardArea } = room;
    const { state, teacherName } = room.state.lifecycle;
    const hint =
      state === "away" ? "video.away" : isScreenShared ? "screen.shared" : isSaving ? "video.saver" : "video.none";
    tile.setPerson(teacherName || getString("teacher"), getString(hint));
    // A WHEP session counts no bytes, so it cannot keep a budget.
    stills = isSaving && isScreenShared && usedSize !== undefined ? (stills ?? new StillBudget()) : undefined;
    const isScreenOff = isSaving && stills === undefined;
    boardArea.screenTile.element.classList.toggle("is-off", isScreenOff);
    boardArea.screenTile.setPerson("", getString(isScreenOff ? "screen.saver" : "screen.loading"));
    const preference =
      stills?.isReceiving && !document.hidden
        ? LOWEST_LAYER
        : getVideoPreference((isScreenShared ? boardArea : tile).element.clientWidth, isScreenShared);
    if (JSON.stringify(preference) === applied || !room.element.isConnected) return;
    applied = JSON.stringify(preference);
    applyPreference(preference);
  };
  room.observeEvent = (event) => {
    if (event.type === "picture" && event.isScreen) stills?.recordPicture();
    if (event.type !== "status") return;
    const [isFirst, wasReceiving] = [usedSize === undefined, stills?.isReceiving];
    usedSize = event.transferredSize;
    stills?.recordUsage(performance.now(), usedSize);
    if (isFirst || stills?.isReceiving !== wasReceiving) update();
  };
  const toggle = () => {
    setSavingData(getQuality() !== "saver");
    update();
  };
  const button = createButton("secondary", getString("data.saver"), toggle, "saver");
  button.id = "data-saver";
  tile.element.append(createIconButton("gauge", getString("data.title"), () => showDataDialog(() => usedSize, update)));
  new ResizeObserver(update).observe(tile.element);
  room.handleTeacherChange = update;
  document.addEventListener("visibilitychange", update, { signal: room.signal });
  update();
  return button;
}
