// Package namespace runs a test in private user, network and mount namespaces, where it may filter packets and
// mount file systems without root.
package namespace

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// testNameVariable tells a child process which test it has been started for.
const testNameVariable = "NAMESPACE_TEST_NAME"

// Enter must be the first call of a top-level test, which returns at once if the result is false. The calling
// process runs the test again in a child process, in parallel with other such tests, and reports its outcome.
// In that child, Enter brings up the loopback interface and returns true.
func Enter(t *testing.T) (isChild bool) {
	t.Helper()
	if os.Getenv(testNameVariable) == t.Name() {
		if output, err := exec.CommandContext(t.Context(), "ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
			t.Fatalf("bring up the loopback interface: %v\n%s", err, output)
		}
		return true
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), "unshare", "--net", "--mount", "--map-root-user",
		os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), testNameVariable+"="+t.Name())
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Errorf("test process: %v", err)
	}
	return false
}
