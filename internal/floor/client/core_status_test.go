package client

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// lastMessageMesh implements link.Mesh.
type lastMessageMesh struct{ data []byte }

func (m *lastMessageMesh) Send(_ link.Address, data []byte) { m.data = data }

func TestCoreStatusNamesTheClassesWithUnreportedVisits(t *testing.T) {
	const startedAt timeline.Instant = 1
	var mesh lastMessageMesh
	client := New(Config{Shards: [][]link.NodeID{{1}}}, &mesh, nil)
	client.Advance(startedAt)
	client.visits.getOrCreateRecorder(link.ClassRoute{ID: 6}, &timeline.Clock{})
	client.StartVisit(startedAt, 1, &link.Identity{Class: link.ClassRoute{ID: 7}, User: "a"}, &timeline.Clock{})
	query := availability.CoreQuery{UnixSeconds: 100, LogEpoch: 2}
	client.HandleMessage(startedAt.Add(5*time.Second), link.Address{Node: 1}, floor.EncodeMessage(floor.MessageCoreQuery, 0, &query))
	message, err := floor.ParseMessage(mesh.data)
	if err != nil {
		t.Fatal(err)
	}
	var status availability.CoreStatus
	err = floor.DecodeBody(message.Body, &status)
	if err != nil || status.Query != query || status.UptimeSeconds != 5 || !slices.Equal(status.UnreportedClasses, []class.ID{7}) {
		t.Errorf("the status is %+v with error %v, expected the query, 5 s and class 7", status, err)
	}
}
