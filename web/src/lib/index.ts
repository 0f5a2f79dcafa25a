/** The browser client library. It uses no DOM API, so any page or framework can embed it. */

export type * from "../shared/types";
export { JoinError } from "./join";
export { type JoinOptions, joinClass, type Session } from "./session";
