/**
 * The worker's entry point. It drives the participant with datagrams, commands and a timer, so that
 * a busy page delays neither acknowledgements nor playout.
 */

import type { Command, Report, TransformOptions } from "../shared/messages";
import { Channel } from "./channel";
import { type Host, InvalidRequestError, Participant } from "./participant";

declare const self: DedicatedWorkerGlobalScope;

const STATUS_INTERVAL_MS = 250;
/** Caps the timer, because setTimeout overflows on a participant's "never". */
const MAX_TIMER_DELAY_MS = 1000;

const channels = new Map<number, Channel>();
/** The reports of the current task. */
let reports: Report[] = [];
/** Undefined before "start", and after "close" or an error. */
let participant: Participant | undefined;
let timerId: number | undefined;

function closeChannel(connectionId: number): void {
  channels.get(connectionId)?.close();
  channels.delete(connectionId);
}

const host: Host = {
  dial(connectionId, node) {
    channels.set(connectionId, new Channel());
    reports.push({ type: "dial", connectionId, node });
  },
  send(connectionId, datagram) {
    channels.get(connectionId)?.sender.send(datagram);
  },
  close(connectionId) {
    closeChannel(connectionId);
    reports.push({ type: "closeConnection", connectionId });
  },
  emit(event) {
    if (event.type === "status") {
      event.sendOverflowCount = [...channels.values()].reduce((sum, { sender }) => sum + sender.overflowCount, 0);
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
      timerId = setTimeout(runStep, Math.ceil(Math.min(participant.advance(), MAX_TIMER_DELAY_MS)));
    }
  } catch (error) {
    participant = undefined;
    reports.push({ type: "error", message: String(error) });
  }
  if (reports.length === 0) return;
  self.postMessage(
    reports,
    reports.flatMap((report) => ("payload" in report ? [report.payload.buffer] : [])),
  );
  reports = [];
}

function executeCommand(command: Command): void {
  if (command.type === "start") {
    participant = new Participant(command.module, command.config, host);
    setInterval(() => runStep(() => participant?.emitStatus()), STATUS_INTERVAL_MS);
  }
  if (participant === undefined) return;
  switch (command.type) {
    case "handleOpen":
      openChannel(command.connectionId);
      break;
    case "handleClose":
      // The participant may have closed the connection while this command was in transit.
      if (!channels.has(command.connectionId)) break;
      closeChannel(command.connectionId);
      participant.handleClose(command.connectionId);
      break;
    case "submit":
      try {
        reports.push({ type: "submitted", callId: command.callId, sequence: participant.submit(command.request) });
      } catch (error) {
        if (!(error instanceof InvalidRequestError)) throw error;
        reports.push({ type: "submitError", callId: command.callId, message: error.message });
      }
      break;
    case "accept":
      participant.accept();
      break;
    case "publishAudio":
      participant.publishAudio(command.input);
      break;
    case "publishVideo":
      participant.publishVideo(command.input);
      break;
    case "setVideoPreference":
      participant.setVideoPreference(command.preference);
      break;
    case "close":
      participant.close();
      participant = undefined;
      break;
  }
}

/** Reports a connection as open, once. The peer connection reports "connected" again after each "disconnected". */
function openChannel(connectionId: number): void {
  const channel = channels.get(connectionId);
  if (channel === undefined || channel.isOpen) return;
  channel.isOpen = true;
  participant?.handleOpen(connectionId);
}

self.onmessage = ({ data }: MessageEvent<Command>) => runStep(() => executeCommand(data));

self.onrtctransform = ({ transformer }) => {
  const { connectionId, direction }: TransformOptions = transformer.options;
  const channel = channels.get(connectionId);
  if (direction === "send") {
    channel?.attachSender(transformer);
    return;
  }
  channel?.attachReceiver(transformer, (datagram) =>
    runStep(() => {
      // A datagram can overtake the "handleOpen" command, which passes through the main thread.
      openChannel(connectionId);
      participant?.handleDatagram(connectionId, datagram);
    }),
  );
};

// An empty batch tells the main thread that this script has loaded.
self.postMessage([]);
