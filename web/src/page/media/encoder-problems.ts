/** Tells a teacher and moderators what WHIP has no way to tell the encoder. */

import { fetchEncoderProblems } from "../../lib";
import type { Link } from "../link";
import { getString } from "../ui/strings";

const POLL_INTERVAL_MS = 5000;

/** Calls `showText` with the description of the problems, or with "", for as long as `screen` is in the document. */
export async function pollEncoderProblems(
  link: Link,
  screen: Element,
  showText: (text: string) => void,
): Promise<void> {
  while (screen.isConnected) {
    const problems = await fetchEncoderProblems(link).catch(() => []);
    showText(problems.length > 0 ? getString("encoder.problems", { problems: problems.join("; ") }) : "");
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}
