/** The state of one capture device, from the device check to the end of the class. */

import { openCamera, openMicrophone, type Role } from "../../lib";
import { mayLackPermission } from "../embedding";
import { type DeviceChoice, loadValue, storeValue } from "../storage";
import { createButton, setPressed } from "../ui/dom";
import { getString } from "../ui/strings";

export type DeviceKind = "microphone" | "camera";

/** A replacement that ends sooner than this is not replaced again, so that a failing device causes no loop. */
const MIN_REPLACEMENT_LIFETIME_MS = 1000;
/** A sound server that restarts, or a headset that reconnects, is back within these attempts. A later return needs a tap. */
const MAX_REPLACEMENT_ATTEMPT_COUNT = 10;
const REPLACEMENT_INTERVAL_MS = 1000;

export class CaptureDevice {
  readonly kind: DeviceKind;
  /** Undefined while the device is off, which releases it and turns its light off. */
  track: MediaStreamTrack | undefined;
  /** The cause of the last failure or replacement, for the person, or "". */
  errorText = "";
  /** What the person last chose, also in an earlier page. */
  choice: DeviceChoice;
  readonly #role: Role;
  readonly #classId: number | undefined;
  readonly #observers = new Set<() => void>();
  /** Identifies the newest call of `open` or `close`, because a permission prompt can outlast its purpose. */
  #generation = 0;

  /** `classId` is undefined while the class is unknown. */
  constructor(kind: DeviceKind, role: Role, classId: number | undefined) {
    this.kind = kind;
    this.#role = role;
    this.#classId = classId;
    this.choice = loadValue(kind) ?? {};
    // A teacher turns the microphone off for a break or at the end, and would begin the next class unheard.
    if (kind === "microphone" && classId !== undefined && classId !== (this.choice.classId ?? classId))
      this.choice.isOff = false;
  }

  /** Calls `handleChange` now and after each change, until `signal` aborts. */
  observe(handleChange: () => void, signal?: AbortSignal): void {
    this.#observers.add(handleChange);
    signal?.addEventListener("abort", () => this.#observers.delete(handleChange));
    handleChange();
  }

  open(): Promise<void> {
    return this.#openDevice(false);
  }

  /** A replacement is the default device, in place of one that has been unplugged. The person's choice stays stored. */
  async #openDevice(isReplacement: boolean, attemptCount = 1): Promise<void> {
    // A phone cannot open a second camera while the first is in use.
    this.track?.stop();
    const generation = ++this.#generation;
    try {
      const track = await this.#openTrack(isReplacement ? undefined : this.choice.deviceId);
      if (generation !== this.#generation) return track.stop();
      const replaceableAtMs = isReplacement ? performance.now() + MIN_REPLACEMENT_LIFETIME_MS : 0;
      track.onended = () =>
        performance.now() >= replaceableAtMs
          ? this.#openDevice(true)
          : this.reportFailure(new Error(`${track.label} has ended`));
      const values = { device: getString(`device.${this.kind}`), name: track.label };
      this.#setTrack(track, isReplacement ? getString("device.replaced", values) : "");
    } catch (error) {
      if (generation !== this.#generation) return;
      this.reportFailure(error);
      if (isReplacement && (error as Error).name !== "NotAllowedError") this.#repeatReplacement(attemptCount + 1);
    }
  }

  #repeatReplacement(attemptCount: number): void {
    const generation = this.#generation;
    const openDevice = () => generation === this.#generation && this.#openDevice(true, attemptCount);
    if (attemptCount <= MAX_REPLACEMENT_ATTEMPT_COUNT) setTimeout(openDevice, REPLACEMENT_INTERVAL_MS);
  }

  close(errorText = ""): void {
    this.#generation++;
    this.track?.stop();
    this.#setTrack(undefined, errorText);
  }

  /** Changes to `deviceId`. A device that is off stays off. */
  selectDevice(deviceId: string): void {
    this.#storeChoice({ deviceId });
    if (this.track !== undefined) void this.open();
  }

  reportFailure(error: unknown): void {
    console.warn(error);
    const name = error instanceof Error ? error.name : "";
    const denial = mayLackPermission(this.kind) ? "embedded" : "denied";
    const key = name === "NotAllowedError" ? denial : name === "NotFoundError" ? "missing" : "failed";
    this.close(getString(`device.${key}`, { device: getString(`device.${this.kind}`) }));
  }

  createToggle(signal?: AbortSignal): HTMLButtonElement {
    const toggleDevice = () => {
      this.#storeChoice({ isOff: this.track !== undefined, classId: this.#classId });
      return this.track ? this.close() : this.open();
    };
    const button = createButton("toggle", getString(`device.${this.kind}`), toggleDevice, this.kind);
    button.id = this.kind;
    this.observe(() => setPressed(button, this.track !== undefined), signal);
    return button;
  }

  /** A remembered device can have been unplugged, and the default one then replaces it. */
  async #openTrack(deviceId: string | undefined): Promise<MediaStreamTrack> {
    try {
      return await (this.kind === "camera" ? openCamera(this.#role, deviceId) : openMicrophone(deviceId));
    } catch (error) {
      const isUnplugged = ["OverconstrainedError", "NotFoundError"].includes((error as Error).name);
      if (deviceId === undefined || !isUnplugged) throw error;
      return this.#openTrack(undefined);
    }
  }

  #storeChoice(change: DeviceChoice): void {
    this.choice = { ...this.choice, ...change };
    storeValue(this.kind, this.choice);
  }

  #setTrack(track: MediaStreamTrack | undefined, errorText: string): void {
    this.track = track;
    this.errorText = errorText;
    for (const handleChange of this.#observers) handleChange();
  }
}

export type CaptureDevices = Record<DeviceKind, CaptureDevice>;

export function createCaptureDevices(role: Role, classId?: number): CaptureDevices {
  return {
    microphone: new CaptureDevice("microphone", role, classId),
    camera: new CaptureDevice("camera", role, classId),
  };
}
