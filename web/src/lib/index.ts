/** The browser client library. It creates no DOM node and reads no document, so any page or framework can embed it. */

export type * from "../shared/types";
export { loadModule } from "./assets";
export type { CameraSource } from "./camera";
export { getSupport, openCamera, openMicrophone, type Support } from "./devices";
export { JoinError } from "./join";
export { type JoinOptions, joinClass, type Session } from "./session";
export { type Watch, type WatchOptions, watchClass } from "./watch";
