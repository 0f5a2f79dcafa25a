// Measures a browser's cost of seven conditional dials: ICE checks that no relay answers until it has the teacher.
// Usage: node conditional-dial.mjs LOCAL_IP BROWSER [ARGUMENT...]. LOCAL_IP must not be a loopback address.
import { spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { createServer } from "node:http";

const [host, browser, ...browserArguments] = process.argv.slice(2);
const DIAL_COUNT = 7, FIRST_PORT = 24100, DURATION_MS = 12_000, IP_UDP_HEADER_SIZE = 28;
const checks = [];
for (let index = 0; index < DIAL_COUNT; index++) {
  const socket = createSocket("udp4", (message) => checks.push({ index, at: performance.now(), size: message.length }));
  socket.bind(FIRST_PORT + index, host);
}

async function startDial(host, port) {
  const connection = new RTCPeerConnection();
  (globalThis.connections ??= []).push(connection);
  connection.addTransceiver("audio");
  await connection.setLocalDescription();
  const sdp = connection.localDescription.sdp
    .replace(/ice-ufrag:.*/, `ice-ufrag:${"t".repeat(200)}`)
    .replace("actpass", "passive")
    .replace("t=0 0", "t=0 0\r\na=ice-lite");
  await connection.setRemoteDescription({ type: "answer", sdp: `${sdp}a=candidate:1 1 udp 2130706431 ${host} ${port} typ host\r\n` });
}

const page = `<script>${startDial}; for (let i = 0; i < ${DIAL_COUNT}; i++) startDial("${host}", ${FIRST_PORT} + i);</script>`;
createServer((_, response) => response.setHeader("Content-Type", "text/html").end(page)).listen(FIRST_PORT, host);
const child = spawn(browser, [...browserArguments, `http://${host}:${FIRST_PORT}/`], { stdio: "ignore" });
setTimeout(() => {
  const measured = checks.filter(({ at }) => at - checks[0].at < DURATION_MS);
  const size = measured.reduce((sum, check) => sum + check.size + IP_UDP_HEADER_SIZE, 0);
  const times = [...measured.filter(({ index }) => index === 0).map(({ at }) => at), checks[0]?.at + DURATION_MS];
  const longestGapMs = Math.max(...times.slice(1).map((at, index) => at - times[index]));
  console.log({ checksPerSecond: (1000 * measured.length) / DURATION_MS, uplinkKbps: (8 * size) / DURATION_MS, longestGapMs });
  child.kill();
  process.exit();
}, 3 * DURATION_MS);
