package system

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/config"
)

func TestBackupFailsIfItsDirectoryCannotBeSynced(t *testing.T) {
	t.Parallel()
	cluster := startIdleCluster(t)
	source, outputDirectory := cluster.Config.GetNodes(config.RoleFloor)[0], t.TempDir()
	// The file is already open, so only the sync of its directory uses the old path.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if err := os.Rename(outputDirectory, outputDirectory+"-moved"); err != nil {
			t.Error(err)
		}
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: source.DebugAddress.String()}).ServeHTTP(w, request)
	}))
	defer server.Close()
	editNode(t, cluster.ConfigPath, source.ID, func(node *config.Node) { node.DebugAddress = getServerAddress(server) })
	output, err := runCommand(t, filepath.Dir(cluster.ConfigPath),
		"replica backup --allow-stale "+source.Name+" "+filepath.Join(outputDirectory, "backup"))
	if err == nil || !strings.Contains(output, "open "+outputDirectory+": ") {
		t.Errorf("error = %v, output = %q, expected an error about the directory %s", err, output, outputDirectory)
	}
}
