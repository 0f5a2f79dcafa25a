package core

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestOnlyFramesOfRecordedClassesAreStoredAndEachOnce(t *testing.T) {
	const unrecordedID, ticketID, requestedID = 1, 2, 3
	var stored []StoredFrame
	mesh := &lastMessageMesh{}
	config := Config{
		GetUnixTime: func(timeline.Instant) time.Time { return time.Unix(1, 0) },
		StoreFrame:  func(frame StoredFrame) { stored = append(stored, frame) },
	}
	addFrames := func(c *Core, sequence uint32) {
		for _, route := range []link.ClassRoute{{ID: unrecordedID}, {ID: ticketID}, {ID: requestedID}} {
			hosted := &hostedClass{core: c, route: route, isRecorded: route.ID == ticketID}
			hosted.addToBacklog(0, &wire.Frame{Stream: wire.StreamID{Track: wire.TrackAudio}, Sequence: sequence, Payload: []byte{1}})
		}
	}
	readBacklog := func(c *Core) (frameCount int, hasMore bool) {
		c.answerBacklogRequest(0, link.Address{}, recording.BacklogPosition{Class: requestedID})
		reply, _ := recording.DecodeBacklogReply(mesh.message)
		frames, _ := recording.DecodeFrames(reply.Frames)
		return len(frames), reply.HasMore
	}
	first := New(config, discardingNetwork{}, mesh)
	addFrames(first, 1)
	readBacklog(first)
	addFrames(first, 2)

	second, earlier := New(config, discardingNetwork{}, mesh), slices.Clone(stored)
	addFrames(second, 3)
	if _, hasMore := readBacklog(second); !hasMore {
		t.Error("a backlog has HasMore = false before RestoreFrames")
	}
	second.RestoreFrames(0, earlier, true)
	addFrames(second, 4)
	if frameCount, hasMore := readBacklog(second); frameCount != 4 || hasMore {
		t.Errorf("the restored backlog has %d frames and HasMore = %v, expected 4 and false", frameCount, hasMore)
	}
	sequences := map[int][]uint32{}
	for _, frame := range stored {
		sequences[int(frame.Key.Class)] = append(sequences[int(frame.Key.Class)], frame.Frame.Sequence)
	}
	expected := []uint32{1, 2, 3, 4}
	if sequences[unrecordedID] != nil || !slices.Equal(sequences[ticketID], expected) || !slices.Equal(sequences[requestedID], expected) {
		t.Errorf("the stored sequences by class are %v, expected %v for each recorded class", sequences, expected)
	}
}
