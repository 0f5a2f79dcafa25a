/** Runs before a student's page of any release. It taps Join at once, and records the first sound and decoded pictures. */

import type { Report } from "../../src/shared/messages";

export interface RecordedPicture {
  width: number;
  height: number;
  /** The I420 planes in base64. */
  pixels: string;
}

const POLL_INTERVAL_MS = 10;

let pendingPictures: Promise<Omit<RecordedPicture, "pixels"> & { planes: Uint8Array }>[] | undefined;

const phoneProbe = {
  /** The time of each step's first occurrence, in milliseconds from the start of the navigation. */
  milestones: {} as Record<string, number>,
  pictureCount: 0,
  async recordPictures(durationMs: number): Promise<RecordedPicture[]> {
    pendingPictures = [];
    await new Promise((resolve) => setTimeout(resolve, durationMs));
    const pictures = await Promise.all(pendingPictures);
    pendingPictures = undefined;
    return pictures.map(({ planes, ...size }) => ({
      ...size,
      pixels: (planes as Uint8Array & { toBase64(): string }).toBase64(),
    }));
  },
};
export type PhoneProbe = typeof phoneProbe;
Object.assign(globalThis, { phoneProbe });

function recordMilestone(name: string): void {
  phoneProbe.milestones[name] ??= Math.round(performance.now());
}

async function copyPicture(frame: VideoFrame) {
  const { displayWidth: width, displayHeight: height, format } = frame;
  if (format !== "I420") throw new Error(`the picture's format is ${format}, expected I420`);
  const planes = new Uint8Array(frame.allocationSize());
  await frame.copyTo(planes);
  frame.close();
  return { width, height, planes };
}

new MutationObserver((_, observer) => {
  const button = document.getElementById("join");
  if (button === null) return;
  observer.disconnect();
  recordMilestone("lobby");
  button.click();
}).observe(document, { childList: true, subtree: true });

globalThis.Worker = class extends Worker {
  constructor(url: string | URL, options?: WorkerOptions) {
    super(url, options);
    this.addEventListener("message", ({ data }: MessageEvent<Report[]>) => {
      for (const report of Array.isArray(data) ? data : []) {
        if (report.type === "dial" || report.type === "picture") recordMilestone(report.type);
        if (report.type === "phase") recordMilestone(report.phase);
        if (report.type !== "picture") continue;
        phoneProbe.pictureCount++;
        pendingPictures?.push(copyPicture(report.frame.clone()));
      }
    });
  }
};

new PerformanceObserver((entries) => {
  for (const { name, startTime, duration } of entries.getEntries()) {
    const step = /page\.js|classroom\.wasm|worker\.js|classes|join/.exec(name)?.[0];
    if (step === undefined) continue;
    phoneProbe.milestones[`${step} requested`] ??= Math.round(startTime);
    phoneProbe.milestones[step] ??= Math.round(startTime + duration);
  }
}).observe({ type: "resource" });

globalThis.RTCPeerConnection = class extends RTCPeerConnection {
  constructor(configuration?: RTCConfiguration) {
    super(configuration);
    this.addEventListener("iceconnectionstatechange", () => recordMilestone(`ICE ${this.iceConnectionState}`));
    this.addEventListener(
      "connectionstatechange",
      () => this.connectionState === "connected" && recordMilestone("DTLS"),
    );
  }
};

globalThis.AudioWorkletNode = class extends AudioWorkletNode {
  constructor(context: BaseAudioContext, name: string, options?: AudioWorkletNodeOptions) {
    super(context, name, options);
    if (name !== "classroom-player") return;
    const analyser = this.connect(new AnalyserNode(context)) as AnalyserNode;
    const samples = new Float32Array(analyser.fftSize);
    const timerId = setInterval(() => {
      analyser.getFloatTimeDomainData(samples);
      if (samples.every((sample) => sample === 0)) return;
      recordMilestone("audio");
      clearInterval(timerId);
      this.disconnect(analyser);
    }, POLL_INTERVAL_MS);
  }
};
