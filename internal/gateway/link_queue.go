package gateway

import (
	"context"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

const (
	// maxQueuedLinkCount bounds the links that wait for a quorum. Further ones are dropped.
	maxQueuedLinkCount = 4096
	linkRetryInterval  = time.Second
)

// joinedLink holds the arguments of Directory.MatchLink.
type joinedLink struct {
	className string
	linkID    uint64
	classID   class.ID
}

// RecordLink notes that a teacher's token has joined a class. It does not wait, because a join needs no quorum.
func (g *Gateway) RecordLink(token string, joined api.Class) {
	select {
	case g.queuedLinks <- joinedLink{joined.Name, getLinkID(token), joined.ID}:
	default:
	}
}

// writeQueuedLinks repeats each write until it succeeds or ctx is canceled.
func (g *Gateway) writeQueuedLinks(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case queued := <-g.queuedLinks:
			for ctx.Err() == nil && g.writeLink(ctx, queued) != nil {
				select {
				case <-time.After(linkRetryInterval):
				case <-ctx.Done():
				}
			}
		case <-ctx.Done():
		}
	}
}

func (g *Gateway) writeLink(ctx context.Context, queued joinedLink) error {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	_, err := g.config.Directory.MatchLink(ctx, queued.className, queued.linkID, queued.classID)
	return err
}
