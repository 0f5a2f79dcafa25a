/** Chooses how much video a viewer receives: by the size of the picture, the data saver and the tab's visibility. */

import type { VideoPreference } from "../lib";
import { createButton, setPressed } from "./dom";
import type { Room } from "./room";
import { loadValue, storeValue } from "./storage";
import { getString } from "./strings";

/** The widths of the teacher's two lower layers, which may be enlarged by up to MAX_ENLARGEMENT. */
const LAYER_WIDTHS = [320, 640];
const MAX_ENLARGEMENT = 1.35;
/** A denser screen gains little from more pixels of a face, and they cost data. */
const MAX_PIXEL_RATIO = 2;

/** Every layer of a screen is legible, and the highest is for a window wider than this, in CSS pixels. */
const WIDE_SCREEN_WIDTH = 900;

let isDataSaverOn =
  loadValue("dataSaver") ?? (navigator as { connection?: { saveData?: boolean } }).connection?.saveData ?? false;

export function isSavingData(): boolean {
  return isDataSaverOn;
}

export function setSavingData(isSaving: boolean): void {
  isDataSaverOn = isSaving;
  storeValue("dataSaver", isSaving);
}

export function getVideoPreference(pictureWidth: number, isScreen = false): VideoPreference {
  if (isSavingData() || document.hidden) return { layerCount: 0, students: false };
  if (isScreen) return { layerCount: pictureWidth > WIDE_SCREEN_WIDTH ? 3 : 2, students: true };
  const width = pictureWidth * Math.min(devicePixelRatio, MAX_PIXEL_RATIO);
  return {
    layerCount: 1 + LAYER_WIDTHS.filter((layerWidth) => layerWidth * MAX_ENLARGEMENT < width).length,
    students: true,
  };
}

/** Calls `applyPreference` now and at each change, and returns the data saver's button. */
export function manageReception(room: Room, applyPreference: (preference: VideoPreference) => void): HTMLElement {
  const tile = room.teacherTile;
  let applied = "";
  const update = () => {
    const isSaving = isSavingData();
    setPressed(button, isSaving);
    room.element.classList.toggle("is-saving-data", isSaving);
    const { isScreenShared, boardArea } = room;
    const { state, teacherName } = room.state.lifecycle;
    const hint =
      state === "away" ? "video.away" : isScreenShared ? "screen.shared" : isSaving ? "video.saver" : "video.none";
    tile.setPerson(teacherName || getString("teacher"), getString(hint));
    boardArea.screenTile.setPerson("", getString(isSaving ? "screen.saver" : "screen.loading"));
    const preference = getVideoPreference((isScreenShared ? boardArea : tile).element.clientWidth, isScreenShared);
    if (JSON.stringify(preference) === applied || !room.element.isConnected) return;
    applied = JSON.stringify(preference);
    applyPreference(preference);
  };
  const toggle = () => {
    setSavingData(!isSavingData());
    update();
  };
  const button = createButton("secondary", getString("dataSaver"), toggle, "saver");
  button.id = "data-saver";
  button.title = getString("dataSaver.hint");
  new ResizeObserver(update).observe(tile.element);
  room.handleTeacherChange = update;
  document.addEventListener("visibilitychange", update);
  update();
  return button;
}
