/** The ways into a class's recording. The player is a bundle of its own, so that joining a class does not download it. */

import type { Session, SessionEvent, Status } from "../../lib";
import { loadAssetUrl, prefetchAssets } from "../../lib/assets";
import type { Rewind } from "../../replay/main";
import { fetchFallbackGatewayUrls, type Link } from "../link";
import { reportScreen } from "../parent-channel";
import type { Room } from "../room/room";
import { DOWNLOAD_CACHE_PREFIX, getReplayKey, listKeys, loadValue, type MissedInterval, storeValue } from "../storage";
import { runBusy } from "../ui/activation";
import { createButton } from "../ui/dom";
import { describeError } from "../ui/errors";
import { formatDuration, getString } from "../ui/strings";
import { loadStyleSheet } from "../ui/style-sheet";
import { showMessage } from "./lobby";

const REWIND_SECONDS = 30;
/** A student who has missed more is offered a rewind, to RESUME_LEAD_US before the interruption. */
const MIN_MISSED_US = 10e6;
const RESUME_LEAD_US = 3e6;
/** A rewind that takes longer to open shows a notice. */
const SLOW_REWIND_MS = 2000;

let hasStyleSheet = false;

async function loadPlayer(): Promise<typeof import("../../replay/main")> {
  const [module] = await Promise.all([
    loadAssetUrl("replay.js").then((url) => import(url)),
    hasStyleSheet || loadAssetUrl("replay.css").then(loadStyleSheet),
  ]);
  hasStyleSheet = true;
  return module;
}

/**
 * Removes the revoked downloads, also partial ones, whichever screen the link leads to. It also gives the service worker the player and
 * the formula renderer of this release, without which earlier downloads would not open offline.
 */
export async function checkDownloads(link: Link): Promise<void> {
  if (!(await caches.keys()).some((name) => name.startsWith(DOWNLOAD_CACHE_PREFIX))) return;
  const { removeRevokedDownloads } = await loadPlayer();
  prefetchAssets("tex.js", "tex.css");
  await removeRevokedDownloads({ ...link, fallbackGatewayUrls: await fetchFallbackGatewayUrls() }, () => true);
}

/** Reports what the link's student has played of any of its recordings while no gateway answered. */
export async function reportOfflineReplays(link: Link): Promise<void> {
  const keys = listKeys("replay/").filter((key) => {
    const { className, seconds = 0, reportedSeconds = 0 } = loadValue(key) ?? {};
    const isCovered = className !== undefined && (link.course !== "" || className === link.className);
    return isCovered && key === getReplayKey(Number(key.split("/")[1]), link.user) && seconds >= reportedSeconds + 1;
  });
  if (link.role !== "student" || keys.length === 0) return;
  const { reportStoredProgress } = await loadPlayer();
  for (const key of keys) await reportStoredProgress(link, key);
}

/** Adds the downloads that `link` covers to `card`, a screen that no gateway could fill. With `playsSingle`, it plays the only one. */
export async function offerDownloads(link: Link, card: HTMLElement, playsSingle: boolean): Promise<void> {
  if (listKeys("downloads/").length === 0) return;
  const { appendDownloads, listDownloads } = await loadPlayer();
  const manifests = await listDownloads(link);
  const single = playsSingle && manifests.length === 1 ? manifests[0] : undefined;
  if (single) await openReplay({ ...link, className: single.name, classId: single.id }, getString("download.offline"));
  else appendDownloads(card, manifests);
}

/** `notice` says why the player has opened, if the person has not asked for it. */
export async function openReplay(link: Link, notice?: string): Promise<void> {
  const reloadButton = createButton("primary", getString("recording.watch"), () => location.reload());
  await loadPlayer().then(
    ({ showReplay }) => {
      reportScreen({ screen: "recording" });
      return showReplay(link, showMessage, notice);
    },
    (error) => showMessage(getString("recording.watch"), describeError(error), reloadButton),
  );
}

