/** The student's page. Users' text reaches the document only through `textContent`. */

import { joinClass, type Phase, type Session, type SessionEvent, type StageSlot } from "../lib";
import { BoardView } from "./board";

const PHASE_LABELS: Record<Phase, string> = {
  connecting: "Connecting",
  audience: "In the audience",
  invited: "Invited to the stage",
  onStage: "On stage",
  returning: "Leaving the stage",
  ended: "Class ended",
};

function getElement<T extends HTMLElement = HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

function setText(id: string, value: string | number): void {
  const element = getElement(id);
  if (element.textContent !== String(value)) element.textContent = String(value);
}

/** Shows `message`, or hides the error if it is empty. */
function showError(message: string): void {
  setText("error", message);
  getElement("error").hidden = message === "";
}

function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

const board = new BoardView(getElement("board"));
const joinButton = getElement<HTMLButtonElement>("join");
const handButton = getElement<HTMLButtonElement>("hand");
const frameCounts = { audio: 0, video: 0, corrupt: 0 };
let phase: Phase = "connecting";
let isHandRaised = false;
let isTeacher = false;

function showStage(slots: StageSlot[]): void {
  const items = slots.map((slot) => {
    const name = document.createElement("bdi");
    name.textContent = slot.name || slot.user;
    const state = document.createElement("small");
    state.textContent = slot.isSpeaking ? "speaking" : "invited";
    const item = document.createElement("li");
    item.append(name, state);
    return item;
  });
  getElement("stage").replaceChildren(...items);
  getElement("stage-empty").hidden = items.length > 0;
}

function showHand(isRaised: boolean): void {
  isHandRaised = isRaised;
  setText("hand", isRaised ? "Lower hand" : "Raise hand");
  setText("hand-state", isRaised ? "Hand is up" : "Hand is down");
}

function holdsSlot(): boolean {
  return !isTeacher && (phase === "invited" || phase === "onStage");
}

function showPhase(newPhase: Phase): void {
  // An invitation takes the student out of the hand queue.
  if (holdsSlot()) showHand(false);
  phase = newPhase;
  showError("");
  setText("phase", PHASE_LABELS[phase]);
  setText("leave", phase === "invited" ? "Decline" : "Leave the stage");
  getElement("hand-card").hidden = isTeacher || holdsSlot() || phase === "ended";
  getElement("invitation").hidden = !holdsSlot();
  getElement("accept").hidden = phase !== "invited";
}

function handleEvent(event: SessionEvent): void {
  switch (event.type) {
    case "audio":
    case "video":
      if (event.integrity !== "unchecked") frameCounts[event.integrity === "verified" ? event.type : "corrupt"]++;
      break;
    case "snapshot":
    case "event":
      setText("event-index", event.index);
      break;
    case "stage":
      showStage(event.slots);
      break;
    case "board":
      setText("page-number", `page ${event.page + 1}`);
      board.replaceStrokes(event.strokes);
      break;
    case "draw":
      board.appendPoints(event.stroke);
      break;
    case "phase":
      showPhase(event.phase);
      break;
    case "status":
      if (event.phase === "connecting") break;
      setText("delay", `${Math.round(event.delayMs)} ms`);
      setText("round-trip", `${Math.round(event.roundTripTimeMs)} ms`);
      setText("hand-count", event.handCount);
      for (const [kind, count] of Object.entries(frameCounts)) setText(`${kind}-count`, count);
      break;
    case "connectionFailure":
      if (phase === "connecting") showError(`Cannot reach the class (${event.reason}). Trying again.`);
      break;
    case "error":
      setText("phase", "Stopped");
      showError(`The connection stopped: ${event.message}. Reload the page to join again.`);
      break;
  }
}

async function toggleHand(session: Session): Promise<void> {
  // Disabling the button would take the keyboard focus from it.
  if (handButton.ariaBusy === "true") return;
  handButton.ariaBusy = "true";
  setText("hand-state", "Sending…");
  try {
    const answer = await session.submitRequest({ kind: isHandRaised ? "lowerHand" : "raiseHand" });
    if (answer.outcome === "accepted") showHand(!isHandRaised);
    else setText("hand-state", `Refused: ${answer.refusal}`);
  } catch (error) {
    setText("hand-state", getErrorMessage(error));
  }
  handButton.ariaBusy = "false";
}

async function leaveStage(session: Session): Promise<void> {
  try {
    const answer = await session.submitRequest({ kind: "leave" });
    if (answer.outcome === "refused" && answer.refusal !== "notOnStage") showError(`Cannot leave: ${answer.refusal}`);
  } catch (error) {
    showError(`Cannot leave: ${getErrorMessage(error)}`);
  }
}

async function startSession(token: string): Promise<void> {
  joinButton.disabled = true;
  showError("");
  setText("phase", PHASE_LABELS.connecting);
  try {
    const session = await joinClass({ token, gatewayUrl: location.origin, handleEvent, verifySyntheticFrames: true });
    setText("name", session.name);
    getElement("lobby").hidden = true;
    getElement("class").hidden = false;
    isTeacher = session.isTeacher;
    showPhase("connecting");
    getElement("accept").onclick = () => session.acceptInvitation();
    getElement("leave").onclick = () => void leaveStage(session);
    handButton.onclick = () => void toggleHand(session);
    addEventListener("pagehide", () => session.close());
  } catch (error) {
    setText("phase", "Not joined");
    showError(`Cannot join: ${getErrorMessage(error)}`);
    joinButton.disabled = false;
  }
}

// The token is in the fragment, which a browser sends to no server and in no Referer header.
const token = new URLSearchParams(location.hash.slice(1)).get("token");
if (token) {
  joinButton.onclick = () => void startSession(token);
} else {
  getElement("lobby").hidden = true;
  showError("This link has no token. Open the join link that you were given; it ends with #token=…");
}
// Another join link differs only in the fragment, so opening it does not load the page again.
addEventListener("hashchange", () => location.reload());
