package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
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
	directory := t.TempDir()
	requireValue(runCommand(t, directory, "init m1,north,127.0.0.1"))
	var command backupCommand
	command.Config, command.Node = filepath.Join(directory, config.FileName), "floor-1"
	nodeIndex := int(requireValue(config.Load(command.Config)).GetNodeIDs(config.RoleFloor)[0]) - 1
	requireSuccess(t, replaceNodeFields(command.Config, nodeIndex, map[string]string{"debug_address": server.Listener.Addr().String()}))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := command.fetchBackup(ctx, io.Discard, 50*time.Millisecond); err == nil || !strings.Contains(err.Error(), "has sent nothing") {
		t.Errorf("error = %v, expected a report of the stall", err)
	}
}
