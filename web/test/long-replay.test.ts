/** A generated recording of two hours, its export, and a real lesson whose recording is in an S3 bucket. */

import assert from "node:assert/strict";
import { execFile, spawn, spawnSync } from "node:child_process";
import { existsSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";
import { browserTestOptions } from "./support/browser";
import { binary, type Cluster, type Scope } from "./support/cluster";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { isRealtime } from "./support/realtime";
import { allocatePorts, findDiscontinuities, seekTo, waitUntilReplayed } from "./support/replay";

const runCommand = promisify(execFile);

/** Those of internal/harness/lecture. */
const PAGE_SECONDS = 150;
const MARK_SECONDS = 15;

/** Creates an ended class whose recorders have a generated lecture. */
async function createLecture(fixture: Fixture, name: string, duration: string): Promise<void> {
  const { cluster } = fixture;
  await fixture.createClass(name, { is_recorded: true });
  const { id } = await (await cluster.requestAsAdmin("GET", `/v1/classes/${name}`)).json();
  const directories = [1, 2].map((number) => join(cluster.directory, `data/recorder-${number}`));
  await runCommand("go", ["run", "./test/lecture", `-class=${id}`, `-duration=${duration}`, ...directories]);
  await cluster.requestAsAdmin("DELETE", `/v1/classes/${name}`);
}

/** Returns the page whose slide is shown, which its color tells. */
function readSlidePage({ page }: Person): Promise<number> {
  return page.locator("#slide img").evaluate(async (image: HTMLImageElement) => {
    await image.decode();
    const context = new OffscreenCanvas(1, 1).getContext("2d") as OffscreenCanvasRenderingContext2D;
    context.drawImage(image, 0, -300);
    return (context.getImageData(0, 0, 1, 1).data[0] as number) / 5;
  });
}

test("generated recordings", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);

  await t.test("each seek in two hours shows the right slide and strokes", async () => {
    await createLecture(fixture, "long", "2h");
    const student = await fixture.openLobby("student", "student");
    await student.clickButton("Watch the recording");
    await student.clickButton("Pause");
    await student.waitUntilText("#time", /\/ 2:00:00$/);
    const seekAndVerify = async (label: string, positions: number[]) => {
      const durationsMs = [];
      for (const position of positions) {
        durationsMs.push(Math.round(await seekTo(student, position)));
        assert.equal(await readSlidePage(student), Math.floor(position / PAGE_SECONDS));
        await student.waitUntilStrokeCount(Math.floor((position % PAGE_SECONDS) / MARK_SECONDS));
        await student.waitUntilCount("#teacher.has-video", 1);
      }
      t.diagnostic(`seeks ${label}: ${durationsMs.join(", ")} ms`);
    };
    await seekAndVerify("on loopback", [7190, 149.9, 3600, 3599.9, 5025.1, 5024.9, 601, 6421]);
    await seekTo(student, 20);
    await student.waitUntilCount(".is-screen #screen.has-video", 1);

    const devtools = await student.page.context().newCDPSession(student.page);
    const conditions = { offline: false, latency: 100, downloadThroughput: 4e6 / 8, uploadThroughput: 1e6 / 8 };
    await devtools.send("Network.enable");
    await devtools.send("Network.emulateNetworkConditions", conditions);
    await devtools.send("Emulation.setCPUThrottlingRate", { rate: 4 });
    await seekAndVerify("on a phone's profile", [1000, 6890, 2222, 4649, 310, 5555]);

    await student.clickButton("Audio and board");
    await seekTo(student, 1500);
    student.front.paths.length = 0;
    await seekTo(student, 2700);
    await waitUntil("the audio is buffered", () => student.front.paths.length > 8);
    assert.ok(!student.front.paths.some((path) => path.includes("video")), String(student.front.paths));
    await student.close();
  });

  await t.test("Chromium plays an export", async () => {
    const path = join(fixture.cluster.directory, "short.mp4");
    await createLecture(fixture, "short", "4s");
    const { stderr } = await runCommand(binary, ["recording", "-c", fixture.cluster.config, "export", "short", path]);
    assert.match(stderr, /downloading: 100%.*encoding: 100%/s);
    const page = await fixture.browser.newPage();
    await page.goto(pathToFileURL(path).href);
    const played = await page.locator("video").evaluate(async (video: HTMLVideoElement) => {
      video.muted = true;
      await video.play();
      while (video.currentTime < 1) await new Promise((resolve) => setTimeout(resolve, 50));
      return [Math.round(video.duration), video.videoWidth, Reflect.get(video, "webkitAudioDecodedByteCount") > 0];
    });
    assert.deepEqual(played, [4, 1600, true]);
  });
  assert.deepEqual(fixture.errors, []);
});

