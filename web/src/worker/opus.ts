/** The entry point of opus.js: libopus as WebAssembly, which only browsers without AudioDecoder download. */

export { OpusDecoder } from "opus-decoder";
