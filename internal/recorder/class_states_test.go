package recorder

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recorder/archive"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

// An archive copies only the classes that it knows, and a gateway searches for lost classes only among the others.
func TestArchiveKnowsExactlyTheClassesOfTheDirectorysLogEpoch(t *testing.T) {
	const replicaID, lostID = 9, 4
	store, mesh := archive.NewDirectoryStore(t.TempDir()), &backlogMesh{}
	for id := class.ID(1); id <= lostID; id++ {
		object := recording.NewObject(recording.Key{Class: id, Track: recording.TrackSlides}, []byte{1})
		if err := store.WriteObject(t.Context(), object); err != nil {
			t.Fatal(err)
		}
	}
	recordings := archive.New(archive.Config{
		Store: store, Interval: 10 * time.Millisecond, GetPeers: func() []link.Address { return nil },
		Logger: slog.New(slog.DiscardHandler),
	})
	var run sync.WaitGroup
	// Run returns nil.
	run.Go(func() { _ = recordings.Run(t.Context()) })
	t.Cleanup(run.Wait)
	waitForUnknownClasses := func(expected ...class.ID) {
		t.Helper()
		for deadline := time.Now().Add(10 * time.Second); !slices.Equal(recordings.GetStatus().UnknownClasses, expected); {
			if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
				t.Fatalf("the unknown classes are %v, expected %v", recordings.GetStatus().UnknownClasses, expected)
			}
		}
	}
	r := New(Config{
		Archive: recordings, Floor: floorclient.Config{Shards: [][]link.NodeID{{replicaID}}, Directory: []link.NodeID{replicaID}},
		GetUnixTime: func(timeline.Instant) time.Time { return time.Unix(0, 0) },
	}, silentNetwork{}, mesh, mesh)
	future := floordirectory.Schedule{IsRecorded: true, StartUnixSeconds: 1 << 30}
	records := []floordirectory.ClassRecord{
		{Route: link.ClassRoute{ID: 1, Cores: link.Cores{1}}, Schedule: future, IsDormant: true},
		{Route: link.ClassRoute{ID: 2}, Schedule: future},
		{Route: link.ClassRoute{ID: 3, Cores: link.Cores{1}}},
		{Route: link.ClassRoute{ID: lostID, Cores: link.Cores{1}}, Schedule: floordirectory.Schedule{IsRecorded: true}},
	}
	waitForUnknownClasses(1, 2, 3, lostID)
	now := timeline.Instant(0).Add(time.Second)
	r.updateCaptures(now, records)
	waitForUnknownClasses()

	reply := floor.Reply{Term: floor.LogEpochTermCount, LogEpoch: 1, IsLeader: true, HasQuorum: true}
	r.directory.HandleMessage(now, link.Address{Node: replicaID}, floor.EncodeMessage(floor.MessageReply, floor.DirectoryGroup, &reply))
	r.Advance(now)
	r.updateCaptures(now, records[:3])
	waitForUnknownClasses(lostID)
}
