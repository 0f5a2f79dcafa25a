package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// recordInstaller runs install.sh with a PATH of stubs, and returns the commands that would have changed the machine.
func recordInstaller(t *testing.T, exportDirectory string) (commands [][]string) {
	stubDirectory := t.TempDir()
	requireSuccess(t, os.Symlink(requireValue(exec.LookPath("dirname")), filepath.Join(stubDirectory, "dirname")))
	script := `for name in id install mv sync sysctl systemctl; do eval "$name() { echo $name \"\$@\"; }"; done; . "$0"`
	installer := exec.CommandContext(t.Context(), "sh", "-c", script, "../../deploy/install.sh", exportDirectory)
	installer.Env = []string{"PATH=" + stubDirectory}
	for line := range strings.Lines(string(requireValue(installer.Output()))) {
		commands = append(commands, strings.Fields(line))
	}
	return commands
}

func TestInstallerReplacesEachFileDurably(t *testing.T) {
	directory := t.TempDir()
	requireValue(runCommand(t, directory, "init m1,north,127.0.9.1 m2,south,127.0.9.2 m3,east,127.0.9.3"))
	requireValue(runCommand(t, directory, "export m1 exported"))
	commands := recordInstaller(t, filepath.Join(directory, "exported"))
	hasSync := func(commands [][]string, path string) bool {
		return slices.ContainsFunc(commands, func(command []string) bool { return command[0] == "sync" && slices.Contains(command, path) })
	}
	for _, path := range []string{
		"/usr/local/bin/classroom", "/var/lib/classroom/cluster.yaml", "/var/lib/classroom/secrets/ticket.key",
		"/etc/systemd/system/classroom@.service", "/etc/sysctl.d/60-classroom.conf",
	} {
		index := slices.IndexFunc(commands, func(command []string) bool { return command[0] == "mv" && command[len(command)-1] == path })
		if index < 0 {
			t.Fatalf("%s is not replaced by a rename: %q", path, commands)
		}
		if rename := commands[index]; !hasSync(commands[:index], rename[len(rename)-2]) || !hasSync(commands[index:], filepath.Dir(path)) {
			t.Errorf("%s needs a sync of its content before the rename, and of its directory after it: %q", path, commands)
		}
	}
}
