/** The state of one capture device, from the device check to the end of the class. */

import { openCamera, openMicrophone, type Role } from "../lib";
import { createButton, setPressed } from "./dom";
import { getErrorMessage, getString } from "./strings";

export type DeviceKind = "microphone" | "camera";

export class CaptureDevice {
  readonly kind: DeviceKind;
  /** Undefined while the device is off, which releases it and turns its light off. */
  track: MediaStreamTrack | undefined;
  /** The cause of the last failure, for the person, or "". */
  errorText = "";
  handleChange: () => void = () => {};
  readonly #role: Role;
  #deviceId: string | undefined;
  /** Identifies the newest call of `open` or `close`, because a permission prompt can outlast its purpose. */
  #generation = 0;

  constructor(kind: DeviceKind, role: Role) {
    this.kind = kind;
    this.#role = role;
  }

  async open(deviceId = this.#deviceId): Promise<void> {
    // A phone cannot open a second camera while the first is in use.
    this.track?.stop();
    const generation = ++this.#generation;
    try {
      const track = await (this.kind === "camera" ? openCamera(this.#role, deviceId) : openMicrophone(deviceId));
      if (generation !== this.#generation) return track.stop();
      track.onended = () => {
        this.#deviceId = undefined;
        this.reportFailure(new Error(track.label));
      };
      this.#deviceId = deviceId;
      this.track = track;
      this.errorText = "";
      this.handleChange();
    } catch (error) {
      if (generation === this.#generation) this.reportFailure(error);
    }
  }

  close(errorText = ""): void {
    this.#generation++;
    this.track?.stop();
    this.track = undefined;
    this.errorText = errorText;
    this.handleChange();
  }

  reportFailure(error: unknown): void {
    const name = error instanceof Error ? error.name : "";
    const key = name === "NotAllowedError" ? "denied" : name === "NotFoundError" ? "missing" : "failed";
    this.close(
      getString(`device.${key}`, { device: getString(`device.${this.kind}`), detail: getErrorMessage(error) }),
    );
  }

  /** Returns a toggle button. Its owner passes it to `renderButton` after each change. */
  createToggle(): HTMLButtonElement {
    const button = createButton(
      "toggle",
      getString(`device.${this.kind}`),
      () => (this.track ? this.close() : this.open()),
      this.kind,
    );
    button.id = this.kind;
    return button;
  }

  renderButton(button: HTMLButtonElement): void {
    setPressed(button, this.track !== undefined);
  }
}

export type CaptureDevices = Record<DeviceKind, CaptureDevice>;

export function createCaptureDevices(role: Role): CaptureDevices {
  return { microphone: new CaptureDevice("microphone", role), camera: new CaptureDevice("camera", role) };
}
