/** Every control and state of the pages, against a cluster of real processes. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Probe } from "./probe/inject";
import { browserTestOptions, isFirefox } from "./support/browser";
import { bundleScript } from "./support/front";
import { Fixture, Person } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen } from "./support/screen";

declare const probe: Probe;

const MARKUP_NAME = '<img src=x onerror="f()"> زهرة';
const NAMES = [
  "Omar Haddad",
  "Mei Lin",
  "Tariq Yusupov",
  "Sofia Marín",
  "Daniyar Akhmetov",
  "Priya Nair",
  "Leila Karimi",
];

function getCamera(paletteIndex: number) {
  return { width: 320, frameRate: 5, isNumbered: false, paletteIndex };
}

/** Raises the hands of `names` through the served library, each in a session that then closes. */
async function raiseHands(fixture: Fixture, host: Person, names: string[]): Promise<void> {
  const tokens = names.map((name, index) => fixture.cluster.issueToken("student", `user-${index}`, name));
  await host.page.evaluate(async (tokens) => {
    const library: typeof import("../src/lib") = await import(`${location.origin}/classroom.js`);
    for (const token of tokens) {
      const video = { layerCount: 0, students: false };
      const session = await library.joinClass({ token, gatewayUrl: location.origin, video, handleEvent: Object });
      await session.submitRequest({ kind: "raiseHand" });
      session.close();
    }
  }, tokens);
}

/** Returns the colour and the width in pixels of the first stroke that crosses the board's middle row. */
function measureStroke({ page }: Person): Promise<{ color: number[]; width: number }> {
  return page.evaluate(() => {
    const canvas = document.querySelector("#board") as HTMLCanvasElement;
    const context = canvas.getContext("2d") as CanvasRenderingContext2D;
    const row = new Uint32Array(context.getImageData(0, canvas.height / 2, canvas.width, 1).data.buffer);
    const opaque = row.filter((pixel) => pixel >>> 24 === 255);
    return { color: [...new Uint8Array(opaque.buffer, 0, 3)], width: opaque.length };
  });
}

