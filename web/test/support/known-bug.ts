import assert from "node:assert/strict";

/**
 * Runs an assertion of the right behavior that fails while `bugId` is in docs/known-issues.md.
 * The test fails if `assertion` holds, or throws anything but an `AssertionError`.
 */
export async function expectFailure(bugId: string, assertion: () => Promise<void> | void): Promise<void> {
  await assert.rejects(
    async () => assertion(),
    assert.AssertionError,
    `known bug ${bugId} did not occur: make this a plain assertion, and update docs/known-issues.md`,
  );
}
