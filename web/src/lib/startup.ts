/** Starts a session. The download, the join request and the first handshake overlap (journal/decisions/phone-join.md). */

import { type Command, EARLY_CONNECTION_ID } from "../shared/messages";
import { getAssetPath, loadAssetUrl, prefetchAssets, resolveGatewayUrl, setLibraryBaseUrl } from "./assets";
import { AudioGraph } from "./audio";
import { type BackgroundStart, beginBackgroundStart } from "./background-start";
import { Carrier } from "./carrier";
import { getSupport } from "./devices";
import { fetchHealth, type Gateways, listGatewayUrls, selectGateway } from "./gateways";
import { type Admission, getApiUrl, JoinError, requestAdmission } from "./join";
import { ModuleDownload, type ModuleSource } from "./module-download";
import { type JoinOptions, Session } from "./session";
import { startTimeout } from "./timeout";

/** The duration of the handshake, on a link whose queue the download fills. */
const HANDSHAKE_DURATION_MS = 2500;
/** The wait for the gateway that this script was imported from, before a fallback may serve the library's files. */
const SCRIPT_GATEWAY_TIMEOUT_MS = 2000;

function postCommand(worker: Worker, command: Command, transfer: Transferable[] = []): void {
  worker.postMessage(command, transfer);
}

/** The parts of a session that need neither a user gesture nor admission. */
class Preparation {
  readonly start: BackgroundStart;
  readonly download: ModuleDownload;
  /** Resolves with the player's port, once the worker has been given the module. */
  readonly loading: Promise<MessagePort>;
  readonly carrier: Promise<Carrier>;
  #audio: AudioGraph | undefined;

  constructor(source?: ModuleSource, start = beginBackgroundStart()) {
    this.start = start;
    this.download = new ModuleDownload(source);
    if (!("AudioDecoder" in globalThis)) prefetchAssets("opus.js");
    this.carrier = Promise.all([start.certificate, start.worker]).then(([{ certificate }, worker]) => {
      return new Carrier(worker, certificate, this.audio.upstreamContext, {
        handleAnswer: (connectionId) => postCommand(worker, { type: "handleAnswer", connectionId }),
        handleOpen: (connectionId) => postCommand(worker, { type: "handleOpen", connectionId }),
        handleClose: (connectionId) => postCommand(worker, { type: "handleClose", connectionId }),
      });
    });
    const posting = Promise.all([this.download.bytes, start.worker]).then(([packed, worker]) =>
      postCommand(worker, { type: "loadModule", packed }, packed instanceof Blob ? [] : [packed.buffer]),
    );
    const player = start.worker.then(() => this.audio.startPlayer());
    this.loading = Promise.all([player, this.carrier, posting]).then(([playerPort]) => playerPort);
  }

  /** Its AudioContext is suspended until `joinClass`. Creating that blocks this thread, which would delay a lobby and the worker's start. */
  get audio(): AudioGraph {
    this.#audio ??= new AudioGraph();
    return this.#audio;
  }

  /** Resolves with whether `loading` has rejected by the end of this task. */
  hasFailed(): Promise<boolean> {
    return new Promise((resolve) => {
      this.loading.catch(() => resolve(true));
      setTimeout(resolve, 0, false);
    });
  }

  close(): void {
    this.carrier.then((carrier) => carrier.closeAll()).catch(() => {});
    this.start.worker.then((worker) => worker.terminate()).catch(() => {});
    this.audio.close();
  }
}

/** A browser with an AudioDecoder needs opus.js only if that lacks the codec, so it is not downloaded in advance there. */
async function getOpusUrl(): Promise<string> {
  return "AudioDecoder" in globalThis
    ? (await resolveGatewayUrl(getAssetPath("opus.js"))).href
    : loadAssetUrl("opus.js");
}

/** The directory of this script. */
function getScriptBaseUrl(): URL {
  return new URL(".", import.meta.url);
}

/**
 * Selects the source of the library's files, if this script was imported from one of `gateways`. That one is selected if it answers at
 * all, because a fallback can run another release, or be excluded by the site's CSP.
 */
function selectLibraryBaseUrl(gateways: Gateways): Promise<URL> | undefined {
  if (globalThis.classroomAssets !== undefined) return undefined;
  const getBaseUrl = (gatewayUrl: string | URL) => getApiUrl(gatewayUrl, "/");
  const gatewayUrls = listGatewayUrls(gateways);
  const gatewayUrl = gatewayUrls.find((url) => getBaseUrl(url).href === getScriptBaseUrl().href);
  if (gatewayUrl === undefined || gatewayUrls.length === 1) return undefined;
  return fetchHealth(gatewayUrl, startTimeout(SCRIPT_GATEWAY_TIMEOUT_MS).signal).then(getScriptBaseUrl, () =>
    selectGateway({ gatewayUrl, fallbackGatewayUrls: gatewayUrls }, false).then(getBaseUrl),
  );
}

