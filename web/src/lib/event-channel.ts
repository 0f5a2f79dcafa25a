/** The data channel that carries a WHEP session's events (docs/standard-endpoints.md). */

const DATA_PREFIX = "data: ";
const ID_PREFIX = "id: ";

export function createEventChannel(connection: RTCPeerConnection): RTCDataChannel {
  // `ordered` applies only to this side's acknowledgments, of which a later one replaces a lost one.
  const channel = connection.createDataChannel("events", { negotiated: true, id: 0, ordered: false });
  channel.binaryType = "arraybuffer";
  return channel;
}

/** Acknowledges events after `handleMessage` has run for them. The gateway then sends the video that follows them. */
export function readEvents(channel: RTCDataChannel, handleMessage: (data: string) => void): void {
  const decoder = new TextDecoder();
  let partialLine = "";
  // In its own microtask, a handler's exception is reported and loses no other event.
  const queueCall = (call: () => void) => queueMicrotask(() => channel.readyState === "open" && call());
  channel.onmessage = ({ data }) => {
    const lines = decoder.decode(data, { stream: true }).split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() as string;
    let lastId = "";
    for (const line of lines) {
      if (line.startsWith(DATA_PREFIX)) queueCall(() => handleMessage(line.slice(DATA_PREFIX.length)));
      else if (line.startsWith(ID_PREFIX)) lastId = line.slice(ID_PREFIX.length);
    }
    if (lastId !== "") queueCall(() => channel.send(lastId));
  };
}
