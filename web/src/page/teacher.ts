/** The teacher's screen. */

import { getSupport, type Session, type SessionEvent } from "../lib";
import { BoardEditor } from "./board-editor";
import type { CaptureDevices } from "./capture";
import { createElement, createIcon, setText } from "./dom";
import { Moderation } from "./moderation";
import { connectDevices } from "./publisher";
import type { Room } from "./room";
import { createScreenShareButton } from "./screen-share";
import { SlideUpload } from "./slide-upload";
import { formatShare, getString } from "./strings";

/** Below this share of students who hear on time, the figure is highlighted. */
const LOW_ON_TIME_SHARE = 0.95;

/** Adds the teacher's controls to `room`, and returns their event handler. */
export function startTeacher(session: Session, room: Room, devices: CaptureDevices): (event: SessionEvent) => void {
  session.setVideoPreference({ layerCount: 0, students: true });
  const moderation = new Moderation(session, room);
  const editor = new BoardEditor(session, room, moderation.log);
  const screenButton = createScreenShareButton(session, room);
  const upload = new SlideUpload(session, room, editor);
  upload.element.append(screenButton);
  editor.addTools(upload.element);
  room.content.prepend(editor.toolbar);

  const tile = room.teacherTile;
  tile.setPerson(getString("you"), getString("video.none"), session.name);
  const handleMicrophoneChange = () => tile.setMuted(devices.microphone.track === undefined);
  const toggles = connectDevices({ session, room, devices, getOwnTile: () => tile, handleMicrophoneChange });
  tile.element.after(createElement("div", { class: "toggles" }, ...toggles));
  if (!getSupport().canSpeak) room.showNotice("cannotSpeak", getString("notice.cannotSpeak"));

  const viewerCount = createElement("span", { id: "viewer-count" });
  const onTimeText = createElement("span", { id: "on-time" });
  const onTime = createElement("span", { class: "fact", hidden: "" }, createIcon("sound"), onTimeText);
  room.facts.append(createElement("span", { class: "fact" }, createIcon("people"), viewerCount), onTime);

  return (event) => {
    moderation.handleEvent(event);
    editor.handleEvent(event);
    if (event.type === "phase" && event.phase === "onStage") room.showPhase("audience");
    if (event.type !== "status") return;
    setText(viewerCount, getString("audience.count", { count: event.viewerCount }));
    onTime.hidden = event.viewerCount === 0;
    const share = event.onTimeCount / (event.viewerCount || 1);
    onTime.classList.toggle("is-low", share < LOW_ON_TIME_SHARE);
    setText(onTimeText, getString("audience.onTime", { share: formatShare(share) }));
  };
}