/** Starts SeaweedFS, and replaces the cluster's recorders with one that has no other store. */
async function useBucket(scope: Scope, cluster: Cluster) {
  const env = { ...process.env, AWS_ACCESS_KEY_ID: "test-key", AWS_SECRET_ACCESS_KEY: "test-secret" };
  const [ports, cwd] = [await allocatePorts(8), join(cluster.directory, "seaweedfs")];
  mkdirSync(cwd);
  const startProcess = (command: string, args: string[]) => {
    const child = spawn(command, args, {
      cwd,
      env,
      stdio: ["ignore", "ignore", command === binary ? "inherit" : "ignore"],
    });
    scope.after(() => child.kill("SIGKILL"));
    return child;
  };
  const portNames = ["s3", "master", "volume", "filer"].flatMap((name) => [`${name}.port`, `${name}.port.grpc`]);
  startProcess("weed", [
    ..."server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none".split(" "),
    ..."-master.volumeSizeLimitMB=8 -volume.max=32 -s3 -s3.port.iceberg=0".split(" "),
    ...portNames.map((name, index) => `-${name}=${ports[index]}`),
  ]);
  // A directory below /buckets of the filer is a bucket.
  const createBucket = () => fetch(`http://127.0.0.1:${ports[6]}/buckets/recordings/`, { method: "POST" });
  await waitUntil("the bucket exists", async () => (await createBucket().catch(() => undefined))?.ok);
  const config = join(cluster.directory, "bucket.yaml");
  const bucket = { endpoint: `http://127.0.0.1:${ports[0]}`, region: "us-east-1", name: "recordings" };
  writeFileSync(config, `${readFileSync(cluster.config, "utf8")}\nrecording_bucket: ${JSON.stringify(bucket)}\n`);
  const killedPids = cluster.signalNodes("recorder", "SIGKILL");
  // A killed process holds its ports until it has exited.
  await waitUntil("the recorders have exited", async () => !killedPids.some((pid) => existsSync(`/proc/${pid}`)));
  const startRecorder = (name: string, configPath = config) =>
    startProcess(binary, ["recorder", name, "-c", configPath, "--log-level=error"]);
  const first = startRecorder("recorder-1");
  return {
    replaceRecorder() {
      first.kill("SIGKILL");
      startRecorder("recorder-2");
    },
    /** Starts the replaced recorder again without its disk and the bucket, so that only the other one can read the recording. */
    async restartFirstRecorder() {
      await waitUntil("the first recorder has exited", () => first.signalCode);
      rmSync(join(cluster.directory, "data/recorder-1"), { recursive: true, force: true });
      startRecorder("recorder-1", cluster.config);
    },
  };
}

const skip =
  browserTestOptions.skip || (!!spawnSync("weed", ["help"]).error && process.env.CI !== "true" && "no SeaweedFS");

test("one recorder replays what another has written to an S3 bucket", { ...browserTestOptions, skip }, async (t) => {
  // These processes must end before the cluster's directory is removed.
  const cleanUps: (() => unknown)[] = [];
  t.after(() => Promise.all(cleanUps.map((cleanUp) => cleanUp())));
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const { replaceRecorder, restartFirstRecorder } = await useBucket(
    { after: (cleanUp) => cleanUps.push(cleanUp) },
    cluster,
  );
  const headers = { Authorization: `Bearer ${cluster.issueToken("admin", "admin", "Admin")}` };
  const readJson = async (path: string) => (await fetch(cluster.gateway_url + path, { headers })).json();
  const readRecorder = async () =>
    (await readJson("/v1/status")).nodes.find(({ name }: { name: string }) => name === "recorder-1").report?.recorder;
  await waitUntil("the recorder runs", readRecorder);
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher" });
  await teacher.drawStroke([0.5, 0.4], [0.5, 0.6]);
  const manifestPath = `/v1/classes/${fixture.className}/recording`;
  await waitUntil("8 s are recorded", async () => (await readJson(manifestPath)).duration_seconds >= 8, 500);
  await teacher.clickAndConfirm("End class");
  await waitUntil("the recording is saved", async () => JSON.stringify(await readRecorder()) === "{}");
  replaceRecorder();
  const student = await fixture.openLobby("student", "student");
  await student.clickButton("Watch the recording");
  await student.waitUntilCount("#replay", 1);
  // A stall of the machine leaves a gap, and a file with a gap gets 503 while a recorder is down.
  const { gaps } = await waitUntil("the manifest is served", async () => {
    const manifest = await readJson(manifestPath);
    return manifest.gaps && manifest;
  });
  if (gaps.length > 0) await restartFirstRecorder();
  await student.waitUntilStrokeCount(1);
  await seekTo(student, 5);
  const discontinuities = findDiscontinuities(await waitUntilReplayed(student, "teacher", 12));
  if (isRealtime) assert.deepEqual([...gaps, ...discontinuities], []);
});
