package stream

// itemRun names up to 16 items of one queue that a packet carried: bit i of mask stands for the item base+i.
// Most packets carry only a shard, so the runs have a queue of their own, in the order of Session.sent.
type itemRun struct {
	base    uint32
	mask    uint16
	queueID QueueID
}

// addItem records that packet, which is the newest, carries the item at index of queue.
func (s *Session) addItem(packet *sentPacket, queueID QueueID, index uint32) {
	if packet.runCount == 0 {
		packet.firstRun = s.itemRuns.End()
	} else if last := s.itemRuns.At(s.itemRuns.End() - 1); last.queueID == queueID && index-last.base < 16 {
		last.mask |= 1 << (index - last.base)
		return
	}
	s.itemRuns.Push(itemRun{base: index, mask: 1, queueID: queueID})
	packet.runCount++
}

// recordItemOutcomes tells the queues that packet changes to state. A timeout is often only the loss of
// acknowledgements, so items without a deadline stay in flight until they are reported.
func (s *Session) recordItemOutcomes(packet *sentPacket, state packetState) {
	for offset := range uint32(packet.runCount) {
		run, lastInFlight := s.itemRuns.At(packet.firstRun+offset), packetInFlight
		if !run.queueID.hasDeadline() {
			lastInFlight = packetOverdue
		}
		if state > lastInFlight {
			s.queues[run.queueID].recordOutcome(run.base, uint64(run.mask), packet.state <= lastInFlight, state == packetDelivered)
		}
	}
}

// popPacket removes the oldest packet and its runs.
func (s *Session) popPacket() {
	for range s.sent.Front().runCount {
		s.itemRuns.Pop()
	}
	s.sent.Pop()
}
