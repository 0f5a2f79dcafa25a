package stream

import (
	"time"

	"zuhra.academy/classroom/internal/congestion"
	"zuhra.academy/classroom/internal/erasure"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// The predicted queueing delay at the bottleneck up to which each kind of data is sent. These limits
// are the priority order under a shortage. The first copy of teacher audio has no limit.
const (
	teacherAudioQueueLimit = 250 * time.Millisecond
	messageQueueLimit      = 200 * time.Millisecond
	stageAudioQueueLimit   = 150 * time.Millisecond
	// speculationDiscount lowers those limits for a copy that may be unnecessary.
	speculationDiscount = 50 * time.Millisecond
	videoQueueLimit     = 70 * time.Millisecond
	// Video on the stage path must not delay the audio behind it.
	urgentVideoQueueLimit = 25 * time.Millisecond
)

var laneQueueLimits = [laneCount]time.Duration{teacherAudioQueueLimit, messageQueueLimit, stageAudioQueueLimit}

const (
	// RepairInterval is the period at which a session with unacknowledged data is flushed.
	RepairInterval = 20 * time.Millisecond
	// maxShardBatchSize leaves room in a batch for audio and messages after the video.
	maxShardBatchSize = maxBatchSize - 8
	// essentialRatePeriod is the period over which the rate of audio and messages is measured.
	essentialRatePeriod = 500 * time.Millisecond
)

// Annotations are unreliable chunks that a parent adds to a flush.
type Annotations struct {
	// Heartbeat is an encoded chunk, or nil.
	Heartbeat []byte
	// Clock, if it is set, is reported with each acknowledgement.
	Clock *timeline.Clock
}

// QueuePing makes the next flush ask for an acknowledgement, with size bytes of padding as a probe.
func (s *Session) QueuePing(size int) { s.pingSize = max(s.pingSize, size, 1) }

// GetDeadline returns when Flush is due if nothing more is queued.
func (s *Session) GetDeadline() timeline.Instant {
	deadline := timeline.Never
	if s.acknowledger.dueAt != 0 {
		deadline = s.acknowledger.dueAt
	}
	if s.blocks.Len()+s.lanes[0].items.Len()+s.lanes[1].items.Len()+s.lanes[2].items.Len() > 0 {
		deadline = min(deadline, s.flushedAt.Add(RepairInterval))
	}
	return deadline
}

// GetVideoBudget returns the part of the path's capacity that audio and messages leave.
func (s *Session) GetVideoBudget() congestion.Budget {
	return congestion.Budget{Rate: s.Path.GetCapacity() - s.essentialRate, LossRate: s.Path.Loss.GetRate()}
}

// Flush sends, in one batch, the new data and the repairs that are due and fit the path.
func (s *Session) Flush(now timeline.Instant, annotations Annotations) {
	s.flushedAt = now
	s.detectTimeouts(now)
	w := batchWriter{session: s, plan: s.planRepair(now)}
	s.host.batch = s.host.batch[:0]
	s.host.Stats.ExpiredAudioFrames += s.lanes[LaneTeacherAudio].trim(w.plan.expiredBefore) + s.lanes[LaneStageAudio].trim(w.plan.expiredBefore)
	s.lanes[LaneMessages].trim(OriginControl)
	s.trimBlocks(now)
	if w.plan.isLossy || s.Policy.IsUrgent || s.Policy.IsProvisioned || s.pingSize > 0 {
		s.requestPromptAcks(now)
	}

	// On a clean audience link the audio goes last: the shards have equal sizes, and only the last
	// segment of a segmented send may be shorter. Elsewhere audio must not wait behind video.
	isAudioLast := !w.plan.isLossy && !s.Policy.IsUrgent && s.Path.GetQueueDelay(now) == 0
	if isAudioLast {
		w.writeShards()
		if len(s.host.batch) > 1 {
			w.finishDatagram()
		}
	}
	w.writeLanes()
	w.writeAnnotations(annotations)
	if !isAudioLast {
		w.writeShards()
	}
	w.writePing()
	w.send()
}

// batchWriter packs chunks into the host's batch and records them in the session.
type batchWriter struct {
	session *Session
	plan    repairPlan
	// datagram and packet are the open datagram and its record, or nil.
	datagram *[]byte
	packet   *sentPacket
}

func (w *batchWriter) hasRoom(size int) bool {
	return w.datagram != nil && len(*w.datagram)+size <= link.MaxDatagramSize
}

// startDatagram returns false if the batch is full.
func (w *batchWriter) startDatagram() bool {
	s := w.session
	if len(s.host.batch) == maxBatchSize {
		return false
	}
	w.finishDatagram()
	w.datagram = s.host.addDatagram()
	*w.datagram = wire.AppendHeader(*w.datagram, wire.Header{PacketNumber: s.sent.End(), AckPromptly: w.plan.now < s.promptUntil})
	w.packet = s.sent.Push(sentPacket{})
	return true
}

func (w *batchWriter) finishDatagram() {
	if w.datagram == nil {
		return
	}
	s := w.session
	w.packet.SendRecord = s.Path.RecordSend(w.plan.now, len(*w.datagram))
	w.packet.IsFirst = len(s.host.batch) == 1
	s.host.Stats.SentBytes += uint64(len(*w.datagram) + congestion.PacketOverhead)
	w.datagram, w.packet = nil, nil
}

// fitsQueue reports whether the bottleneck's queue, the open datagram included, is within limit.
func (w *batchWriter) fitsQueue(limit time.Duration) bool {
	s := w.session
	if s.Policy.IsProvisioned {
		return true
	}
	if w.datagram != nil {
		limit -= s.Path.GetCapacity().GetTransmissionTime(len(*w.datagram))
	}
	return s.Path.GetQueueDelay(w.plan.now) <= limit
}

func (w *batchWriter) writeChunk(chunk []byte) bool {
	if !w.hasRoom(len(chunk)) {
		if !w.startDatagram() {
			return false
		}
		w.session.essentialSize += wire.HeaderSize + congestion.PacketOverhead
	}
	*w.datagram = append(*w.datagram, chunk...)
	w.session.essentialSize += len(chunk)
	return true
}

// writeLanes writes the chunks without a copy in flight, then the speculative copies.
func (w *batchWriter) writeLanes() {
	s := w.session
	for laneIndex := range laneCount {
		lane := &s.lanes[laneIndex]
		for ; lane.scanFrom != lane.items.End(); lane.scanFrom++ {
			item := lane.items.At(lane.scanFrom)
			if item.chunk == nil || item.inFlightCount > 0 || laneIndex != LaneMessages && item.origin < w.plan.expiredBefore {
				continue
			}
			isUnlimited := laneIndex == LaneTeacherAudio && item.sentAt == 0
			if !isUnlimited && !w.fitsQueue(getQueueLimit(laneIndex, item)) || !w.writeItem(laneIndex, lane.scanFrom) {
				break
			}
		}
	}
	for laneIndex := range laneCount {
		if laneIndex != LaneMessages && !w.plan.isSpeculative() {
			continue
		}
		items := &s.lanes[laneIndex].items
		for index := items.Start(); index != items.End(); index++ {
			item := items.At(index)
			if item.chunk == nil || item.inFlightCount == 0 || !w.plan.needsRepeat(item) {
				continue
			}
			if !w.fitsQueue(laneQueueLimits[laneIndex]-speculationDiscount) || !w.writeItem(laneIndex, index) {
				break
			}
		}
	}
}

func getQueueLimit(lane Lane, item *item) time.Duration {
	if item.origin == OriginBulk {
		return stageAudioQueueLimit - speculationDiscount
	}
	return laneQueueLimits[lane]
}

func (w *batchWriter) writeItem(lane Lane, index uint32) bool {
	s := w.session
	item := s.lanes[lane].items.At(index)
	if item.origin == OriginControl {
		s.requestPromptAcks(w.plan.now)
	}
	if w.packet != nil && !w.packet.canAddItem(lane, index) {
		w.finishDatagram()
	}
	if !w.writeChunk(item.chunk) {
		return false
	}
	w.packet.addItem(lane, index)
	if item.sentAt != 0 {
		s.host.Stats.RepairedChunks++
	}
	item.sentAt = w.plan.now
	item.inFlightCount++
	return true
}

func (w *batchWriter) writeAnnotations(annotations Annotations) {
	s, now := w.session, w.plan.now
	chunks := append(s.host.scratch[:0], annotations.Heartbeat...)
	// An acknowledgement that is owed leaves early with any other data.
	if dueAt := s.acknowledger.dueAt; dueAt != 0 && (now >= dueAt || len(s.host.batch) > 0 || s.pingSize > 0) {
		chunks = wire.AppendAck(chunks, s.acknowledger.takeAck(now, s.host))
		if annotations.Clock != nil && annotations.Clock.IsSet() {
			chunks = wire.AppendClock(chunks, annotations.Clock.GetOffset(now))
		}
	}
	if len(chunks) > 0 {
		w.writeChunk(chunks)
	}
	s.host.scratch = chunks
}

func (w *batchWriter) writeShards() {
	s := w.session
	queueLimit := videoQueueLimit
	if s.Policy.IsUrgent {
		queueLimit = urgentVideoQueueLimit
	}
	for number := s.blocks.Start(); number != s.blocks.End(); number++ {
		sent := s.blocks.At(number)
		if sent.block == nil {
			continue
		}
		encoder := &sent.block.encoder
		for range w.plan.getShardCount(sent) {
			// A shard index is never reused: a duplicate would be counted as progress.
			if sent.sentCount == erasure.ShardIndexCount {
				break
			}
			if len(s.host.batch) >= maxShardBatchSize || !w.fitsQueue(queueLimit) {
				return
			}
			if !w.hasRoom(wire.ShardHeaderSize+encoder.GetShardSize()) || w.packet.hasShard {
				w.startDatagram()
			}
			*w.datagram = wire.AppendShard(*w.datagram, wire.Shard{
				Block: uint16(number), Index: uint8(sent.sentCount), SourceCount: uint8(encoder.GetSourceCount()),
				Data: encoder.GetShard(int(sent.sentCount)),
			})
			w.packet.block, w.packet.hasShard = number, true
			if int(sent.sentCount) >= encoder.GetSourceCount() {
				s.host.Stats.RepairShards++
			}
			sent.sentCount++
			sent.inFlightCount++
		}
	}
}

// writePing comes last, because a ping extends to the end of its datagram.
func (w *batchWriter) writePing() {
	s := w.session
	for s.pingSize > 0 && (w.hasRoom(1) || w.startDatagram()) {
		size := min(s.pingSize, link.MaxDatagramSize-len(*w.datagram))
		*w.datagram = append(*w.datagram, make([]byte, size)...)
		s.pingSize -= size
	}
	s.pingSize = 0
}

func (w *batchWriter) send() {
	s, now := w.session, w.plan.now
	w.finishDatagram()
	if len(s.host.batch) > 0 {
		s.sent.At(s.sent.End() - 1).IsLast = true
		s.host.Stats.SentDatagrams += uint64(len(s.host.batch))
		s.host.Network.Send(s.conn, s.host.batch)
	}
	if elapsed := now.Sub(s.essentialSince); elapsed >= essentialRatePeriod {
		rate := congestion.Rate(float64(s.essentialSize) / elapsed.Seconds())
		s.essentialRate += (rate - s.essentialRate) / 4
		s.essentialSize, s.essentialSince = 0, now
	}
}
