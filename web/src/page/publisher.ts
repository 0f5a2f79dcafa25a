/** Connects the capture devices to the session, to their buttons and to the person's own tile. */

import { getSupport, type Session } from "../lib";
import type { CaptureDevices } from "./capture";
import type { Room } from "./room";
import type { Tile } from "./tile";

export interface PublisherOptions {
  session: Session;
  room: Room;
  devices: CaptureDevices;
  getOwnTile(): Tile | undefined;
  handleMicrophoneChange(): void;
}

/** Returns the toggle buttons of the microphone and the camera. */
export function connectDevices({
  session,
  room,
  devices,
  getOwnTile,
  handleMicrophoneChange,
}: PublisherOptions): HTMLElement[] {
  const publishTrack = {
    microphone(track: MediaStreamTrack | undefined) {
      session.setMicrophone(track);
      handleMicrophoneChange();
    },
    camera(track: MediaStreamTrack | undefined) {
      const tile = getOwnTile();
      tile?.showStream(track && new MediaStream([track]), true);
      session.setCamera(track && tile && { track, preview: tile.video });
    },
  };
  return Object.values(devices).map((device) => {
    const button = device.createToggle();
    button.hidden = device.kind === "camera" && !getSupport().canSendVideo;
    device.handleChange = () => {
      device.renderButton(button);
      if (device.errorText) room.showNotice(device.kind, device.errorText);
      else room.hideNotice(device.kind);
      publishTrack[device.kind](device.track);
    };
    device.handleChange();
    return button;
  });
}