export function createReplayButton(link: Link): HTMLElement {
  const button: HTMLElement = createButton("primary", getString("recording.watch"), () =>
    runBusy(button, () => openReplay(link)),
  );
  return button;
}

/** Adds the rewind button to `room`, and returns the handler of the session's events. */
export function offerRewind(link: Link, session: Session, room: Room): (event: SessionEvent) => void {
  const { classId, logEpoch, user } = session;
  const stored = loadValue("lastHeard");
  const isStored = stored?.classId === classId && stored.logEpoch === logEpoch && stored.user === user;
  let heardUs = isStored ? stored.timeUs : 0;
  let missed = isStored ? stored.missed : undefined;
  let hasInheritedOffer = missed !== undefined;
  let rewind: Rewind | undefined;

  const storePosition = () => storeValue("lastHeard", { classId, user, logEpoch, timeUs: getPlayedTime(), missed });

  function withdrawOffer(): void {
    missed = undefined;
    room.notices.hide("rewind");
    storePosition();
  }

  function offerResumption({ startUs, durationUs }: MissedInterval): void {
    room.notices.show(
      "rewind",
      getString("recording.missed", { duration: formatDuration(durationUs / 1e6) }),
      { label: getString("recording.resume"), handleClick: () => rewindTo(startUs - RESUME_LEAD_US) },
      { label: getString("notice.dismiss"), handleClick: withdrawOffer },
    );
  }

  async function rewindTo(timeUs: number, backSeconds = 0): Promise<void> {
    // The offer stays while the student is invited or on stage.
    if (button.hidden) return room.notices.showBriefly("afterTurn", getString("recording.afterTurn"));
    room.notices.hide("rewindState");
    const timerId = setTimeout(() => room.notices.show("rewindState", getString("list.loading")), SLOW_REWIND_MS);
    let describeFailure = describeError;
    try {
      const player = await loadPlayer();
      describeFailure = player.describeReplayError;
      const source = rewind?.isBehind ? undefined : await player.openRecording(link);
      if (rewind?.isBehind) rewind.seekTo({ logEpoch, timeUs }, backSeconds);
      else if (source && !button.hidden)
        rewind = new player.Rewind({ session, room, rewindTo }, source, { logEpoch, timeUs }, backSeconds);
      room.notices.hide("rewindState");
      if (rewind?.isBehind) withdrawOffer();
    } catch (error) {
      room.notices.showBriefly("rewindState", describeFailure(error));
    }
    clearTimeout(timerId);
  }

  function recordPosition({ phase, positionUs }: Status): void {
    const { state } = room.state.lifecycle;
    button.hidden = phase !== "audience" || state === "waiting" || state === "connecting";
    if ((state !== "live" && state !== "away") || positionUs < heardUs + 1e6) return;
    const hasMissed = heardUs > 0 && positionUs - heardUs > MIN_MISSED_US && !rewind?.isBehind;
    if (hasMissed)
      missed = { startUs: missed?.startUs ?? heardUs, durationUs: (missed?.durationUs ?? 0) + positionUs - heardUs };
    if (missed !== undefined && (hasMissed || hasInheritedOffer)) offerResumption(missed);
    hasInheritedOffer = false;
    heardUs = positionUs;
    storePosition();
  }

  const getPlayedTime = () => (rewind?.isBehind ? rewind.getClassTime().timeUs : heardUs);
  const button = createButton("quiet", getString("recording.back"), () => rewindTo(getPlayedTime(), REWIND_SECONDS));
  button.id = "rewind";
  button.hidden = true;
  room.side.append(button);

  /** If the recording cannot be played, the screen after the class stays. */
  async function continueInPlayer(): Promise<void> {
    const { showReplay } = await loadPlayer();
    if (await showReplay(link, () => {}, getString("recording.continued"))) reportScreen({ screen: "recording" });
  }

  return (event) => {
    if (event.type === "ended" && event.reason === "classEnded" && rewind?.isBehind) {
      rewind.storePosition();
      void continueInPlayer();
    }
    rewind?.handleEvent(event);
    if (event.type === "status") recordPosition(event);
  };
}
