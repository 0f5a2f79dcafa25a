package system

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestNoExampleBindsTheDebugPortToEveryAddress(t *testing.T) {
	t.Parallel()
	openBinding := regexp.MustCompile(`debug[-_]address.{0,60}(0\.0\.0\.0|\[::\]):\d+`)
	for _, pattern := range []string{"../../deploy/*", "../../docs/*.md"} {
		for _, path := range requireValue(filepath.Glob(pattern)) {
			if match := openBinding.Find(requireValue(os.ReadFile(path))); match != nil {
				t.Errorf("%s has %q, expected a loopback or private address", path, match)
			}
		}
	}
}

func TestEveryUnitCanBindPort443(t *testing.T) {
	t.Parallel()
	for _, path := range requireValue(filepath.Glob("../../deploy/*.service")) {
		for _, setting := range []string{"AmbientCapabilities", "CapabilityBoundingSet"} {
			if !regexp.MustCompile(`(?m)^` + setting + `=CAP_NET_BIND_SERVICE$`).Match(requireValue(os.ReadFile(path))) {
				t.Errorf("%s lacks %s=CAP_NET_BIND_SERVICE", path, setting)
			}
		}
	}
}

// Cores and floor nodes pass state to their next process through /dev/shm.
func TestNoUnitLosesItsSharedMemoryAtARestart(t *testing.T) {
	t.Parallel()
	removal := regexp.MustCompile(`(?m)^(DynamicUser|RemoveIPC|TemporaryFileSystem)=.*`)
	for _, path := range requireValue(filepath.Glob("../../deploy/*.service")) {
		if match := removal.Find(requireValue(os.ReadFile(path))); match != nil {
			t.Errorf("%s has %s, which discards the unit's files in /dev/shm when it stops", path, match)
		}
	}
}

func TestPrometheusDiscoversItsTargetsFromSeveralNodes(t *testing.T) {
	t.Parallel()
	example, hosts := string(requireValue(os.ReadFile("../../deploy/prometheus.yaml"))), map[string]bool{}
	for _, match := range regexp.MustCompile(`(?m)^ *- url: https?://(\S+):\d+/scrape-targets$`).FindAllStringSubmatch(example, -1) {
		hosts[match[1]] = true
	}
	if len(hosts) < 2 {
		t.Errorf("prometheus.yaml discovers its targets from the hosts %v, expected at least two", hosts)
	}
}
