package recorder

import (
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/wire"
)

type objectList struct {
	Archive
	objects []recording.Object
	// refusedTrack has no room.
	refusedTrack recording.Track
	fragments    map[recording.Key]int
}

func (l *objectList) AddFragment(key recording.Key, _ []byte) {
	if l.fragments == nil {
		l.fragments = map[recording.Key]int{}
	}
	l.fragments[key]++
}

func (l *objectList) ReleaseFragments(key recording.Key) { delete(l.fragments, key) }

func (l *objectList) AddObject(_ class.ID, object recording.Object) bool {
	if key, _ := recording.ParsePath(object.Path); key.Track == l.refusedTrack {
		return false
	}
	l.objects = append(l.objects, object)
	return true
}

func TestMutesOfTheStreamAndOfFloorControlAreStoredAtOnceAndOnce(t *testing.T) {
	archive := &objectList{}
	c := &capture{recorder: &Recorder{config: Config{Archive: archive}}, mutes: newMuteLog()}
	c.upstream = stream.NewUpstream(stream.NewHost(nil), c.route, c)
	mute, unmute := class.Mute{Invitation: 1, Version: getTime(600), IsMuted: true}, class.Mute{Invitation: 1, Version: getTime(5000)}
	for _, event := range []class.Event{
		{Index: 1, Stamp: getTime(500), Kind: class.EventInvite, Slot: 1, User: "a"},
		{Index: 2, Stamp: getTime(700), Kind: class.EventMute, Slot: 1, Mute: mute},
		{Index: 3, Stamp: getTime(1000), Kind: class.EventGrant, Slot: 1, User: "a"},
	} {
		c.addEntry(1, c.log.ApplyEvent(&event))
	}
	c.upstream.Merger.AddMutes(&class.Mutes{1: unmute})
	for range 2 {
		c.HandleHeartbeat(2, nil, &wire.Heartbeat{})
	}
	expected := []recording.Object{
		recording.NewObject(c.getKey(recording.TrackMutes, 0), recording.EncodeMute(recording.Mute{Grant: 3, Decision: mute})),
		recording.NewObject(c.getKey(recording.TrackMutes, 1), recording.EncodeMute(recording.Mute{Grant: 3, Decision: unmute})),
	}
	if !reflect.DeepEqual(archive.objects, expected) {
		t.Errorf("the stored objects are %v, expected %v", archive.objects, expected)
	}
}
