/** A typed binding of cmd/classroom-wasm. Times are microseconds of the worker's monotonic clock. */

import { ctr } from "@noble/ciphers/aes.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { MAX_PAGE_COUNT } from "../shared/generated";
import type { ModuleEvent, ParticipantConfig } from "../shared/messages";
import type { FloorRequest, PendingMute, VideoPreference } from "../shared/types";
import { EpochStore } from "./epoch-store";
import { createWasiImports } from "./wasi";

/** What the module calls. Implementations must not call back into the Participant. */
export interface Host {
  /** Returns the ID of a new connection. */
  dial(node: number): number;
  /** Whether the node of a dial has answered a connectivity check. */
  isAnswered(connectionId: number): boolean;
  /** Takes ownership of `datagram`. */
  send(connectionId: number, datagram: ArrayBuffer): void;
  close(connectionId: number): void;
  emit(event: ModuleEvent): void;
}

/** One encoded frame of 20 ms from the microphone. */
export interface AudioInput {
  /** The time of the first sample, as `performance.now()`. */
  captureMs: number;
  isSilent: boolean;
  payload: Uint8Array;
  /** The same sound in fewer bytes, for listeners on narrow links. */
  lowPayload?: Uint8Array;
}

/** One encoded frame of one spatial layer from the camera. */
export interface VideoInput {
  captureMs: number;
  layer: number;
  isKeyframe: boolean;
  isDiscardable: boolean;
  /** Marks a shared screen, whose payload is empty if the picture has not changed. */
  isScreen: boolean;
  payload: Uint8Array;
}

/** A pointer and a length in the module's memory. */
type Span = [pointer: number, size: number];

/** The exports. cmd/classroom-wasm/main.go documents each. */
interface Exports {
  memory: WebAssembly.Memory;
  _initialize(): void;
  reserveInput(size: number): number;
  setClass(
    id: number,
    shard: number,
    primaryCore: number,
    secondaryCore: number,
    spareCore: number,
    startUnixSeconds: number,
    isScheduled: boolean,
  ): void;
  setRole(...role: Span): void;
  setPerson(session: bigint, ...userAndName: [...Span, ...Span]): void;
  setRequestKey(...key: Span): void;
  addRelay(node: number, domain: number): void;
  useEpochStore(logEpoch: number): void;
  start(layerCount: number, maxLayerCount: number, students: boolean): void;
  advance(now: number): number;
  handleOpen(now: number, connectionId: number): void;
  handleDatagram(now: number, connectionId: number, size: number): void;
  handleClose(now: number, connectionId: number): void;
  setBoardOperation(
    page: number,
    afterPage: number,
    strokeId: bigint,
    color: number,
    width: number,
    extendsSweep: boolean,
    isHighlight: boolean,
    ...kind: Span
  ): void;
  addPoint(x: number, y: number, pressure: number): void;
  setPromptFields(quiz: number, choice: number, question: number, durationMs: number, ...text: Span): void;
  addQuizOption(...text: Span): void;
  setQuizScoring(marks: number, penalty: number, ...kind: Span): void;
  setChoiceText(isTolerance: boolean, ...text: Span): boolean;
  setQuestionQuery(...viewAndOrder: [...Span, ...Span]): void;
  submit(
    now: number,
    offset: number,
    afterHand: number,
    seenIndex: number,
    startPage: number,
    session: bigint,
    lowersWhenAbsent: boolean,
    ...kindAndUser: [...Span, ...Span]
  ): number;
  accept(now: number): void;
  browsePage(page: number): void;
  emitUndoHistory(page: number): void;
  setMuted(now: number, isMuted: boolean, ...user: Span): number;
  resumeMute(
    slot: number,
    invitation: number,
    version: number,
    teacherStamp: number,
    joinedAt: number,
    isMuted: boolean,
  ): void;
  handleTicketStatus(now: number, isAccepted: boolean, hasNewAddress: boolean, size: number): void;
  handleRelayNotice(now: number, size: number): void;
  publishAudio(now: number, capture: number, isSilent: boolean, size: number, lowSize: number): number;
  getVideoBitrate(now: number, layer: number, lowest: number, middle: number, highest: number): number;
  publishVideo(
    now: number,
    capture: number,
    layer: number,
    isKeyframe: boolean,
    isDiscardable: boolean,
    isScreen: boolean,
    size: number,
  ): number;
  setVideoPreference(now: number, layerCount: number, students: boolean): void;
  emitStatus(now: number): void;
  close(now: number): void;
}