test("the pages", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.openLobby("teacher", "teacher", {
    name: "Zuhra Rahimi",
    voice: "teacher",
    camera: getCamera(0),
    isUnobserved: true,
  });
  const student = await fixture.openLobby("student", "student", {
    name: "Amina Sadiq",
    voice: "student",
    camera: getCamera(1),
    isUnobserved: true,
  });

  await t.test("the device check shows the camera and the microphone's level", async () => {
    await teacher.page.waitForSelector(".tile.has-video");
    await teacher.clickButton("Play a test sound");
    await waitUntil("the meter moves", () =>
      teacher.page.evaluate(() => (document.querySelector("#level") as HTMLMeterElement).value > 0.5),
    );
    await checkScreen(teacher, "teacher-lobby");
    await checkScreen(student, "student-lobby");
    await teacher.joinClass();
    await student.joinClass();
    await teacher.waitUntilText(".facts", /1 watching\s+100% hear on time/);
    await checkScreen(teacher, "teacher-empty");
  });

  await t.test("the pen, its colours, the eraser, undo and pages reach the student", async () => {
    await teacher.clickButton("Red");
    await teacher.clickButton("Thick line");
    await teacher.drawStroke([0.2, 0.3], [0.2, 0.7]);
    await teacher.drawStroke([0.6, 0.3], [0.6, 0.7]);
    await student.waitUntilStrokeCount(2);
    assert.deepEqual((await measureStroke(student)).color, [0xd6, 0x28, 0x39]);
    await teacher.waitUntilStrokeCount(2);
    await teacher.clickButton("Eraser");
    await teacher.drawStroke([0.1, 0.4], [0.3, 0.4]);
    await student.waitUntilStrokeCount(1);
    await teacher.page.keyboard.press("Control+z");
    await student.waitUntilStrokeCount(2);
    await teacher.clickButton("New page");
    await student.waitUntilText("#page", "Page 2 of 2");
    await student.waitUntilStrokeCount(0);
    await teacher.clickButton("Previous page");
    await student.waitUntilStrokeCount(2);
    await teacher.clickButton("Clear page");
    await student.waitUntilStrokeCount(0);
    await teacher.clickButton("Pen");
    await teacher.waitUntilText("#save-state", "Saved");
  });

  await t.test(
    "a pen's pressure sets the width",
    { skip: isFirefox && "only Chromium can emulate a pen" },
    async () => {
      const devTools = await teacher.page.context().newCDPSession(teacher.page);
      const box = await teacher.page.locator("#board").boundingBox();
      assert.ok(box);
      const widths: number[] = [];
      for (const force of [0.2, 1]) {
        for (const [type, y] of [
          ["mousePressed", 0.3],
          ["mouseMoved", 0.7],
          ["mouseReleased", 0.7],
        ] as const) {
          const position = { x: box.x + box.width / 2, y: box.y + y * box.height };
          await devTools.send("Input.dispatchMouseEvent", {
            type,
            ...position,
            force,
            button: "left",
            buttons: 1,
            pointerType: "pen",
          });
        }
        await student.waitUntilStrokeCount(1);
        widths.push((await measureStroke(student)).width);
        await teacher.clickButton("Undo");
        await student.waitUntilStrokeCount(0);
      }
      assert.ok((widths[1] as number) > 2 * (widths[0] as number), `the widths are ${widths}`);
    },
  );

  await t.test("the data saver stops the video and keeps the board", async () => {
    await student.page.waitForSelector("#teacher.has-video");
    await student.clickButton("Data saver");
    await student.page.waitForSelector("#teacher:not(.has-video)");
    await teacher.drawStroke([0.2, 0.9], [0.2, 0.1]);
    await student.waitUntilStrokeCount(1);
    await checkScreen(student, "student-data-saver");
    await student.clickButton("Data saver");
    await student.page.waitForSelector("#teacher.has-video");
    await checkScreen(student, "student-audience");
  });

  await t.test("a student raises and lowers a hand by keyboard, and declines", async () => {
    await student.page.focus("#data-saver");
    await student.page.keyboard.press("Tab");
    for (const [state, count] of [
      ["Your hand is raised", "1"],
      ["", "0"],
      ["Your hand is raised", "1"],
    ] as const) {
      await student.page.keyboard.press("Enter");
      await student.waitUntilText("#own-state", state);
      await teacher.waitUntilText("#hand-count", count);
    }
    await checkScreen(student, "student-hand-raised");
    await teacher.clickButton("Invite {name}", student);
    await student.waitUntilText(":focus h2", "The teacher invites you to speak");
    await student.waitUntilCount('[aria-disabled="true"]', 0);
    await student.page.keyboard.press("Tab");
    await student.page.keyboard.press("Enter");
    await teacher.waitUntilText(".actions", /Amina Sadiq declined or left the stage\s+Invite Amina Sadiq\s+Saved/);
    await student.waitUntilText(":focus", "Raise hand");
    assert.deepEqual(await student.readProbe("tracks"), [], "a device was opened without consent");
  });

  await t.test("a blocked microphone is explained, and a speaker's devices close with the stage", async () => {
    await student.page.evaluate(() => Object.assign(probe, { deviceError: "NotAllowedError" }));
    await student.click("#hand");
    await teacher.clickButton("Invite {name}", student);
    await student.click("#accept");
    await student.waitUntilText(".notice", /Microphone: access is blocked/);
    await student.page.evaluate(() => Object.assign(probe, { deviceError: "" }));
    await checkScreen(student, "student-invited");
    await student.click("#accept");
    await student.waitUntilText("#own-state", /everyone can hear you/);
    await student.clickButton("Camera");
    await teacher.page.waitForSelector("#stage .has-video.is-speaking");
    await checkScreen(student, "student-on-stage");
    await teacher.clickButton("Mute {name}", student);
    await student.waitUntilText("#own-state", /has muted you/);
    await checkScreen(student, "student-muted");
    await checkScreen(teacher, "teacher-speaker");
    await teacher.clickButton("Remove {name} from the stage", student);
    await student.waitUntilText("#phase", "Live");
    assert.deepEqual(await student.page.evaluate(() => probe.tracks.map(({ readyState }) => readyState)), [
      "ended",
      "ended",
    ]);
  });

  await t.test("a seventh invitation is refused with the reason, and names stay text", async () => {
    const names = [MARKUP_NAME, ...NAMES];
    await raiseHands(fixture, student, names);
    await teacher.waitUntilText(".hand .name", names.join("\n"));
    await teacher.waitUntilCount('.hand [aria-disabled="true"]', 0);
    await teacher.page.evaluate(() => {
      for (const button of [...document.querySelectorAll<HTMLElement>(".hand .small")].slice(0, 7)) button.click();
    });
    await teacher.waitUntilText(".actions", /Invite Priya Nair\s+All six places on stage are taken/);
    for (const person of [teacher, student]) {
      await person.waitUntilCount('#stage [data-state="invited"]', 6);
      assert.deepEqual((await person.readText("#stage .caption")).split("\n").sort(), names.slice(0, 6).sort());
      assert.equal(await person.page.locator("img").count(), 0);
    }
    await checkScreen(teacher, "teacher-stage-full");
    await checkScreen(student, "student-stage-full");
  });

  await t.test("without quorum a stroke is pending and an invitation is not saved", async () => {
    fixture.cluster.signalNodes("floor", "SIGSTOP");
    try {
      await teacher.drawStroke([0.4, 0.9], [0.4, 0.1]);
      await teacher.waitUntilText("#save-state", /^Pending: waiting/);
      await teacher.click(teacher.page.locator(".hand .small").last());
      await teacher.waitUntilText(
        ".actions p:first-child",
        /Leila Karimi\s+(The servers cannot save|Pending: waiting)/,
      );
      await checkScreen(teacher, "teacher-no-quorum");
    } finally {
      fixture.cluster.signalNodes("floor", "SIGCONT");
    }
    await teacher.waitUntilText("#save-state", "Saved");
    await student.waitUntilStrokeCount(2);
  });

  await t.test("a moderator lowers all hands and bans a student", async () => {
    const moderator = await fixture.enterClass("moderator", "moderator", { isUnobserved: true });
    await student.click("#hand");
    await student.waitUntilText("#own-state", "Your hand is raised");
    await moderator.clickAndConfirm("Lower all", "Lower all hands");
    await student.waitUntilText("#hand", "Raise hand");
    await student.click("#hand");
    await checkScreen(moderator, "moderator");
    await moderator.clickButton("More options for {name}", student);
    await checkScreen(moderator, "moderator-dialog");
    await moderator.clickButton("Ban");
    await student.waitUntilText("h1", "You were banned from this class");
    await checkScreen(student, "student-banned");
    await moderator.clickButton("Leave");
    await moderator.waitUntilText("h1", "You left the class");
  });

  await t.test("the end of the class and bad links are explained", async () => {
    assert.ok((await fixture.cluster.requestAsAdmin("DELETE", `/v1/classes/${fixture.className}`)).ok);
    await teacher.waitUntilText("h1", "The class has ended");
    await checkScreen(teacher, "class-ended");
    const visitor = new Person(await student.page.context().newPage(), student.front, "visitor");
    await visitor.page.goto(`${student.front.origin}/#token=invalid`);
    await visitor.waitUntilText("main", /expired or is not valid/);
    await checkScreen(visitor, "invalid-link");
    await visitor.page.goto(student.front.origin);
    await visitor.waitUntilText("h1", "This link is incomplete");
  });

  await t.test("a queue of 12,000 hands holds and reads only the rows in view", async () => {
    const { page } = teacher;
    await page.evaluate(bundleScript("test/probe/hands.ts"));
    await teacher.waitUntilText("#hand-count", "12,000");
    await page.evaluate(() => document.querySelector(".viewport")?.scrollTo(0, 1e9));
    await teacher.waitUntilText(".hand:last-child .name", "Student 12000");
    assert.ok(
      await page.getByText("Student 12000").evaluate((element) => element.getBoundingClientRect().top < innerHeight),
    );
    assert.ok((await page.locator(".hand").count()) <= 24);
    assert.ok(Number(await page.getAttribute("body", "data-read-count")) <= 8);
    assert.deepEqual(fixture.errors, []);
  });
});
