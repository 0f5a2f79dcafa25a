/** The page's entry point: it leads from the link over the lobby into the class, and out of it. */

import { type EndReason, getSupport, joinClass, loadModule, type Session, type SessionEvent } from "../lib";
import { createAttendanceButton } from "./attendance";
import { type CaptureDevices, createCaptureDevices } from "./capture";
import { createButton, createElement, setText } from "./dom";
import { type Claims, showLobby, showMessage } from "./lobby";
import { Moderation } from "./moderation";
import { getVideoPreference, manageReception } from "./reception";
import { Room } from "./room";
import { getString, language } from "./strings";
import { StudentControls } from "./student";
import { startTeacher } from "./teacher";
import { startWatching } from "./watcher";

/** The width assumed for the teacher's picture until the screen is laid out. */
const INITIAL_PICTURE_WIDTH = 320;

function readClaims(token: string): Claims {
  try {
    const text = atob((token.split(".")[1] ?? "").replace(/-/g, "+").replace(/_/g, "/"));
    const claims = JSON.parse(new TextDecoder().decode(Uint8Array.from(text, (char) => char.charCodeAt(0))));
    const role = claims.role === "teacher" || claims.role === "moderator" ? claims.role : "student";
    return { role, name: String(claims.name ?? claims.sub ?? ""), className: String(claims.class ?? "") };
  } catch {
    // The gateway explains what is wrong with the token.
    return { role: "student", name: "", className: "" };
  }
}

function showEnd(reason: EndReason | "left" | "error", errorMessage = "", ...extras: HTMLElement[]): void {
  const hint = reason === "error" ? errorMessage : getString(`ended.${reason}Hint`);
  const canRejoin = reason !== "classEnded" && reason !== "banned";
  const buttons = canRejoin ? [createButton("primary", getString("ended.rejoin"), () => location.reload())] : [];
  showMessage(getString(`ended.${reason}`), hint, ...buttons, ...extras);
}

/** Adds the controls of the session's role to `room`, and returns their event handler. */
function startRole(
  session: Session,
  room: Room,
  devices: CaptureDevices,
  isSavingData: boolean,
): (event: SessionEvent) => void {
  if (session.role === "teacher") return startTeacher(session, room, devices);
  const dataSaverButton = manageReception(room, isSavingData, (preference) => session.setVideoPreference(preference));
  if (session.role === "moderator")
    room.teacherTile.element.after(createElement("div", { class: "toggles" }, dataSaverButton));
  const controls =
    session.role === "moderator"
      ? new Moderation(session, room)
      : new StudentControls(session, room, devices, dataSaverButton);
  return (event) => controls.handleEvent(event);
}

async function enterClass(token: string, devices: CaptureDevices, isSavingData: boolean): Promise<void> {
  // The first event arrives in a later task, when the constants below exist.
  const session = await joinClass({
    token,
    gatewayUrl: location.origin,
    handleEvent,
    video: getVideoPreference(isSavingData, INITIAL_PICTURE_WIDTH),
  });
  const room = new Room({
    className: session.className,
    role: session.role,
    user: session.user,
    leave: () => leaveClass("left"),
  });
  const handleRoleEvent = startRole(session, room, devices, isSavingData);
  addEventListener("pagehide", () => leaveClass("left"));
  const attendance = { gatewayUrl: location.origin, token, className: session.className, classId: session.classId };
  const endElements: HTMLElement[] = [];
  if (session.role !== "student") {
    room.facts.append(
      createAttendanceButton("quiet", attendance, (text) =>
        text ? room.showNotice("attendance", text) : room.hideNotice("attendance"),
      ),
    );
    const errorText = createElement("p", { class: "error", role: "alert" });
    endElements.push(
      createAttendanceButton("secondary", attendance, (text) => setText(errorText, text)),
      errorText,
    );
  }

  function leaveClass(reason: Parameters<typeof showEnd>[0], errorMessage?: string): void {
    for (const device of Object.values(devices)) device.close();
    room.handleScreenEnd();
    session.close();
    showEnd(reason, errorMessage, ...endElements);
  }

  function handleEvent(event: SessionEvent): void {
    room.handleEvent(event);
    handleRoleEvent(event);
    if (event.type === "ended") {
      leaveClass(event.reason);
    } else if (event.type === "error") {
      leaveClass("error", event.message);
    } else if (event.type === "encoderFailure") {
      if (event.device === "screen") room.handleScreenEnd(event.message);
      else devices[event.device].reportFailure(event.message);
    } else if (event.type === "audioState") {
      const action = { label: getString("notice.resumeAudio"), handleClick: () => session.resumeAudio() };
      if (event.isRunning) room.hideNotice("audio");
      else room.showNotice("audio", getString("notice.audioPaused"), action);
    }
  }
}

function startPage(): void {
  document.documentElement.lang = language;
  document.documentElement.dir = getString("direction");
  // The token is in the fragment, which a browser sends to no server and in no Referer header.
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  const claims = readClaims(token ?? "");
  const { canJoin, canWatch } = getSupport();
  document.title = claims.className || getString("title");
  if (!token) {
    showMessage(getString("link.missing"), getString("link.missingHint"));
  } else if (!canJoin && !(canWatch && claims.role === "student")) {
    showMessage(getString("browser.unsupported"), getString("browser.unsupportedHint"));
  } else {
    // The download overlaps the time that the person takes to tap. joinClass reports a failure.
    if (canJoin) loadModule().catch(() => {});
    const devices = createCaptureDevices(claims.role);
    showLobby(claims, devices, (isSavingData) =>
      canJoin ? enterClass(token, devices, isSavingData) : startWatching(token, claims, isSavingData, showEnd),
    );
  }
}

startPage();
// Another join link differs only in the fragment, so opening it does not load the page again.
addEventListener("hashchange", () => location.reload());