const AES_KEY_SIZE = 32;
const AES_BLOCK_SIZE = 16;

const encoder = new TextEncoder();
const decoder = new TextDecoder();

/** Converts `performance.now()` to the participant's clock, whose readings must be positive. */
function convertToInstant(milliseconds: number): number {
  return 1e6 + milliseconds * 1000;
}

function getNow(): number {
  return convertToInstant(performance.now());
}

/** Reports a request that the participant refused to queue. */
export class InvalidRequestError extends Error {}

/** Throws unless `value` is an integer from 0 to `maximum`. WebAssembly would silently wrap it. */
function checkRange(name: string, value: number, maximum: number): number {
  if (Number.isInteger(value) && value >= 0 && value <= maximum) return value;
  throw new InvalidRequestError(`${name} is ${value}, expected an integer from 0 to ${maximum}`);
}

function parseId(name: string, text: string): bigint {
  if (/^\d{1,20}$/.test(text) && BigInt(text) < 2n ** 64n) return BigInt(text);
  throw new InvalidRequestError(`${name} is "${text}", expected an unsigned 64-bit integer in decimal`);
}

/** The client's state machine. Call `advance` after any other method, and when its delay has passed. */
export class Participant {
  readonly #exports: Exports;
  #lastError = "";

  constructor(module: WebAssembly.Module, config: ParticipantConfig, host: Host) {
    // Growing the memory detaches its buffer, so no view of it is kept.
    const getBuffer = () => this.#exports.memory.buffer;
    const copyBytes = (pointer: number, size: number) => getBuffer().slice(pointer, pointer + size);
    const readText = (pointer: number, size: number) => decoder.decode(new Uint8Array(getBuffer(), pointer, size));
    const epochStore = new EpochStore(config.classId);
    const instance = new WebAssembly.Instance(module, {
      wasi_snapshot_preview1: createWasiImports(getBuffer),
      classroom: {
        dial: (node: number) => host.dial(node),
        isAnswered: (connectionId: number) => host.isAnswered(connectionId),
        send: (connectionId: number, ...datagram: Span) => host.send(connectionId, copyBytes(...datagram)),
        close: (connectionId: number) => host.close(connectionId),
        emit: (...json: Span) => host.emit(JSON.parse(readText(...json))),
        emitFrame: (jsonPointer: number, jsonSize: number, ...payload: Span) => {
          const frame = JSON.parse(readText(jsonPointer, jsonSize));
          frame.payload = new Uint8Array(copyBytes(...payload));
          host.emit(frame);
        },
        loadEpochState: (...buffer: Span) => epochStore.load(new Uint8Array(getBuffer(), ...buffer)),
        saveEpochState: (...state: Span) => epochStore.save(new Uint8Array(getBuffer(), ...state)),
        sumSha256: (pointer: number, size: number, digestPointer: number) =>
          new Uint8Array(getBuffer()).set(sha256(new Uint8Array(getBuffer(), pointer, size)), digestPointer),
        applyCtr: (keyPointer: number, pointer: number, size: number, outputPointer: number) => {
          const cipher = ctr(new Uint8Array(copyBytes(keyPointer, AES_KEY_SIZE)), new Uint8Array(AES_BLOCK_SIZE));
          new Uint8Array(getBuffer()).set(cipher.encrypt(new Uint8Array(copyBytes(pointer, size))), outputPointer);
        },
        setError: (...message: Span) => {
          this.#lastError = readText(...message);
        },
      },
    });
    const wasm = instance.exports as unknown as Exports;
    this.#exports = wasm;
    wasm._initialize();
    wasm.setClass(
      config.classId,
      config.shard,
      config.cores[0] ?? 0,
      config.cores[1] ?? 0,
      config.cores[2] ?? 0,
      config.startUnixSeconds,
      config.isScheduled,
    );
    wasm.setRole(...this.#writeBytes(encoder.encode(config.role)));
    wasm.setPerson(BigInt(config.session), ...this.#writeTextPair(config.user, config.name));
    wasm.setRequestKey(...this.#writeBytes(encoder.encode(config.requestKey)));
    for (const { node, domain } of config.relays) wasm.addRelay(node, domain);
    if (config.role === "teacher") {
      void epochStore.open();
      wasm.useEpochStore(config.logEpoch);
    }
    wasm.start(config.video.layerCount, config.maxLayerCount, config.video.students);
  }

  /** Does the work that is due, and returns the delay in milliseconds until the next deadline. */
  advance(): number {
    return (this.#exports.advance(getNow()) - getNow()) / 1000;
  }

  handleOpen(connectionId: number): void {
    this.#exports.handleOpen(getNow(), connectionId);
  }

  handleDatagram(connectionId: number, datagram: Uint8Array): void {
    this.#exports.handleDatagram(getNow(), connectionId, this.#writeBytes(datagram)[1]);
  }

  handleClose(connectionId: number): void {
    this.#exports.handleClose(getNow(), connectionId);
  }

  /** Queues `request` and returns its sequence number, or throws an InvalidRequestError. */
  submit(request: FloorRequest): number {
    if (request.kind === "board") {
      const { operation } = request;
      const stroke = operation.kind === "draw" ? operation.stroke : undefined;
      const afterPage = operation.kind === "showPage" ? operation.afterPage : undefined;
      this.#exports.setBoardOperation(
        checkRange("page", operation.page, 0xffff),
        afterPage === undefined ? -1 : checkRange("afterPage", afterPage, 0xffff),
        parseId("stroke ID", operation.kind === "erase" ? operation.strokeId : (stroke?.id ?? "0")),
        checkRange("color", stroke?.color ?? 0, 0xffffff),
        checkRange("width", stroke?.width ?? 0, 0xff),
        operation.kind === "erase" && operation.extendsSweep === true,
        stroke?.isHighlight === true,
        ...this.#writeBytes(encoder.encode(operation.kind)),
      );
      for (const [x, y, pressure] of operation.kind === "point" ? operation.points : (stroke?.points ?? [])) {
        this.#exports.addPoint(
          checkRange("x", x, 0xffff),
          checkRange("y", y, 0xffff),
          checkRange("pressure", pressure, 0xff),
        );
      }
    }
    if (request.kind !== "board") this.#setPromptFields(request);
    const offset = checkRange("offset", "offset" in request ? request.offset : 0, 0xffffffff);
    const after = checkRange("after", request.kind === "listHands" ? (request.after ?? 0) : 0, 0xffffffff);
    const user = "user" in request ? request.user : "";
    const lowersWhenAbsent = request.kind === "raiseHand" && request.lowersWhenAbsent === true;
    const session = parseId("session", request.kind === "closeSession" ? request.session : "0");
    const kindAndUser = this.#writeTextPair(request.kind, user);
    const seenIndex = checkRange(
      "seenIndex",
      request.kind === "closeSession" ? (request.seenIndex ?? 0) : 0,
      0xffffffff,
    );
    const firstPage = request.kind === "startClass" ? request.page : undefined;
    const page =
      firstPage === undefined
        ? -1
        : firstPage === "none"
          ? MAX_PAGE_COUNT
          : checkRange("page", firstPage, MAX_PAGE_COUNT - 1);
    const sequence = this.#exports.submit(
      getNow(),
      offset,
      after,
      seenIndex,
      page,
      session,
      lowersWhenAbsent,
      ...kindAndUser,
    );
    if (sequence === 0) throw new InvalidRequestError(this.#lastError);
    return sequence;
  }

  browsePage(page: number): void {
    this.#exports.browsePage(Math.min(page, MAX_PAGE_COUNT));
  }

  emitUndoHistory(page: number): void {
    this.#exports.emitUndoHistory(page);
  }

  accept(): void {
    this.#exports.accept(getNow());
  }

  /** Throws an InvalidRequestError unless this is the teacher and `user` holds a slot. */
  setMuted(user: string, isMuted: boolean): void {
    const isSet = this.#exports.setMuted(getNow(), isMuted, ...this.#writeBytes(encoder.encode(user)));
    if (!isSet) throw new InvalidRequestError(this.#lastError);
  }

  resumeMute({ slot, invitation, version, teacherStamp = 0, joinedAt = 0, isMuted }: PendingMute): void {
    this.#exports.resumeMute(slot, invitation, version, teacherStamp, joinedAt, isMuted);
  }

  handleTicketStatus(isAccepted: boolean, hasNewAddress: boolean, revokedNodes: number[]): void {
    const [, size] = this.#writeBytes(new Uint8Array(Uint16Array.from(revokedNodes).buffer));
    this.#exports.handleTicketStatus(getNow(), isAccepted, hasNewAddress, size);
  }

  handleRelayNotice(notice: Uint8Array): void {
    const [, size] = this.#writeBytes(notice);
    this.#exports.handleRelayNotice(getNow(), size);
  }

  publishAudio({ captureMs, isSilent, payload, lowPayload = new Uint8Array() }: AudioInput): void {
    const capture = convertToInstant(captureMs);
    this.#writeBytes(new Uint8Array([...payload, ...lowPayload]));
    this.#exports.publishAudio(getNow(), capture, isSilent, payload.length, lowPayload.length);
  }

  /** Returns the bitrate at which to encode each layer now, given those on a wide uplink. */
  getVideoBitrates(nominal: number[]): number[] {
    const [lowest = 0, middle = 0, highest = 0] = nominal;
    return nominal.map((_, layer) => this.#exports.getVideoBitrate(getNow(), layer, lowest, middle, highest));
  }

  /** Returns false if the frame was not sent. */
  publishVideo({ captureMs, layer, isKeyframe, isDiscardable, isScreen, payload }: VideoInput): boolean {
    const capture = convertToInstant(captureMs);
    const size = this.#writeBytes(payload)[1];
    return this.#exports.publishVideo(getNow(), capture, layer, isKeyframe, isDiscardable, isScreen, size) !== 0;
  }

  setVideoPreference({ layerCount, students }: VideoPreference): void {
    this.#exports.setVideoPreference(getNow(), layerCount, students);
  }

  /** Emits a "status" event. */
  emitStatus(): void {
    this.#exports.emitStatus(getNow());
  }

  close(): void {
    this.#exports.close(getNow());
  }

  #setPromptFields(request: FloorRequest): void {
    const quiz = request.kind === "openQuiz" ? request : undefined;
    const choice = "choice" in request ? request.choice : (quiz?.correct ?? 0);
    this.#exports.setPromptFields(
      checkRange("quiz", "quiz" in request ? request.quiz : 0, 0xffffffff),
      checkRange("choice", typeof choice === "string" ? 0 : choice, 0xff),
      checkRange("question", "question" in request ? request.question : 0, 0xffffffff),
      checkRange("durationMs", quiz?.durationMs ?? 0, 0xffffffff),
      ...this.#writeBytes(encoder.encode("text" in request ? request.text : "")),
    );
    if (request.kind === "listQuestionGroups")
      this.#exports.setQuestionQuery(...this.#writeTextPair(request.view, request.order));
    for (const option of quiz?.options ?? []) this.#exports.addQuizOption(...this.#writeBytes(encoder.encode(option)));
    this.#exports.setQuizScoring(
      checkRange("marks * 100", Math.round(100 * (quiz?.marks ?? 0)), 0xffffffff),
      checkRange("penalty * 100", Math.round(100 * (quiz?.penalty ?? 0)), 0xffffffff),
      ...this.#writeBytes(encoder.encode(("quizKind" in request && request.quizKind) || "single")),
    );
    if (typeof choice === "string") this.#setChoiceText(false, choice);
    this.#setChoiceText(true, String(quiz?.tolerance ?? ""));
  }

  #setChoiceText(isTolerance: boolean, text: string): void {
    if (text !== "" && !this.#exports.setChoiceText(isTolerance, ...this.#writeBytes(encoder.encode(text))))
      throw new InvalidRequestError(this.#lastError);
  }

  /** Copies `bytes` into the module's input buffer, where they stay until the next write. */
  #writeBytes(bytes: Uint8Array): Span {
    const pointer = this.#exports.reserveInput(bytes.length);
    new Uint8Array(this.#exports.memory.buffer).set(bytes, pointer);
    return [pointer, bytes.length];
  }

  #writeTextPair(first: string, second: string): [...Span, ...Span] {
    const firstBytes = encoder.encode(first);
    const [pointer, size] = this.#writeBytes(new Uint8Array([...firstBytes, ...encoder.encode(second)]));
    return [pointer, firstBytes.length, pointer + firstBytes.length, size - firstBytes.length];
  }
}
