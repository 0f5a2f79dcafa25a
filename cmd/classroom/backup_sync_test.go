package main

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"zuhra.academy/classroom/internal/config"
)

func TestBackupFailsIfItsDirectoryCannotBeSynced(t *testing.T) {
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
	fields := map[string]string{"debug_address": server.Listener.Addr().String()}
	requireSuccess(t, replaceNodeFields(cluster.ConfigPath, int(source.ID)-1, fields))
	command := backupCommand{File: filepath.Join(outputDirectory, "backup"), AllowStale: true}
	command.Config, command.Node = cluster.ConfigPath, source.Name
	err := command.Run(t.Context())
	if failure, isPathError := errors.AsType[*fs.PathError](err); !isPathError || failure.Path != outputDirectory {
		t.Errorf("error = %v, expected one about the directory %s", err, outputDirectory)
	}
}
