package classtest

import (
	"maps"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

func TestRelayEnforcesTheTicketsVideoLimit(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.layerCount = wire.LayerCount
	base := c.addClient(link.RoleStudent, "limited", cleanLink)
	base.identity.MaxLayerCount = 1
	limited, unlimited := connectRaw(base, firstRelay), c.addObserver()
	c.RunFor(10 * time.Second)
	listTracks := func(viewer *rawClient) []wire.Track {
		tracks := map[wire.Track]bool{}
		for index := range viewer.frames {
			tracks[viewer.frames[index].Stream.Track] = true
		}
		return slices.Sorted(maps.Keys(tracks))
	}
	expected := []wire.Track{wire.TrackAudio, wire.GetVideoTrack(0)}
	if !slices.Equal(listTracks(limited), expected) || !slices.Contains(listTracks(unlimited), wire.GetVideoTrack(wire.LayerCount-1)) {
		t.Errorf("tracks = %v, and %v without a limit, expected %v and the highest layer",
			listTracks(limited), listTracks(unlimited), expected)
	}
}
