/** The worker's codecs, between the participant on one side and the AudioWorklet and the page on the other. */

import type { CapturedAudio, PlayerReport } from "../shared/audio";
import type { DueAudio, DueVideo } from "../shared/messages";
import type { SessionEvent } from "../shared/types";
import { AudioDecoders, loadDecoderFactory } from "./audio-decoder";
import { MicrophoneEncoder } from "./audio-encoder";
import type { AudioInput } from "./participant";
import { RecorderSelector } from "./recorder-selector";
import { ScreenEncoder } from "./screen-encoder";
import { RECLAMATION_ERROR_NAME, VideoDecoders } from "./video-decoder";
import { CameraEncoder, type VideoUplink } from "./video-encoder";

/** The time from a decoder's input to the screen. */
const VIDEO_RENDER_DELAY_MS = 25;

/** Receives the codecs' output. Each call is a task of its own. */
export interface MediaListener extends VideoUplink {
  emit(event: SessionEvent): void;
  publishAudio(input: AudioInput): void;
}

export class Media {
  /** The latency of the audio device, which the main thread reads. */
  outputLatencyMs = 0;
  /** The time that audio waits in the AudioWorklet. */
  queueDelayMs = 0;
  readonly videoDecoders: VideoDecoders;
  readonly #listener: MediaListener;
  readonly #cameraEncoder: CameraEncoder;
  /** Undefined while opus.js is loading. */
  #audioDecoders: AudioDecoders | undefined;
  #microphoneEncoder: MicrophoneEncoder | undefined;
  /** Replaces the camera's encoder while a screen is shared. */
  #screenEncoder: ScreenEncoder | undefined;
  #cameraReader: ReadableStreamDefaultReader<VideoFrame> | undefined;
  #isOnStage = false;

  constructor(isTeacher: boolean, playerPort: MessagePort, opusUrl: string, listener: MediaListener) {
    this.#listener = listener;
    this.videoDecoders = new VideoDecoders(
      (picture) => listener.emit({ type: "picture", ...picture }),
      (isPlayable) => listener.emit({ type: "videoState", isPlayable }),
    );
    this.#cameraEncoder = new CameraEncoder(isTeacher, listener, ({ name, message }) => {
      if (name === RECLAMATION_ERROR_NAME || this.#cameraEncoder.selectSoftware()) this.#cameraEncoder.close();
      else listener.emit({ type: "encoderFailure", device: "camera", message });
    });
    loadDecoderFactory(opusUrl).then(
      (createDecoder) => {
        this.#audioDecoders = new AudioDecoders(createDecoder, playerPort);
      },
      (error) => listener.emit({ type: "error", message: `cannot load the Opus decoder: ${error}` }),
    );
    playerPort.onmessage = ({ data }: MessageEvent<PlayerReport>) => {
      this.queueDelayMs = data.queueDelayMs;
      this.videoDecoders.delayMs = Math.max(data.queueDelayMs + this.outputLatencyMs - VIDEO_RENDER_DELAY_MS, 0);
      listener.emit({ type: "levels", levels: data.levels });
    };
  }

  playAudio(frame: DueAudio, timerLatenessMs: number, isAudible: boolean): void {
    this.#audioDecoders?.playFrame(frame, timerLatenessMs, isAudible);
  }

  discardAudio(mutedSlots: number[]): void {
    this.#audioDecoders?.discardFrames(mutedSlots);
  }

  playVideo(frame: DueVideo): void {
    this.videoDecoders.playFrame(frame);
  }

  /** Nothing is encoded off the stage. */
  setOnStage(isOnStage: boolean): void {
    this.#isOnStage = isOnStage;
    if (isOnStage) return;
    this.#cameraEncoder.close();
    this.#microphoneEncoder?.close();
    this.#microphoneEncoder = undefined;
  }

  /** `ports` are those of `AudioGraph.setMicrophone`. */
  attachRecorders(ports: MessagePort[]): void {
    const selector = new RecorderSelector();
    for (const [index, port] of ports.entries()) {
      port.onmessage = ({ data }: MessageEvent<CapturedAudio>) => {
        const captureMs = selector.selectFrame(index > 0, data.endTimeMs, performance.now());
        if (this.#isOnStage && captureMs !== undefined) this.#encodeMicrophoneFrame(data.samples, captureMs);
      };
    }
  }

  #encodeMicrophoneFrame(samples: Float32Array<ArrayBuffer>, captureMs: number): void {
    this.#microphoneEncoder ??= new MicrophoneEncoder(this.#listener.publishAudio, ({ name, message }) => {
      if (name === RECLAMATION_ERROR_NAME) this.#microphoneEncoder = undefined;
      else this.#listener.emit({ type: "encoderFailure", device: "microphone", message });
    });
    this.#microphoneEncoder.encodeFrame(samples, captureMs);
  }

  /** Replaces the source of video. Without `frames`, the main thread passes each frame to `encodeCameraFrame`. */
  async setCamera(frames: ReadableStream<VideoFrame> | undefined, isScreen: boolean): Promise<void> {
    this.#cameraReader?.cancel().catch(() => {});
    this.#cameraEncoder.close();
    this.#screenEncoder?.close();
    const handleError = (error: unknown) =>
      this.#listener.emit({ type: "encoderFailure", device: "screen", message: String(error) });
    this.#screenEncoder = isScreen ? new ScreenEncoder(this.#listener, handleError) : undefined;
    const reader = frames?.getReader();
    this.#cameraReader = reader;
    for (;;) {
      // A read fails only when the track has ended.
      const frame = (await reader?.read().catch(() => undefined))?.value;
      if (frame === undefined || reader !== this.#cameraReader) return frame?.close();
      this.encodeCameraFrame(frame);
    }
  }

  /** Encodes and closes `frame`. */
  encodeCameraFrame(frame: VideoFrame): void {
    try {
      if (this.#screenEncoder !== undefined) this.#screenEncoder.encodeFrame(frame);
      else if (this.#isOnStage) this.#cameraEncoder.encodeFrame(frame);
    } catch (error) {
      this.#listener.emit({ type: "encoderFailure", device: "camera", message: String(error) });
    }
    frame.close();
  }
}
