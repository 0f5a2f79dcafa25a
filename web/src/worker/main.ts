/**
 * The worker's entry point. It drives the participant with datagrams, commands and a timer, so that
 * a busy page delays neither acknowledgements nor playout.
 */

import { type Command, EARLY_CONNECTION_ID, type Report, type TransformOptions } from "../shared/messages";
import type { Diversion, VideoPreference } from "../shared/types";
import { Channel } from "./channel";
import { Media } from "./media";
import { type Host, InvalidRequestError, Participant } from "./participant";
import { unpackModule } from "./unpack";

declare const self: DedicatedWorkerGlobalScope;

/** The headers of IPv4, UDP and RTP, and the tag of SRTP. */
const PACKET_OVERHEAD = 20 + 8 + 12 + 16;
const STATUS_INTERVAL_MS = 250;
/** Caps the timer, because setTimeout overflows on a participant's "never". */
const MAX_TIMER_DELAY_MS = 1000;
/** A frame of digital silence. Listeners tell from its size that the teacher's microphone is off (internal/view/lifecycle.go). */
const OPUS_SILENCE = Uint8Array.of(0xf8, 0xff, 0xfe);

/** A node closes a connection on which nothing has arrived for 6 s, so the participant is not given one that is close to that. */
const MAX_EARLY_IDLE_DURATION_MS = 4500;

const channels = new Map([[EARLY_CONNECTION_ID, createChannel(EARLY_CONNECTION_ID)]]);
let lastConnectionId = EARLY_CONNECTION_ID;
/** The dial that the main thread made while the module was loading, until the participant's first dial. */
let earlyDial: { node: number; openedMs: number } | undefined;
let module: WebAssembly.Module;
/** The reports of the current task. */
let reports: Report[] = [];
/** Undefined before "start", and after "close" or an error. */
let participant: Participant | undefined;
let media: Media;
let isMicrophoneOn = false;
let diversion: Diversion = "none";
/** The capture time of the newest frame with speech. */
let speechUs = 0;
/** The silence that ends the diversion "untilPause". The audio that a player still has then overlaps the rest of the pause. */
const PAUSE_US = 160_000;
let videoPreference: VideoPreference;
let transferredSize = 0;
let lastDatagramMs = 0;
let timerId: number | undefined;
let timerDeadlineMs = Infinity;

function closeChannel(connectionId: number): void {
  channels.get(connectionId)?.close();
  channels.delete(connectionId);
}

function createChannel(connectionId: number): Channel {
  return new Channel((isSupplying) =>
    self.postMessage([{ type: "setFrameSupply", connectionId, isSupplying }] satisfies Report[]),
  );
}

/** Reports whether the early connection leads to `node` and is usable. Otherwise it is closed. */
function adoptEarlyConnection(node: number): boolean {
  if (earlyDial === undefined) return false;
  const isUsable = earlyDial.node === node && performance.now() - earlyDial.openedMs < MAX_EARLY_IDLE_DURATION_MS;
  if (!isUsable) host.close(EARLY_CONNECTION_ID);
  else if (earlyDial.openedMs !== Infinity) queueMicrotask(() => runStep(() => openChannel(EARLY_CONNECTION_ID)));
  earlyDial = undefined;
  return isUsable;
}

