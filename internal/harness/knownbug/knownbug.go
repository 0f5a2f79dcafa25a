// Package knownbug marks an assertion as expected to fail while a bug of docs/known-issues.md is open.
package knownbug

import "testing"

// ExpectFailure takes the result of an assertion of the right behavior: err is nil if the product is right. It fails
// the test in that case, so that a fixed bug leaves the known issues. Every other failure of the test stays a failure.
func ExpectFailure(t testing.TB, bugID string, err error) {
	t.Helper()
	if err == nil {
		t.Errorf("known bug %s did not occur: make this a plain assertion, and update docs/known-issues.md", bugID)
		return
	}
	t.Logf("expected failure of known bug %s: %v", bugID, err)
}
