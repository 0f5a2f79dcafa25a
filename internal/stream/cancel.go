package stream

import "zuhra.academy/classroom/internal/wire"

// CancelRequests drops the unacknowledged requests. Repeating them to a dead parent would fill the uplink.
func (s *Session) CancelRequests() {
	items := &s.lanes[LaneMessages].items
	for index := items.Start(); index != items.End(); index++ {
		if item := items.At(index); item.chunk != nil && wire.ChunkKind(item.chunk[0]) == wire.ChunkRequest {
			item.chunk = nil
		}
	}
}
