package participant

import (
	"zuhra.academy/classroom/internal/stamping"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// stateMirror serves a teacher's copy of the class's events and pages to a core's stream.Restorer. So the class outlives the
// loss of every core and relay while floor control has no quorum.
type stateMirror struct {
	stamper *stamping.Stamper
	log     *stream.SignedLog
	feeds   map[*stream.Session]*mirrorFeed
}

// mirrorFeed serves one session of source.
type mirrorFeed struct {
	stream.SignedLogSender
	source *stream.Source
}

func (m *stateMirror) handleTeacherChunk(_ timeline.Instant, source *stream.Source, chunk *wire.Chunk) {
	if chunk.Kind == wire.ChunkStamping {
		m.stamper.MergeState(chunk.Stamping)
		return
	}
	if m.feeds[source.Session] == nil {
		m.feeds[source.Session] = &mirrorFeed{stream.SignedLogSender{Log: m.log}, source}
	}
	m.feeds[source.Session].HandleChunk(chunk)
}

func (m *stateMirror) feedCores() {
	for session, outgoing := range m.feeds {
		if session != outgoing.source.Session {
			delete(m.feeds, session)
		} else if outgoing.QueueChunks(session) {
			outgoing.source.RequestFlush()
		}
	}
}
