/** Connects the capture devices to the session, to their buttons and to the person's own tile. */

import { getSupport, type Session } from "../../lib";
import type { Room } from "../room/room";
import type { CaptureDevices } from "./capture";

export interface PublisherOptions {
  session: Session;
  room: Room;
  devices: CaptureDevices;
}

/** Returns the toggle buttons of the microphone and the camera. */
export function connectDevices({ session, room, devices }: PublisherOptions): HTMLElement[] {
  const publishTrack = {
    microphone(track: MediaStreamTrack | undefined) {
      session.setMicrophone(track);
      room.setOwnMicrophone(track !== undefined);
    },
    camera(track: MediaStreamTrack | undefined) {
      const tile = room.tiles[room.findOwnSlot() ?? -1];
      tile?.showStream(track && new MediaStream([track]), true);
      session.setCamera(track && tile && { track, preview: tile.video });
    },
  };
  return Object.values(devices).map((device) => {
    device.observe(() => {
      if (device.errorText) room.notices.showMessage(device.kind, device.errorText);
      else room.notices.hide(device.kind);
      publishTrack[device.kind](device.track);
    });
    const button = device.createToggle();
    button.hidden = device.kind === "camera" && !getSupport().canSendVideo;
    return button;
  });
}
