/** Holds a short lesson with generated people, and saves the manual's pictures in the directory that its argument names. */

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Browser, Page } from "playwright-core";
import { runInScope } from "./support/cluster";
import type { TestFile } from "./support/files";
import { Fixture, type Person } from "./support/person";

const outputDirectory = process.argv[2] ?? ".";
const LAPTOP = { width: 1280, height: 720 };
const PHONE = { width: 360, height: 720 };

const SLIDE = `<body style="margin: 0"><svg viewBox="0 0 1600 900" font-family="serif" font-size="54" style="background: white">
  <text x="110" y="150" font-size="88" font-weight="bold">A block on a slope</text>
  <text x="110" y="270">A block of 2.4 kg slides down a slope of 35°.</text>
  <text x="110" y="340">Draw the forces that act on it.</text>
  <path d="M420 440V820H1200Z" fill="#e6edf5" stroke="#222" stroke-width="4"/>
  <rect x="730" y="491" width="160" height="100" transform="rotate(26 730 591)" fill="#f5c55e" stroke="#222" stroke-width="4"/>
</svg></body>`;

async function createSlide(browser: Browser): Promise<TestFile> {
  const page = await browser.newPage({ viewport: { width: 1600, height: 900 } });
  await page.setContent(SLIDE);
  const buffer = await page.screenshot();
  await page.close();
  return { name: "slope.png", mimeType: "image/png", buffer };
}

/** Saves `pages`, which have the same height, side by side with a palette of 256 colors. */
async function savePicture(name: string, temporaryDirectory: string, ...pages: Page[]): Promise<void> {
  const inputs: string[] = [];
  for (const [index, page] of pages.entries()) {
    const path = join(temporaryDirectory, `${index}.png`);
    await page.mouse.move(0, 0);
    writeFileSync(path, await page.screenshot({ fullPage: true }));
    inputs.push("-i", path);
  }
  const layout = pages.length > 1 ? "[0]pad=iw+16:ih:color=white[left];[left][1]hstack," : "";
  const filter = `${layout}split[a][b];[a]palettegen[palette];[b][palette]paletteuse=dither=none`;
  execFileSync("ffmpeg", ["-v", "error", "-y", ...inputs, "-filter_complex", filter, join(outputDirectory, name)]);
}

await runInScope(async (scope) => {
  const fixture = await Fixture.start(scope);
  const { cluster, browser } = fixture;
  const savePages = (name: string, ...people: Pick<Person, "page">[]) =>
    savePicture(name, cluster.directory, ...people.map(({ page }) => page));
  const getOptions = (name: string, paletteIndex: number) => ({
    name,
    camera: { width: 320, frameRate: 5, isNumbered: false, paletteIndex },
    isUnobserved: true,
  });
  await cluster.requestAsAdmin("DELETE", `/v1/classes/${cluster.class}`);
  const start = new Date(Math.ceil(Date.now() / 1_800_000 + 0.2) * 1_800_000).toISOString();
  await fixture.createClass("physics", { title: "Physics: forces", scheduled_start: start });
  const teacher = await fixture.openLobby("teacher", "teacher", {
    ...getOptions("Teacher", 0),
    voice: "teacher",
    viewport: LAPTOP,
  });
  await teacher.submitJoin();
  const students: Person[] = [];
  for (const index of [1, 2, 3]) {
    const options = { ...getOptions(`Student ${index}`, index), voice: "student" as const, viewport: PHONE };
    students.push(await fixture.openLobby("student", `student-${index}`, options));
    await students.at(-1)?.submitJoin();
  }
  const [speaker, ...listeners] = students as [Person, Person, Person];
  const [listener] = listeners;
  await teacher.showSlides(await createSlide(browser));
  await teacher.page.waitForSelector("#slide img");
  await teacher.waitUntilText("#viewer-count", /^3/);
  await savePages("teaching-start.png", teacher, listener);

  await teacher.clickAndConfirm("Start class");
  await teacher.promoteStudent(speaker);
  await speaker.click("#camera");
  for (const student of listeners) await student.click("#hand");
  await teacher.drawStroke([0.515, 0.645], [0.515, 0.75], [0.515, 0.86]);
  await teacher.drawStroke([0.5, 0.825], [0.515, 0.86], [0.53, 0.825]);
  await teacher.findButton("Invite {name}", listeners[1]).waitFor();
  for (const person of [teacher, listener]) await person.page.waitForSelector("#stage .has-video");
  await listener.page.waitForSelector("#teacher.has-video");
  await teacher.waitUntilText("#save-state", "Saved");
  await teacher.waitUntilText("#on-time", /^100%/);
  await savePages("teaching-class.png", teacher);
  await savePages("classroom.png", teacher, listener);

  const page = await browser.newPage({ viewport: { width: 1200, height: 800 } });
  await page.goto(cluster.operator_url);
  await page.locator("#tree").getByText("teacher").first().waitFor();
  await page.getByLabel("User ID").first().fill("student-2");
  await page.getByRole("button", { name: "Look up" }).click();
  await page.getByText("student-2: The client receives the teacher's audio on time").waitFor();
  await savePages("operator.png", { page });

  await teacher.clickAndConfirm("End class");
  await teacher.waitUntilText("h1", "The class has ended");
  await teacher.page.setViewportSize({ width: 420, height: 640 });
  await savePages("teaching-end.png", teacher);
});
