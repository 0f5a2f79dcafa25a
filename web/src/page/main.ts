/** The page's entry point: it leads from the link over the lobby into the class, and out of it. */

import { type ClassInfo, fetchClassInfo, getSupport, joinClass, type Session, type SessionEvent } from "../lib";
import { loadAssetUrl } from "../lib/assets";
import { fetchCourse } from "../lib/courses";
import { isFinalError } from "../lib/join";
import {
  addFallbackGateways,
  fetchFallbackGatewayUrls,
  hasErrorCode,
  type Link,
  parseLink,
  pollClassEnd,
  pollClassInfo,
} from "./link";
import { loadPreview, storePreview } from "./lobby/class-preview";
import { createEarlierClassesButton } from "./lobby/earlier-classes";
import { describeEndedClass, type ExitReason, showEnd } from "./lobby/end-screen";
import { selectJoinedLesson, storeJoinedLesson } from "./lobby/joined-lesson";
import { watchWaitingRoom } from "./lobby/lesson-watch";
import { Lobby, type LobbyActions, showMessage } from "./lobby/lobby";
import {
  checkDownloads,
  createReplayButton,
  offerDownloads,
  offerRewind,
  openReplay,
  reportOfflineReplays,
} from "./lobby/recording";
import { selectTabletLesson, storeTabletLesson } from "./lobby/tablet-lesson";
import { type CaptureDevices, createCaptureDevices } from "./media/capture";
import { pollEncoderProblems } from "./media/encoder-problems";
import { startMediaSession } from "./media/phone";
import { getVideoPreference, manageReception } from "./media/reception";
import { reloadIfOutdated, setInstalledLink } from "./offline";
import { openParentChannel, reportScreen } from "./parent-channel";
import { cancelPreload, continuePreload, scheduleStorage } from "./preload";
import { ClassStorage } from "./room/class-storage";
import { Moderation } from "./room/moderation";
import { pollRecordingState } from "./room/recording-notice";
import { type RoleControls, Room } from "./room/room";
import { StudentControls } from "./room/student";
import { TabletControls } from "./room/tablet";
import { TeacherControls } from "./room/teacher";
import { showViewerCode } from "./room/viewer-code";
import { startWatching } from "./room/watcher";
import { getDownloadsKey, loadValue } from "./storage";
import { guardActivation } from "./ui/activation";
import { createButton, createElement } from "./ui/dom";
import { describeError } from "./ui/errors";
import { getString, loadTranslation } from "./ui/strings";

/** build/main.ts bundles this file twice. page.js omits the teacher's and moderators' controls, which staff.js has. */
declare const HAS_STAFF_CONTROLS: boolean;

/** The width assumed for the teacher's picture until the screen is laid out. */
const INITIAL_PICTURE_WIDTH = 320;
/** Spreads the joins of the students whom a recovery of the servers has dismissed at once. */
const MAX_REJOIN_DELAY_MS = 2000;
/** The mean time between two checks of a student whether a new class has the name of one that has ended. */
const SUCCESSOR_POLL_INTERVAL_MS = 20_000;

/** Adds the controls of the session's role to `room`. */
function startRole(
  link: Link,
  session: Session,
  room: Room,
  devices: CaptureDevices,
  storage: ClassStorage,
): RoleControls {
  if (HAS_STAFF_CONTROLS && session.role === "teacher")
    return new TeacherControls(link, session, room, devices, storage);
  if (HAS_STAFF_CONTROLS && session.role === "tablet") return new TabletControls(session, room, storage);
  const dataSaverButton = manageReception(room, (preference) => session.setVideoPreference(preference));
  if (HAS_STAFF_CONTROLS && session.role === "moderator") {
    room.teacherTile.element.after(createElement("div", { class: "toggles" }, dataSaverButton));
    void pollEncoderProblems(link, room.element, (text) =>
      text ? room.notices.show("encoder", text) : room.notices.hide("encoder"),
    );
    return new Moderation(link, session, room, storage);
  }
  return new StudentControls(session, room, devices, dataSaverButton, storage);
}

