/** Turns failures into sentences that say what to do. Their technical messages go to the console only. */

import { type Answer, JoinError } from "../../lib";
import { getString, isStringKey } from "./strings";

export function describeError(error: unknown): string {
  console.warn(error);
  if (error instanceof JoinError) {
    const key = `error.${error.code}`;
    return getString(isStringKey(key) ? key : "error.unexpected");
  }
  // fetch rejects with a TypeError if the network fails.
  const isNetworkFailure =
    error instanceof Error && ["TypeError", "TimeoutError", "AbortError", "NetworkError"].includes(error.name);
  return getString(isNetworkFailure ? "error.network" : "error.unexpected");
}

/** Waits for `answerPromise`, and returns the description of its refusal or failure, or undefined if it was accepted. */
export async function describeRefusal(answerPromise: Promise<Answer>): Promise<string | undefined> {
  try {
    const { outcome, refusal } = await answerPromise;
    return outcome === "accepted" ? undefined : getString(`refusal.${refusal || "unknown"}`);
  } catch (error) {
    console.warn(error);
    return getString("refusal.unknown");
  }
}
