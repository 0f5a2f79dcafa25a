/** The teacher's preview of the camera and the microphone before the class. */

import type { CaptureDevice, CaptureDevices } from "./capture";
import { createButton, createElement, setText } from "./dom";
import { getString } from "./strings";
import { Tile } from "./tile";

const METER_INTERVAL_MS = 80;
/** The meter spans this many decibels below full scale. */
const METER_RANGE_DB = 60;

export class DeviceCheck {
  readonly preview = new Tile();
  readonly form = createElement("div", { class: "device-form" });
  readonly #context = new AudioContext();
  readonly #analyser = new AnalyserNode(this.#context);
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
    // One prompt at a time.
    void devices.microphone.open().then(() => devices.camera.open());
  }

  /** Leaves the devices open for the class. */
  close(): void {
    clearInterval(this.#timerId);
    void this.#context.close();
  }

  #createField(device: CaptureDevice, showStream: (stream: MediaStream | undefined) => void): HTMLElement {
    const select = createElement("select", { "aria-label": getString(`device.${device.kind}`) });
    const errorText = createElement("p", { class: "error", role: "alert" });
    const toggle = device.createToggle();
    select.onchange = () => device.open(select.value);
    const listDevices = async () => {
      const kind = device.kind === "camera" ? "videoinput" : "audioinput";
      const choices = (await navigator.mediaDevices.enumerateDevices()).filter(
        (info) => info.kind === kind && info.label,
      );
      const selectedId = device.track?.getSettings().deviceId ?? select.value;
      select.textContent = "";
      select.append(
        ...choices.map(({ label, deviceId }) => new Option(label, deviceId, false, deviceId === selectedId)),
      );
      select.disabled = choices.length === 0;
      if (select.disabled) select.append(new Option(device.track?.label ?? getString("lobby.noDevice")));
    };
    navigator.mediaDevices.addEventListener("devicechange", listDevices);
    device.handleChange = () => {
      device.renderButton(toggle);
      setText(errorText, device.errorText);
      showStream(device.track && new MediaStream([device.track]));
      void listDevices();
    };
    device.handleChange();
    return createElement("div", { class: "field" }, toggle, select, errorText);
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
