package client

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

type discardingMesh struct{}

func (discardingMesh) Send(link.Address, []byte) {}

func TestLargeFileMayTakeLongOnlyAfterAQuorumHasAnswered(t *testing.T) {
	const transferDuration = 40 * time.Second
	for _, file := range []floor.FileID{floor.BoardFile, floor.QuestionsFile} {
		for _, hasQuorum := range []bool{true, false} {
			client := NewDirectory(Config{Shards: [][]link.NodeID{{1}}, Directory: []link.NodeID{1}}, discardingMesh{}, 0)
			start := timeline.Instant(1)
			now, doneAt, readErr := start, timeline.Never, error(nil)
			client.ReadFile(now, link.ClassRoute{ID: 1}, file, func(_ []byte, err error) { doneAt, readErr = now, err })
			for ; doneAt == timeline.Never; now = now.Add(100 * time.Millisecond) {
				read := client.calls[0].proposal.(*floor.Batch).Read
				if hasQuorum && (read.File != file || now.Sub(start) >= transferDuration) {
					client.HandleMessage(now, link.Address{Node: 1}, floor.EncodeMessage(floor.MessageReply, 0, &floor.Reply{
						Term: 1, IsLeader: true, HasQuorum: true,
						Results: []floor.Result{{Key: floor.Key{Session: read.Token}, Data: []byte{1}}},
					}))
				}
				client.Advance(now)
			}
			if hasQuorum && readErr != nil || !hasQuorum && (!errors.Is(readErr, ErrTimeout) || doneAt.Sub(start) > directoryTimeout) {
				t.Errorf("file %d, hasQuorum %t: error %v after %s", file, hasQuorum, readErr, doneAt.Sub(start))
			}
		}
	}
}
