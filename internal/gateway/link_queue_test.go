package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
)

// recoveringDirectory answers no call that starts before quorumAt.
type recoveringDirectory struct {
	Directory
	quorumAt time.Time
	links    chan joinedLink
	// records has the classes that have ended, and missingID is one that does not exist.
	records   map[class.ID]floor.ClassRecord
	missingID class.ID
}

func (d *recoveringDirectory) LookupClass(ctx context.Context, _ string, id class.ID) (floor.ClassRecord, error) {
	if time.Now().Before(d.quorumAt) {
		<-ctx.Done()
		return floor.ClassRecord{}, ctx.Err()
	}
	if id == d.missingID {
		return floor.ClassRecord{}, floorclient.ErrClassNotFound
	}
	return d.records[id], nil
}

func (d *recoveringDirectory) MatchLink(ctx context.Context, name string, linkID uint64, joinedID class.ID) ([]class.ID, error) {
	if time.Now().Before(d.quorumAt) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	d.links <- joinedLink{className: name, linkID: linkID, classID: joinedID}
	return nil, nil
}

func TestLinksOfAnOutageAreRecordedAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		directory := &recoveringDirectory{quorumAt: start.Add(time.Hour), links: make(chan joinedLink, 2*maxQueuedLinkCount)}
		g := &Gateway{config: Config{Directory: directory}, queuedLinks: make(chan joinedLink, maxQueuedLinkCount)}
		go g.writeQueuedLinks(t.Context())
		for id := range class.ID(2 * maxQueuedLinkCount) {
			g.RecordLink("token", api.Class{Name: "physics", ID: id + 1})
		}
		if delay := time.Since(start); delay != 0 {
			t.Errorf("RecordLink has waited for %v", delay)
		}
		time.Sleep(time.Hour + time.Minute)
		if count := len(directory.links); count < maxQueuedLinkCount {
			t.Fatalf("%d links are recorded, expected at least %d", count, maxQueuedLinkCount)
		}
		if first, expected := <-directory.links, (joinedLink{"physics", getLinkID("token"), 1, 0}); first != expected {
			t.Errorf("the first link is %v, expected %v", first, expected)
		}
	})
}

func TestLinkIsNotRecordedForAClassThatEndedBeforeTheJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const endedEarlier, endedInSameSecond, missing, endedLater = 1, 2, 3, 4
		joinUnixSeconds := uint32(time.Now().Unix())
		directory := &recoveringDirectory{
			quorumAt: time.Now().Add(time.Minute), links: make(chan joinedLink, endedLater), missingID: missing,
			records: map[class.ID]floor.ClassRecord{
				endedEarlier:      {Ended: true, EndUnixSeconds: joinUnixSeconds - 5},
				endedInSameSecond: {Ended: true, EndUnixSeconds: joinUnixSeconds},
				endedLater:        {Ended: true, EndUnixSeconds: joinUnixSeconds + 5},
			},
		}
		g := &Gateway{config: Config{Directory: directory}, queuedLinks: make(chan joinedLink, maxQueuedLinkCount)}
		go g.writeQueuedLinks(t.Context())
		for id := range class.ID(endedLater) {
			g.RecordLink("token", api.Class{Name: "physics", ID: id + 1})
		}
		time.Sleep(2 * time.Minute)
		if count := len(directory.links); count != 1 || (<-directory.links).classID != endedLater {
			t.Errorf("%d links are recorded, expected only that of the class that ended after the join", count)
		}
	})
}