const host: Host = {
  dial(node) {
    const connectionId = adoptEarlyConnection(node) ? EARLY_CONNECTION_ID : ++lastConnectionId;
    if (connectionId !== EARLY_CONNECTION_ID) channels.set(connectionId, createChannel(connectionId));
    reports.push({ type: "dial", connectionId, node });
    return connectionId;
  },
  isAnswered(connectionId) {
    return channels.get(connectionId)?.isAnswered ?? false;
  },
  send(connectionId, datagram) {
    transferredSize += PACKET_OVERHEAD + datagram.byteLength;
    channels.get(connectionId)?.sender.send(datagram);
  },
  close(connectionId) {
    closeChannel(connectionId);
    reports.push({ type: "closeConnection", connectionId });
  },
  emit(event) {
    switch (event.type) {
      case "audio":
        if (!event.isSilent) speechUs = Math.max(speechUs, event.captureUs);
        if (diversion === "untilPause" && event.captureUs - speechUs >= PAUSE_US)
          queueMicrotask(() => runStep(() => setDiversion("none")));
        if (diversion !== "none") reports.push({ ...event, type: "divertedAudio" });
        return media.playAudio(event, Math.max(performance.now() - timerDeadlineMs, 0), diversion === "none");
      case "video":
        if (diversion !== "none" && event.slot === 0) reports.push({ ...event, type: "divertedVideo" });
        // A relay sends a still screen's picture only once, so the live decoder needs it too.
        return diversion === "none" || event.isScreen ? media.playVideo(event) : undefined;
      case "slide":
        // An image element reads the format from the content.
        reports.push({ type: "slide", id: event.id, image: new Blob([event.payload]) });
        return;
      case "mutes":
        media.discardAudio(event.slots);
        break;
      case "phase":
        media.setOnStage(event.phase === "onStage");
        break;
      case "status":
        event.sendOverflowCount = [...channels.values()].reduce((sum, { sender }) => sum + sender.overflowCount, 0);
        event.transferredSize = transferredSize;
        event.datagramAgeMs = performance.now() - lastDatagramMs;
        event.outputDelayMs = media.queueDelayMs + media.outputLatencyMs;
        break;
    }
    reports.push(event);
  },
};

/** Runs `action`, advances the participant, and posts what they reported. An exception ends the session. */
function runStep(action?: () => void): void {
  clearTimeout(timerId);
  try {
    action?.();
    if (participant !== undefined) {
      // setTimeout truncates its delay, and would fire before the deadline.
      const delayMs = Math.min(participant.advance(), media.videoDecoders.advance(), MAX_TIMER_DELAY_MS);
      timerDeadlineMs = performance.now() + delayMs;
      timerId = setTimeout(runStep, Math.ceil(delayMs));
    }
  } catch (error) {
    participant = undefined;
    reports.push({ type: "error", message: String(error) });
  }
  if (reports.length === 0) return;
  self.postMessage(
    reports,
    reports.flatMap((report) => (report.type === "picture" ? [report.frame] : [])),
  );
  reports = [];
}

function startParticipant({ config, playerPort, opusUrl }: Command & { type: "start" }): void {
  media = new Media(config.role === "teacher", playerPort, opusUrl, {
    // An encoder can fail inside a step, and steps do not nest.
    emit: (event) => queueMicrotask(() => runStep(() => reports.push(event))),
    publishAudio(input) {
      const { captureMs, isSilent } = input;
      runStep(() => participant?.publishAudio(isMicrophoneOn ? input : { captureMs, isSilent, payload: OPUS_SILENCE }));
    },
    getVideoBitrates: (nominal) => participant?.getVideoBitrates(nominal) ?? nominal,
    publishVideo(input) {
      let isSent = false;
      runStep(() => {
        isSent = participant?.publishVideo(input) ?? false;
      });
      return isSent;
    },
  });
  videoPreference = config.video;
  participant = new Participant(module, config, host);
  setInterval(() => {
    media.videoDecoders.closeIdleStreams();
    runStep(() => participant?.emitStatus());
  }, STATUS_INTERVAL_MS);
}

function readBytes(content: Uint8Array | Blob): Uint8Array {
  return content instanceof Blob ? new Uint8Array(new FileReaderSync().readAsArrayBuffer(content)) : content;
}

function executeCommand(command: Command): void {
  if (command.type === "start") startParticipant(command);
  else if (command.type === "loadModule") module = new WebAssembly.Module(unpackModule(readBytes(command.packed)));
  else if (!executeCarrierCommand(command)) executeParticipantCommand(command);
}

/** Returns false if `command` is not about a connection. These commands can precede the participant. */
function executeCarrierCommand(command: Command): boolean {
  switch (command.type) {
    case "handleEarlyDial":
      earlyDial = { node: command.node, openedMs: Infinity };
      break;
    case "attachStreams":
      attachTransform(command.options, command);
      break;
    case "handleAnswer": {
      const channel = channels.get(command.connectionId);
      if (channel !== undefined) channel.isAnswered = true;
      break;
    }
    case "handleOpen":
      openChannel(command.connectionId);
      break;
    case "handleClose":
      // The participant may have closed the connection while this command was in transit.
      if (!channels.has(command.connectionId)) break;
      closeChannel(command.connectionId);
      if (earlyDial === undefined) participant?.handleClose(command.connectionId);
      earlyDial = undefined;
      break;
    default:
      return false;
  }
  return true;
}

