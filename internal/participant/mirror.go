package participant

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout/feed"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// stateMirror is a teacher's stream.UpstreamOwner. It keeps the class's events and pages as a relay does, and serves them to a
// core's stream.Restorer. So the class outlives the loss of every core and relay while floor control has no quorum.
type stateMirror struct {
	upstreamOwner
	buffer *feed.Buffer
	feeds  map[*stream.Session]*mirrorFeed
}

// mirrorFeed serves one session of source. version is that of the core's newest subscription.
type mirrorFeed struct {
	feed.Feed
	source  *stream.Source
	version uint32
}

func (m *stateMirror) HandleEvent(now timeline.Instant, event *class.Event) {
	m.buffer.AddEvent(now, event)
	m.upstreamOwner.HandleEvent(now, event)
}

func (m *stateMirror) HandleSnapshot(now timeline.Instant, header *class.State, snapshot []byte) {
	// The buffer keeps its earlier state if snapshot does not decode.
	_ = m.buffer.SetSnapshot(snapshot)
	m.upstreamOwner.HandleSnapshot(now, header, snapshot)
}

func (m *stateMirror) HandlePage(now timeline.Instant, page *class.PageImage) {
	m.buffer.AddPage(now, page)
	m.upstreamOwner.HandlePage(now, page)
}

func (m *stateMirror) handleTeacherChunk(now timeline.Instant, source *stream.Source, chunk *wire.Chunk) {
	if chunk.Kind == wire.ChunkStamping {
		m.stamper.MergeState(chunk.Stamping)
		return
	}
	outgoing := m.feeds[source.Session]
	if outgoing == nil {
		outgoing = &mirrorFeed{Feed: feed.NewFeed(feed.ModeNode, m.buffer, source.Session), source: source}
		m.feeds[source.Session] = outgoing
	}
	if chunk.Kind == wire.ChunkPageRequest {
		outgoing.RequestPages(&chunk.PageRequest)
	} else if chunk.Subscription.Version > outgoing.version {
		outgoing.version = chunk.Subscription.Version
		outgoing.Subscribe(now, &chunk.Subscription)
	}
}

func (m *stateMirror) feedCores(now timeline.Instant) {
	m.buffer.ReleasePageImages(now)
	for session, outgoing := range m.feeds {
		if session != outgoing.source.Session {
			delete(m.feeds, session)
		} else if outgoing.IsActive() {
			outgoing.Update(now)
			outgoing.source.RequestFlush()
		}
	}
}
