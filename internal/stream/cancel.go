package stream

import "zuhra.academy/classroom/internal/wire"

// CancelRequests drops the unacknowledged requests. Repeating them to a dead parent would fill the uplink.
func (s *Session) CancelRequests() { s.cancelMessages(wire.ChunkRequest) }

func (s *Session) cancelMessages(kind wire.ChunkKind) { s.cancelChunks(LaneMessages, kind) }

// CancelEvents drops the unacknowledged events, which a snapshot replaces.
func (s *Session) CancelEvents() {
	s.cancelChunks(LaneEvents, wire.ChunkEvent)
	s.cancelChunks(LaneCatchUp, wire.ChunkEvent)
}

// CancelShownPage drops the unacknowledged page fragments of LaneCatchUp.
func (s *Session) CancelShownPage() { s.cancelChunks(LaneCatchUp, wire.ChunkPageFragment) }

func (s *Session) cancelChunks(lane Lane, kind wire.ChunkKind) {
	items := &s.lanes[lane].items
	for index := items.Start(); index != items.End(); index++ {
		if item := items.At(index); item.chunk != nil && wire.ChunkKind(item.chunk[0]) == kind {
			item.chunk = nil
		}
	}
}

// CancelAudio gives up the queued audio, which the peer gets from another parent.
func (s *Session) CancelAudio() {
	s.lanes[LaneTeacherAudio].trim(OriginBulk)
	s.lanes[LaneStageAudio].trim(OriginBulk)
}
