/**
 * Whether `make test-realtime` runs the test, on reserved CPUs. Only then do tests assert deadlines and lossless speech.
 * Otherwise they assert order, content and progress, which no stall of the machine can change.
 */
export const isRealtime = process.env.CLASSROOM_REALTIME === "true";