/** Repeats the join until it succeeds or is refused for good, because the nodes of a restored cluster start in any order. */
async function rejoinClass(lobby: Lobby, rolledBackSession: Session): Promise<void> {
  const devices = createCaptureDevices(lobby.link.role);
  for (let minDelayMs = 0; ; minDelayMs = MAX_REJOIN_DELAY_MS) {
    await new Promise((resolve) => setTimeout(resolve, minDelayMs + Math.random() * MAX_REJOIN_DELAY_MS));
    try {
      return await enterClass(lobby, devices, rolledBackSession);
    } catch (error) {
      if (lobby.info?.state === "ended") return showEndedClass(lobby.link, lobby.info);
      if (isFinalError(error)) return;
    }
  }
}

async function enterClass(lobby: Lobby, devices: CaptureDevices, rolledBackSession?: Session): Promise<void> {
  // The first event arrives in a later task, when the constants below exist.
  const session = await joinClass({
    ...lobby.link,
    handleEvent,
    video: getVideoPreference(INITIAL_PICTURE_WIDTH),
    waitForClass: () => lobby.waitForClass(),
    waitForApproval: () => lobby.waitForDescription(),
    rolledBackSession,
    isTablet: lobby.mode === "tablet",
    joinsWhileLoading: lobby.link.role === "student",
    handleProgress: (share) => lobby.showProgress(share),
  });
  const link = {
    ...lobby.link,
    role: session.role,
    gatewayUrl: session.gatewayUrl,
    classId: session.classId,
    isRecorded: session.isRecorded,
    get token() {
      // A tablet's own token does not download the teacher's files.
      return session.role === "tablet" ? lobby.link.token : session.token;
    },
    fallbackToken: session.role === "tablet" ? session.token : lobby.link.token,
    replayToken: session.replayToken,
  };
  const room = new Room({
    link,
    info: lobby.info,
    isRecorded: session.isRecorded,
    leave: confirmAndLeave,
    leaveForParent,
  });
  showViewerCode(room.element, () => session.viewerCode);
  const storage = new ClassStorage(session);
  const controls = startRole(link, session, room, devices, storage);
  if (session.isRecorded && link.role !== "student") void pollRecordingState(link, room);
  const updateRewind = session.isRecorded && link.role === "student" ? offerRewind(link, session, room) : undefined;
  if (session.role === "student" || session.role === "moderator") startMediaSession(session, room);
  // The preload may have failed, and the join have repeated it.
  scheduleStorage();
  if (link.followsCourse) storeJoinedLesson(link);
  addEventListener("pagehide", () => leaveClass("left"));
  if (session.role === "student") {
    watchWaitingRoom(room, ({ className, title }) => {
      leaveClass("left");
      // Neither the student nor an embedding site must take this for the end.
      showMessage(title, getString("lobby.joining"));
      reportScreen({ screen: "loading" });
      void openLink({ ...lobby.link, className }, true);
    });
  } else if (session.role === "moderator") watchWaitingRoom(room);
  else if (HAS_STAFF_CONTROLS && session.role === "tablet") storeTabletLesson(room);
  room.handleClassEnd = () => leaveClass("classEnded");
  if (link.role !== "student") {
    void pollClassEnd(link, room.element, room.handleClassEnd, () => !room.state.isConnected());
  }

  async function confirmAndLeave(): Promise<void> {
    if ((await controls.prepareLeave?.()) === false) return;
    await controls.releaseClaims?.();
    leaveClass("left");
  }

  async function leaveForParent(): Promise<string | undefined> {
    if (controls.hasUnsavedChanges?.()) return "the page has changes that are not saved yet";
    await controls.releaseClaims?.();
    leaveClass("left");
    return undefined;
  }

  function leaveClass(reason: ExitReason): void {
    if (!room.element.isConnected) return;
    const warnings = controls.hasUnsavedChanges?.() ? [getString("leave.unsaved")] : [];
    const isCanceled = room.state.isBeforeScheduledClass();
    controls.close?.();
    storage.close();
    for (const device of Object.values(devices)) device.close();
    session.close();
    if (reason === "classEnded") storage.deleteRecords();
    showEnd(
      { ...link, isCanceled },
      reason,
      ...warnings.map((text) => createElement("p", { id: "unsaved", class: "error" }, text)),
    );
  }

  function handleEvent(event: SessionEvent): void {
    updateRewind?.(event);
    room.handleEvent(event);
    controls.handleEvent(event);
    if (event.type === "ended") {
      leaveClass(event.reason);
      // Teachers and moderators must read that their changes may be missing. After a refusal, a student has the same screen.
      if (event.reason === "rolledBack" && session.role === "student") void rejoinClass(lobby, session);
    } else if (event.type === "error") {
      console.error(event.message);
      leaveClass("error");
    } else if (event.type === "encoderFailure" && event.device !== "screen") {
      devices[event.device].reportFailure(event.message);
    } else if (event.type === "audioState") {
      const action = { label: getString("notice.resumeAudio"), handleClick: () => session.resumeAudio() };
      if (event.isRunning) room.notices.hide("audio");
      else room.notices.show("audio", getString("notice.audioPaused"), action);
    }
  }
}

