package system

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
	script := `for name in id install mv rm grep sync sysctl systemctl; do eval "$name() { echo $name \"\$@\"; }"; done; . "$0"`
	installer := exec.CommandContext(t.Context(), "sh", "-c", script, "../../deploy/install.sh", exportDirectory)
	installer.Env = []string{"PATH=" + stubDirectory}
	for line := range strings.Lines(string(requireValue(installer.Output()))) {
		commands = append(commands, strings.Fields(line))
	}
	return commands
}

func TestInstallerReplacesEachFileDurably(t *testing.T) {
	t.Parallel()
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

func TestInstallerRemovesTheSecretsThatTheExportLacks(t *testing.T) {
	t.Parallel()
	for _, isClusterDirectory := range []bool{false, true} {
		directory := t.TempDir()
		installedDirectory, exportDirectory := filepath.Join(directory, "secrets"), filepath.Join(directory, "export")
		files := map[string]string{"export/cluster.yaml": "tls_key: " + installedDirectory + "/acme.key", "export/secrets/floor-1.pem": ""}
		kept, removed := []string{"acme.key", "floor-1.pem"}, []string{"gateway-1.pem", "ticket.key", "webhook.key"}
		if isClusterDirectory {
			kept, removed = slices.Concat(kept, removed, []string{"ca.key"}), nil
		}
		for _, name := range slices.Concat(kept, removed) {
			files["secrets/"+name] = ""
		}
		script := string(requireValue(os.ReadFile("../../deploy/install.sh")))
		files["install.sh"] = strings.Replace(script, "state=/var/lib/classroom", "state="+directory, 1)
		for name, content := range files {
			requireSuccess(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
			requireSuccess(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
		stubs := `for name in id install mv sync sysctl systemctl; do eval "$name() { :; }"; done; . "$0"`
		requireValue(exec.CommandContext(t.Context(), "sh", "-c", stubs, filepath.Join(directory, "install.sh"), exportDirectory).Output())
		var names []string
		for _, entry := range requireValue(os.ReadDir(installedDirectory)) {
			names = append(names, entry.Name())
		}
		if slices.Sort(kept); !slices.Equal(names, kept) {
			t.Errorf("installed secrets = %v, expected %v", names, kept)
		}
	}
}
