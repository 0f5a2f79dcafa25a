/** Reports the page's state to the site that embeds it, and runs that site's commands. */

import type { EmbeddedState, EmbeddingCommand, EmbeddingEvent } from "../shared/embedding";
import { listAllowedOrigins } from "./embedding";

const HEADER = { protocol: "classroom", version: 1 } as const;

/** A command returns the description of its failure as a non-empty string. */
type Commands = Partial<Record<EmbeddingCommand["command"], () => unknown>>;
type Reply = EmbeddingEvent & { type: "reply" };

let state: EmbeddedState = { screen: "loading" };
let commands: Commands = {};
/** The origins that the parent may have. It is empty unless the channel is open. */
let parentOrigins: string[] = [];

function postEvent(event: EmbeddingEvent): void {
  for (const origin of parentOrigins) parent.postMessage(event, origin);
}

/** Replaces the state and the commands with those of a new screen. */
export function reportScreen(newState: EmbeddedState, newCommands: Commands = {}): void {
  [state, commands] = [newState, newCommands];
  // A screen that another replaces within the same task has never been visible.
  queueMicrotask(() => state === newState && postEvent({ ...HEADER, type: "state", state }));
}

/** Changes the state of the current screen. */
export function reportState(change: Partial<EmbeddedState>): void {
  const newState = { ...state, ...change };
  if (JSON.stringify(newState) !== JSON.stringify(state)) reportScreen(newState, commands);
}

export function getScreen(): EmbeddedState["screen"] {
  return state.screen;
}

/** Adds commands to the current screen. */
export function offerCommands(added: Commands): void {
  Object.assign(commands, added);
}

async function executeCommand({ version, command }: EmbeddingCommand): Promise<Reply["error"]> {
  if (version !== HEADER.version)
    return { code: "unsupported_version", message: `version is ${version}, expected ${HEADER.version}` };
  const names = ["getState", ...Object.keys(commands)];
  if (!names.includes(command))
    return { code: "unavailable_command", message: `command is ${command}, expected one of ${names.join(", ")}` };
  const failure = await commands[command]?.();
  return failure && typeof failure === "string" ? { code: "failed", message: failure } : undefined;
}

export function openParentChannel(): void {
  if (parent === window) return;
  // A browser logs an error for each message to another origin than the parent's.
  const knownOrigin = location.ancestorOrigins?.[0] ?? "null";
  parentOrigins = listAllowedOrigins().filter((origin) => knownOrigin === "null" || origin === knownOrigin);
  addEventListener("message", async ({ source, origin, data }: MessageEvent<EmbeddingCommand | null>) => {
    if (source !== parent || !parentOrigins.includes(origin) || data?.protocol !== HEADER.protocol) return;
    const error = await executeCommand(data);
    postEvent({ ...HEADER, type: "reply", id: data.id, error, state });
  });
}
