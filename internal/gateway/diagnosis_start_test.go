package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestDiagnosisBlamesNoMicrophoneBeforeTheStart(t *testing.T) {
	f := newFixture(t)
	gatewayConfig := f.config
	gatewayConfig.QueryNode = func(context.Context, link.NodeID, status.Query) (*status.Report, error) {
		branch := status.Branch{Class: f.Store.Classes.GetSnapshot().Classes["physics"].ID, HasTeacher: true, TeacherAudioAgeMs: -1}
		return &status.Report{Branches: []status.Branch{branch}, Connections: []status.Connection{{State: status.StateActive}}}, nil
	}
	server, request := New(gatewayConfig), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", http.NoBody)
	server.Store.Classes = f.Store.Classes
	request.SetPathValue("name", "physics")
	for needsStart, expected := range map[bool]string{true: "has not started the class", false: "microphone"} {
		f.directory.SetLifecycle(class.Lifecycle{HasTeacher: true, NeedsStart: needsStart}, nil)
		person, _ := requireValue(server.Cluster.FindPerson(t.Context(), request)).(api.PersonStatus)
		if !strings.Contains(person.Diagnosis, expected) {
			t.Errorf("diagnosis = %q, expected %q", person.Diagnosis, expected)
		}
	}
}
