package system

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
)

func TestCommandsPreferAGatewayThatIsNotCutOff(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireValue(runCommand(t, directory, "init m1,north,127.0.0.1 m2,south,127.0.0.2"))
	path := filepath.Join(directory, config.FileName)
	for index, id := range requireValue(config.Load(path)).GetNodeIDs(config.RoleGateway) {
		cluster, person := api.ClusterStatus{Groups: []api.GroupStatus{{Leader: 1}}}, api.PersonStatus{Diagnosis: "complete"}
		if index == 0 {
			cluster.Groups[0].Leader, cluster.Problems = 0, []string{"shard 0 has no quorum"}
			person = api.PersonStatus{SilentNodes: []string{"relay-1"}}
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			var reply any = person
			if request.URL.Path == api.StatusPath {
				reply = cluster
			}
			requireValue(0, json.NewEncoder(w).Encode(reply))
		}))
		t.Cleanup(server.Close)
		editNode(t, path, id, func(node *config.Node) { node.HTTPAddress = getServerAddress(server) })
	}
	for command, expected := range map[string]string{"status": "", "student show physics u1": "complete"} {
		if output, err := runCommand(t, directory, command); err != nil || !strings.Contains(output, expected) {
			t.Errorf("%s: error = %v with output %q, expected the second gateway's view", command, err, output)
		}
	}
}
