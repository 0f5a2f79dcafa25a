/** The choice of a camera and a microphone: with a preview before the class, and in a dialog during it. */

import { Tile } from "../stage/tile";
import { showDialog } from "../ui/dialog";
import { createButton, createElement, createIconButton, setText } from "../ui/dom";
import { getString } from "../ui/strings";
import type { CaptureDevice, CaptureDevices } from "./capture";

const METER_INTERVAL_MS = 80;
/** The meter spans this many decibels below full scale. */
const METER_RANGE_DB = 60;

/** Returns a list of the browser's devices of one kind, which is current until `signal` aborts. */
function createDeviceSelect(device: CaptureDevice, signal: AbortSignal): HTMLSelectElement {
  const select = createElement("select", { "aria-label": getString(`device.${device.kind}`) });
  select.onchange = () => device.selectDevice(select.value);
  const listDevices = async () => {
    const kind = device.kind === "camera" ? "videoinput" : "audioinput";
    const choices = (await navigator.mediaDevices.enumerateDevices()).filter(
      (info) => info.kind === kind && info.label,
    );
    const selectedId = device.track?.getSettings().deviceId ?? device.choice.deviceId;
    select.replaceChildren(
      ...choices.map(({ label, deviceId }) => new Option(label, deviceId, false, deviceId === selectedId)),
    );
    select.disabled = choices.length === 0;
    if (select.disabled) select.append(new Option(device.track?.label ?? getString("lobby.noDevice")));
  };
  navigator.mediaDevices.addEventListener("devicechange", listDevices, { signal });
  device.observe(listDevices, signal);
  return select;
}

/** Returns the button that changes the devices during the class. */
export function createDeviceButton(devices: CaptureDevices): HTMLElement {
  return createIconButton("settings", getString("device.choose"), () => {
    const controller = new AbortController();
    const fields = Object.values(devices).map((device) =>
      createElement(
        "label",
        { class: "editor-field" },
        getString(`device.${device.kind}`),
        createDeviceSelect(device, controller.signal),
      ),
    );
    const dialog = showDialog(
      getString("device.choose"),
      ...fields,
      createButton("primary", getString("close"), () => dialog.close()),
    );
    dialog.className = "editor";
    dialog.addEventListener("close", () => controller.abort());
  });
}

export class DeviceCheck {
  readonly preview = new Tile();
  readonly form = createElement("div", { class: "device-form" });
  readonly #context = new AudioContext();
  readonly #analyser = new AnalyserNode(this.#context);
  readonly #controller = new AbortController();
  readonly #timerId: number;
  #source: MediaStreamAudioSourceNode | undefined;

  constructor(devices: CaptureDevices, name: string) {
    this.preview.setPerson(name, getString("video.none"));
    const meter = createElement("meter", { id: "level", "aria-label": getString("lobby.level") });
    this.form.append(
      this.#createField(devices.camera, (stream) => this.preview.showStream(stream, true)),
      this.#createField(devices.microphone, (stream) => {
        this.#source?.disconnect();
        this.#source = stream && this.#context.createMediaStreamSource(stream);
        this.#source?.connect(this.#analyser);
        // Browsers let a page that is capturing start audio without a gesture.
        if (stream) this.#resumeContext();
      }),
      createElement(
        "div",
        { class: "sound-check" },
        meter,
        createButton("quiet", getString("lobby.testSound"), () => this.#playTone(), "sound"),
      ),
    );
    const samples = new Float32Array(this.#analyser.fftSize);
    this.#timerId = setInterval(() => {
      this.#analyser.getFloatTimeDomainData(samples);
      meter.value = Math.max(1 + (20 * Math.log10(Math.max(...samples, 1e-6))) / METER_RANGE_DB, meter.value - 0.1);
    }, METER_INTERVAL_MS);
    void this.#openDevices(devices);
  }

  /** Opens those that the teacher has not turned off, with one permission prompt at a time. */
  async #openDevices(devices: CaptureDevices): Promise<void> {
    for (const device of Object.values(devices)) if (!device.choice.isOff) await device.open();
  }

  /** Leaves the devices open for the class. */
  close(): void {
    this.#controller.abort();
    clearInterval(this.#timerId);
    void this.#context.close();
  }

  #createField(device: CaptureDevice, showStream: (stream: MediaStream | undefined) => void): HTMLElement {
    const { signal } = this.#controller;
    const errorText = createElement("p", { class: "error", role: "alert" });
    device.observe(() => {
      setText(errorText, device.errorText);
      showStream(device.track && new MediaStream([device.track]));
    }, signal);
    return createElement(
      "div",
      { class: "field" },
      device.createToggle(signal),
      createDeviceSelect(device, signal),
      errorText,
    );
  }

  #resumeContext(): void {
    // It rejects only if the check has closed meanwhile.
    this.#context.resume().catch(() => {});
  }

  #playTone(): void {
    this.#resumeContext();
    const { currentTime, destination } = this.#context;
    const oscillator = new OscillatorNode(this.#context, { frequency: 523 });
    const envelope = new GainNode(this.#context, { gain: 0.2 });
    oscillator.frequency.setValueAtTime(784, currentTime + 0.2);
    envelope.gain.setTargetAtTime(0, currentTime + 0.3, 0.1);
    oscillator.connect(envelope).connect(destination);
    oscillator.start();
    oscillator.stop(currentTime + 1);
  }
}
