package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/config"
)

func TestBackupFailsWhenTheNodeStalls(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.(http.Flusher).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	initialize := initCommand{Machines: []string{"m1,north,127.0.0.1"}, Directory: t.TempDir(), FirstPort: 7000, RelayWorkers: 1, Shards: 1}
	if err := initialize.Run(); err != nil {
		t.Fatal(err)
	}
	var command backupCommand
	command.Config, command.Node = filepath.Join(initialize.Directory, config.FileName), "floor-1"
	cluster, err := config.Load(command.Config)
	if err != nil {
		t.Fatal(err)
	}
	cluster.GetNodes(config.RoleFloor)[0].DebugAddress = netip.MustParseAddrPort(server.Listener.Addr().String())
	if err := cluster.Save(command.Config); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := command.fetchBackup(ctx, io.Discard, 50*time.Millisecond); err == nil || !strings.Contains(err.Error(), "has sent nothing") {
		t.Errorf("error = %v, expected a report of the stall", err)
	}
}
