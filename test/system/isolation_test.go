package system

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/config"
)

// The inner test expects errors about the files in its own directory, which it does not get if the commands read others.
func TestTestsIgnoreTheOperatorsEnvironment(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), config.FileName)
	requireSuccess(t, os.WriteFile(path, []byte("the operator's file"), 0o600))
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^TestBadCommandsGiveClearErrors$", "-test.v")
	command.Env = append(os.Environ(), "CLASSROOM_CONFIG="+path, "CLASSROOM_LOG_FORMAT=invalid")
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS") {
		t.Errorf("with CLASSROOM_CONFIG set: %v\n%s", err, output)
	}
}
