/** What the browser supports, and its capture devices. */

import type { Role } from "../shared/types";
import { setAudioSessionType } from "./audio";
import { hasEncodedTransforms } from "./carrier";

export interface Support {
  /** Whether `joinClass` works. Most of its APIs exist only on HTTPS and on localhost. */
  canJoin: boolean;
  /** Whether `watchClass` works. */
  canWatch: boolean;
  canSpeak: boolean;
  canSendVideo: boolean;
  canShareScreen: boolean;
}

export function getSupport(): Support {
  const hasAll = (...names: string[]) => names.every((name) => name in globalThis);
  const canJoin = hasEncodedTransforms() && hasAll("WebAssembly", "AudioWorkletNode", "VideoDecoder");
  return {
    canJoin,
    canWatch: hasAll("RTCPeerConnection", "EventSource"),
    canSpeak: canJoin && hasAll("AudioEncoder"),
    canSendVideo: canJoin && hasAll("VideoEncoder"),
    canShareScreen: canJoin && hasAll("VideoEncoder") && "getDisplayMedia" in (navigator.mediaDevices ?? {}),
  };
}

function selectDevice(deviceId: string | undefined): MediaTrackConstraints {
  return deviceId ? { deviceId: { exact: deviceId } } : {};
}

/** Opens a microphone with echo cancellation, which keeps the class's sound from a loudspeaker out of it. */
export async function openMicrophone(deviceId?: string): Promise<MediaStreamTrack> {
  setAudioSessionType("play-and-record");
  const processing = { echoCancellation: true, noiseSuppression: true, autoGainControl: true, channelCount: 1 };
  const stream = await navigator.mediaDevices.getUserMedia({ audio: { ...processing, ...selectDevice(deviceId) } });
  return stream.getAudioTracks()[0] as MediaStreamTrack;
}

/** Opens a camera at the size of the highest layer that `role` publishes. */
export async function openCamera(role: Role, deviceId?: string): Promise<MediaStreamTrack> {
  const format =
    role === "teacher" ? { width: 1280, height: 720, frameRate: 30 } : { width: 320, height: 180, frameRate: 15 };
  const stream = await navigator.mediaDevices.getUserMedia({
    video: { ...format, facingMode: "user", ...selectDevice(deviceId) },
  });
  return stream.getVideoTracks()[0] as MediaStreamTrack;
}

/** Asks the person for a screen, a window or a tab. Call it from a user gesture. */
export async function openScreen(): Promise<MediaStreamTrack> {
  const stream = await navigator.mediaDevices.getDisplayMedia({ video: { frameRate: { max: 10 } }, audio: false });
  const track = stream.getVideoTracks()[0] as MediaStreamTrack;
  track.contentHint = "text";
  return track;
}