/** An academy can give each day's class the same name, so an early student's link can find yesterday's. */
function showEndedClass(link: Link, ended: ClassInfo): void {
  cancelPreload();
  const reloadPage = () => location.reload();
  const notes = [describeEndedClass(ended)];
  // A course's next lesson usually has another name.
  if (link.course === "") notes.push(createElement("p", {}, getString("ended.successorHint")));
  const card = showEnd(
    { ...link, classId: ended.id, endedAt: ended.endedAt, isRecorded: ended.isRecorded, isCanceled: ended.isCanceled },
    "classEnded",
    ...notes,
  );
  card.append(createEarlierClassesButton(link));
  const intervalMs = link.role === "student" ? SUCCESSOR_POLL_INTERVAL_MS : undefined;
  // An expired link can lead to no later class.
  pollClassInfo(link, ({ id }) => id !== ended.id, intervalMs).then(reloadPage, () => {});
}

/** Shows why the link leads to no class, and the downloads that it covers. Only a device that is offline plays one unasked. */
function showLinkFailure(link: Link, error: unknown): void {
  const isInvalid = hasErrorCode(error, "invalid_token") || (link.className === "" && link.course === "");
  const retryButton = createButton("secondary", getString("earlier.retry"), () => location.reload());
  const card = isInvalid
    ? showMessage(getString("link.invalid"), getString("error.invalid_token"))
    : showMessage(link.className || link.course, describeError(error), retryButton);
  offerDownloads(link, card, !isInvalid && !navigator.onLine && !parameters.has("lessons")).catch(console.warn);
}

/** Resolves with the class's description, if there is one. Resolves with undefined once it has shown another screen than the lobby. */
async function resolveLink(link: Link, hasDownload: boolean): Promise<{ info: ClassInfo | undefined } | undefined> {
  let info: ClassInfo | undefined;
  try {
    info = await (globalThis.classInfoRequest ?? fetchClassInfo(link));
  } catch (error) {
    // After any other failure, a person can join without the information.
    if (link.className === "" || hasErrorCode(error, "invalid_token") || (hasDownload && !navigator.onLine))
      return void showLinkFailure(link, error);
  } finally {
    storePreview(link, info);
  }
  document.title = info?.title || link.className || getString("title");
  return info?.state === "ended" ? void showEndedClass(link, info) : { info };
}

