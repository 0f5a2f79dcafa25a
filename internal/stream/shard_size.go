package stream

import "zuhra.academy/classroom/internal/wire"

const (
	// reportAllowance covers a report, and ackAllowance an acknowledgement with its report. What they leave is padding, and what
	// exceeds them costs a further datagram.
	reportAllowance, ackAllowance = 18, 40
	// maxPartialLeadSize is below the shard size of all but the smallest blocks.
	maxPartialLeadSize = 1100
)

// ChooseShardSize returns the shard size for a new block of blockSize bytes. The audio and events of the block's batch are already
// queued, and the batch will have a heartbeat of heartbeatSize bytes.
//
// The kernel takes a batch in one send only if all of its datagrams but the last have the same size, and the audio must come first.
// So a large block gets the size at which its last source shard and the leading chunks exactly fill one datagram.
func (s *Session) ChooseShardSize(blockSize, heartbeatSize int) int {
	if !s.UsesLargeBlocks() {
		return getEvenShardSize(blockSize, wire.MaxShardSize)
	}
	if blockSize <= maxLeadingShardCount*wire.LargeShardSize {
		// The chunks follow so few shards.
		return min(blockSize, wire.LargeShardSize)
	}
	fixedSize := wire.OmissionHeaderSize + heartbeatSize
	if s.acknowledger.dueAt != 0 {
		fixedSize += ackAllowance
	} else if s.host.State != (wire.ParentState{}) {
		fixedSize += reportAllowance
	}
	leadSize, isComplete := s.measureLead(fixedSize, wire.LargeShardSize)
	if !isComplete || leadSize >= getEvenShardSize(blockSize+leadSize, wire.LargeShardSize) {
		// The other chunks end the batch, in its one shorter datagram.
		leadSize, _ = s.measureLead(fixedSize, maxPartialLeadSize)
	}
	return getEvenShardSize(blockSize+leadSize, wire.LargeShardSize)
}

// measureLead adds to size the chunks without a copy in flight, as far as fillDatagram would fit them within maxSize. isComplete is
// set if all of them fit.
func (s *Session) measureLead(size, maxSize int) (leadSize int, isComplete bool) {
	isComplete = true
	for _, queueID := range [...]QueueID{TeacherAudioQueue, MessageQueue, EventQueue, StageAudioQueue} {
		queue := &s.queues[queueID]
		for index := queue.items.ClampIndex(queue.scanFrom); index != queue.items.End(); index++ {
			switch item := queue.items.At(index); {
			case item.inFlightCount > 0:
			case size+len(item.chunk) <= maxSize:
				size += len(item.chunk)
			default:
				isComplete = false
			}
		}
	}
	return size, isComplete
}
