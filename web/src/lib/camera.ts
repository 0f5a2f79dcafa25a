/** Passes the frames of a camera or a screen to the worker. */

import type { Command } from "../shared/messages";

export interface CameraSource {
  track: MediaStreamTrack;
  /**
   * A playing `<video>` element that shows `track`. A browser without MediaStreamTrackProcessor on the
   * main thread reads the frames from it, and sends none while the page is hidden.
   */
  preview: HTMLVideoElement;
}

declare const MediaStreamTrackProcessor:
  | (new (options: {
      track: MediaStreamTrack;
    }) => { readable: ReadableStream<VideoFrame> })
  | undefined;

/** Starts the flow of frames, and returns the function that stops it. */
export function startCamera(
  { track, preview }: CameraSource,
  isScreen: boolean,
  postCommand: (command: Command, transfer: Transferable[]) => void,
): () => void {
  let callbackId = 0;
  if (typeof MediaStreamTrackProcessor === "undefined") {
    postCommand({ type: "setCamera", frames: undefined, isScreen }, []);
    callbackId = preview.requestVideoFrameCallback(function postFrame(nowMs) {
      callbackId = preview.requestVideoFrameCallback(postFrame);
      try {
        const frame = new VideoFrame(preview, { timestamp: Math.round(nowMs * 1000) });
        postCommand({ type: "encodeCameraFrame", frame }, [frame]);
      } catch (error) {
        // Chromium can run the callback before the element exposes its first frame.
        if (!(error instanceof DOMException && error.name === "InvalidStateError")) throw error;
      }
    });
  } else {
    const frames = new MediaStreamTrackProcessor({ track }).readable;
    postCommand({ type: "setCamera", frames, isScreen }, [frames]);
  }
  return () => {
    if (callbackId !== 0) preview.cancelVideoFrameCallback(callbackId);
    postCommand({ type: "setCamera", frames: undefined, isScreen: false }, []);
  };
}