/** `isJoined` is set for a student who comes from the room of another lesson. */
async function openLink(link: Link, isJoined = false): Promise<void> {
  const { canJoin, canWatch } = getSupport();
  // The staff's script also uses functions that date from Chrome 98, of which this is the newest.
  if (link.role === "student" ? !canJoin && !canWatch : !canJoin || !("structuredClone" in globalThis)) {
    showMessage(getString("browser.unsupported"), getString("browser.unsupportedHint"));
    return;
  }
  const hasDownload = loadValue(getDownloadsKey(link)) !== undefined;
  const [preview, resolution] = [canJoin ? loadPreview(link) : undefined, resolveLink(link, hasDownload)];
  void addFallbackGateways(link, preview && resolution);
  const showLobby = (info?: ClassInfo) => {
    const devices = createCaptureDevices(link.role, info?.id);
    const actions: LobbyActions = {
      enterClass: (lobby) => (canJoin ? enterClass(lobby, devices) : startWatching(lobby)),
      showEndedClass: (ended) => showEndedClass(link, ended),
    };
    return new Lobby(link, info, devices, actions, preview);
  };
  const earlyLobby = preview && showLobby();
  const resolved = await resolution;
  if (resolved === undefined) return earlyLobby?.cancelPreview();
  earlyLobby?.replacePreview(resolved.info);
  const lobby = earlyLobby ?? showLobby(resolved.info);
  if (isJoined) lobby.joinAgain();
  // The link can lead to a newer class, or the network can be down.
  if (hasDownload && resolved.info === undefined)
    document
      .querySelector(".card")
      ?.append(createElement("p", {}, getString("download.offered")), createReplayButton(link));
}

/** Opens the class of `link`. For a link that names only a course, that is the current lesson or else the list of lessons. */
async function selectClass(link: Link): Promise<void> {
  if (link.course === "" || link.className !== "") return openLink(link);
  try {
    // A gateway without floor control can name a lesson that has ended, so the others must be known.
    const course = await fetchCourse({ ...link, fallbackGatewayUrls: await fetchFallbackGatewayUrls() });
    if (course.current !== undefined && !parameters.has("lessons")) {
      const selectLesson = HAS_STAFF_CONTROLS && link.role === "teacher" ? selectTabletLesson : selectJoinedLesson;
      const className = await selectLesson(link, course.current);
      // A teacher's join replaces the lesson's teacher, so a guess leads to the list.
      const isGuess = course.isUncertain && className === course.current.className;
      if (!isGuess) return void openLink({ ...link, className, followsCourse: true });
    }
    const { showCourse }: typeof import("./lobby/course") = await import(await loadAssetUrl("course.js"));
    showCourse(link, course, showMessage);
  } catch (error) {
    showLinkFailure(link, error);
  }
  cancelPreload();
}

// The token is in the fragment, which a browser sends to no server and in no Referer header.
const parameters = new URLSearchParams(location.hash.slice(1));
const [token, recordingId] = [parameters.get("token"), Number(parameters.get("recording"))];

async function startPage(): Promise<void> {
  guardActivation();
  openParentChannel();
  checkDownloads(parseLink(token ?? "")).catch(() => {});
  const reportReplays = () => reportOfflineReplays(parseLink(token ?? "")).catch(() => {});
  void reportReplays();
  addEventListener("online", reportReplays);
  setInstalledLink();
  reloadIfOutdated().catch(() => {});
  if (token && !recordingId && getSupport().canJoin) continuePreload();
  else cancelPreload();
  await Promise.all([loadTranslation(), globalThis.styleSheetRequest]);
  if (token && recordingId) {
    const link = { ...parseLink(token), classId: recordingId };
    void addFallbackGateways(link);
    void openReplay(link);
  } else if (token) void selectClass(parseLink(token));
  else showMessage(getString("link.missing"), getString("link.missingHint"));
}

void startPage();
// Another join link differs only in the fragment, so opening it does not load the page again.
addEventListener("hashchange", () => location.reload());