/** The preparation that the next `joinClass` takes. */
let sparePreparation: Preparation | undefined;

/**
 * Downloads and compiles the WebAssembly client for the next `joinClass`. Call it early to overlap that with the wait for a
 * tap. The arguments are for a page that has begun before this script has loaded.
 */
export async function loadModule(source?: ModuleSource, start?: BackgroundStart): Promise<void> {
  if (sparePreparation === undefined) setLibraryBaseUrl(undefined);
  sparePreparation ??= new Preparation(source, start);
  const preparation = sparePreparation;
  try {
    await preparation.loading;
  } catch (error) {
    preparation.close();
    if (sparePreparation === preparation) sparePreparation = undefined;
    throw error;
  }
}

async function waitForAdmission(options: JoinOptions, { loading, start, carrier }: Preparation): Promise<Admission> {
  const { gatewayUrl, fallbackGatewayUrls = [], token, waitForClass, rolledBackSession } = options;
  // The first connection replaces the person's previous session, so by default the join waits until this one can start.
  if (!options.joinsWhileLoading) await loading;
  for (;;) {
    try {
      const request = requestAdmission(
        [gatewayUrl, ...fallbackGatewayUrls],
        token,
        start.readyCertificate ?? (await start.certificate),
        rolledBackSession,
        options,
      );
      // This takes a phone about as long as the request's round trip.
      const preparing = carrier.then((carrier) => {
        carrier.close(EARLY_CONNECTION_ID);
        carrier.prepareConnection(EARLY_CONNECTION_ID);
      });
      return (await Promise.all([request, preparing]).finally(options.waitForApproval))[0];
    } catch (error) {
      if (!(error instanceof JoinError && error.code === "not_found") || waitForClass === undefined) throw error;
      await Promise.all([loading, waitForClass()]);
    }
  }
}

/** Dials the relay that the participant will choose first. A teacher starts with the cores, which need other connections. */
async function dialEarly(
  preparation: Preparation,
  carrier: Carrier,
  { config, endpoints, credentials }: Admission,
): Promise<void> {
  const node = config.relays[0]?.node ?? 0;
  const endpoint = endpoints.get(node);
  if (endpoint === undefined || config.role === "teacher") {
    carrier.close(EARLY_CONNECTION_ID);
    return;
  }
  // A relay closes a connection that stays idle.
  await preparation.download.waitUntilNearlyComplete(HANDSHAKE_DURATION_MS);
  postCommand(await preparation.start.worker, { type: "handleEarlyDial", node });
  // The caller builds its screen next, which would delay the dial.
  await carrier.dial(EARLY_CONNECTION_ID, endpoint, { ...credentials, isNodeActive: true });
}

async function startSession(options: JoinOptions, preparation: Preparation): Promise<Session> {
  const { handleProgress, video = { layerCount: 3, students: true } } = options;
  if (handleProgress !== undefined) preparation.download.observeProgress(handleProgress);
  try {
    const connecting = Promise.all([preparation.carrier, waitForAdmission(options, preparation)]).then(
      async ([carrier, admission]) => {
        carrier.turnUrls = admission.turnUrls;
        await dialEarly(preparation, carrier, admission);
        return { carrier, admission };
      },
    );
    // This follows the join request, because it may have to create the AudioContext.
    const { audio } = preparation;
    audio.start();
    const [{ carrier, admission }, playerPort, worker, opusUrl] = await Promise.all([
      connecting,
      preparation.loading,
      preparation.start.worker,
      getOpusUrl(),
    ]);
    const config = { ...admission.config, video };
    postCommand(worker, { type: "start", config, playerPort, opusUrl }, [playerPort]);
    return new Session(options, admission, worker, audio, carrier);
  } catch (error) {
    preparation.close();
    throw error;
  }
}

/**
 * Joins a class. Call it from a user gesture: without one the AudioContext stays suspended, and the
 * session can neither play nor send. It loads its other files from the directory of this script, or from a fallback
 * gateway if that directory is a gateway that does not answer.
 */
export async function joinClass(options: JoinOptions): Promise<Session> {
  if (!getSupport().canJoin) {
    throw new JoinError("unsupported", "this browser lacks encoded transforms, AudioWorklet or VideoDecoder");
  }
  const baseUrl = sparePreparation === undefined ? selectLibraryBaseUrl(options) : undefined;
  setLibraryBaseUrl(baseUrl);
  const preparation = sparePreparation ?? new Preparation();
  sparePreparation = undefined;
  try {
    return await startSession(options, preparation);
  } catch (error) {
    if (baseUrl === undefined || !(await preparation.hasFailed())) throw error;
    if ((await baseUrl).href === getScriptBaseUrl().href) throw error;
    // The fallback's files are unusable, and the script's gateway can be merely slow.
    setLibraryBaseUrl(undefined);
    return startSession(options, new Preparation());
  }
}
