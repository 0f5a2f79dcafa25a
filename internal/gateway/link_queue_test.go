package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// recoveringDirectory answers no MatchLink that starts before quorumAt.
type recoveringDirectory struct {
	Directory
	quorumAt time.Time
	links    chan joinedLink
}

func (d *recoveringDirectory) MatchLink(ctx context.Context, name string, linkID uint64, joinedID class.ID) ([]class.ID, error) {
	if time.Now().Before(d.quorumAt) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	d.links <- joinedLink{name, linkID, joinedID}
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
		if first, expected := <-directory.links, (joinedLink{"physics", getLinkID("token"), 1}); first != expected {
			t.Errorf("the first link is %v, expected %v", first, expected)
		}
	})
}