function executeParticipantCommand(command: Command): void {
  if (participant === undefined) return;
  switch (command.type) {
    case "submit":
      try {
        reports.push({ type: "submitted", callId: command.callId, sequence: participant.submit(command.request) });
      } catch (error) {
        // A request of the wrong shape causes a TypeError before the participant gets it.
        if (!(error instanceof InvalidRequestError || error instanceof TypeError)) throw error;
        reports.push({ type: "submitError", callId: command.callId, message: error.message });
      }
      break;
    case "accept":
      participant.accept();
      break;
    case "browsePage":
      participant.browsePage(command.page);
      break;
    case "readUndoHistory":
      participant.emitUndoHistory(command.page);
      break;
    case "setMuted":
      try {
        participant.setMuted(command.user, command.isMuted);
      } catch (error) {
        // The speaker has left meanwhile, which a "stage" event reports.
        if (!(error instanceof InvalidRequestError)) throw error;
      }
      participant.emitStatus();
      break;
    case "resumeMutes":
      for (const mute of command.mutes) participant.resumeMute(mute);
      participant.emitStatus();
      break;
    case "handleTicketStatus":
      participant.handleTicketStatus(command.isAccepted, command.hasNewAddress, command.revokedNodes);
      participant.handleRelayNotice(command.relayNotice);
      break;
    case "setMicrophoneOn":
      isMicrophoneOn = command.isOn;
      break;
    case "attachRecorders":
      media.attachRecorders(command.ports);
      break;
    case "setCamera":
      void media.setCamera(command.frames, command.isScreen);
      break;
    case "encodeCameraFrame":
      media.encodeCameraFrame(command.frame);
      break;
    case "setOutputLatency":
      media.outputLatencyMs = command.latencyMs;
      break;
    case "setVideoPreference":
      videoPreference = command.preference;
      applyVideoPreference();
      break;
    case "divertMedia":
      setDiversion(command.diversion);
      break;
    case "close":
      participant.close();
      participant = undefined;
      break;
  }
}

function setDiversion(next: Diversion): void {
  if (next === "none" && diversion !== "none") reports.push({ type: "diversionEnded" });
  diversion = next;
  applyVideoPreference();
}

function applyVideoPreference(): void {
  const { layerCount, students } = videoPreference;
  participant?.setVideoPreference({
    layerCount: diversion === "audio" ? 0 : layerCount,
    students: students && diversion === "none",
  });
}

/** Reports a connection as open, once. The peer connection reports "connected" again after each "disconnected". */
function openChannel(connectionId: number): void {
  const channel = channels.get(connectionId);
  if (earlyDial !== undefined) earlyDial.openedMs = Math.min(earlyDial.openedMs, performance.now());
  if (earlyDial !== undefined || channel === undefined || channel.isOpen) return;
  channel.isOpen = true;
  participant?.handleOpen(connectionId);
}

function attachTransform(options: TransformOptions, transformer: ReadableWritablePair): void {
  const { connectionId, peerNumber, direction } = options;
  let channel = channels.get(connectionId);
  if (channel !== undefined && channel.peerNumber !== 0 && channel.peerNumber !== peerNumber) {
    // The frames of a replaced peer connection would carry no datagram.
    channel.close();
    channel = createChannel(connectionId);
    channels.set(connectionId, channel);
  }
  if (channel !== undefined) channel.peerNumber = peerNumber;
  if (direction === "send") {
    channel?.attachSender(transformer);
    return;
  }
  channel?.attachReceiver(transformer, (datagram) =>
    runStep(() => {
      lastDatagramMs = performance.now();
      transferredSize += PACKET_OVERHEAD + datagram.length;
      // A datagram can overtake the "handleOpen" command, which passes through the main thread.
      openChannel(connectionId);
      participant?.handleDatagram(connectionId, datagram);
    }),
  );
}

self.onmessage = ({ data }: MessageEvent<Command>) => runStep(() => executeCommand(data));
self.onrtctransform = ({ transformer }) => attachTransform(transformer.options, transformer);

// An empty batch tells the main thread that this script has loaded.
self.postMessage([]);
