package stream

import (
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// queueLimits holds the predicted queueing delay at the bottleneck up to which each kind of data is
// sent. They are the priority order under a shortage. The teacher's audio and messages have no limit
// unless a copy is in flight.
type queueLimits struct {
	stageAudio, speculation, bulk, video time.Duration
	// essentialSpeculation is for copies of the teacher's audio and of messages. In the audience it exceeds
	// stageAudio, so that speakers cannot starve them when the estimate is too low for all voices.
	essentialSpeculation time.Duration
	// Data with a limit below minHeld also waits while the estimator lets the queue drain.
	minHeld time.Duration
}

var (
	// A clean viewer's limits cover its longer tick.
	cleanLimits = queueLimits{stageAudio: 250 * time.Millisecond, speculation: 120 * time.Millisecond, bulk: 80 * time.Millisecond, video: 70 * time.Millisecond, essentialSpeculation: 270 * time.Millisecond, minHeld: 200 * time.Millisecond}
	// A lossy viewer's queue lengthens every round of repair.
	lossyLimits = queueLimits{stageAudio: 110 * time.Millisecond, speculation: 70 * time.Millisecond, bulk: 45 * time.Millisecond, video: 35 * time.Millisecond, essentialSpeculation: 130 * time.Millisecond, minHeld: 100 * time.Millisecond}
	// A narrow link to a core is flushed once for each audio frame, which saves headers. A
	// queue in either direction would delay the other's acknowledgements.
	narrowStageLimits = queueLimits{stageAudio: 110 * time.Millisecond, speculation: 35 * time.Millisecond, bulk: 25 * time.Millisecond, video: RepairInterval, essentialSpeculation: 130 * time.Millisecond, minHeld: 100 * time.Millisecond}
	// On the stage path, nothing may delay the audio behind it.
	urgentLimits = queueLimits{stageAudio: 110 * time.Millisecond, speculation: 20 * time.Millisecond, bulk: 12 * time.Millisecond, video: 8 * time.Millisecond, essentialSpeculation: 30 * time.Millisecond, minHeld: 40 * time.Millisecond}
)

const (
	// RepairInterval is the period at which a session with unacknowledged data is flushed.
	RepairInterval = 20 * time.Millisecond
	// Bulk data gets one part in bulkShareDivisor of a path that video fills, and pages one part in
	// crowdedBulkShareDivisor of a path that audio fills.
	bulkShareDivisor        = 3
	crowdedBulkShareDivisor = 20
	// minEssentialRate is the teacher's audio and the events, which a new session has not measured yet.
	minEssentialRate = 64 * congestion.Kbps
	// The oldest unpacedCount events are sent whatever the queue.
	unpacedCount = 4
	// minResumeDelay bounds the rate of flushes while video is held back.
	minResumeDelay = 4 * time.Millisecond
	// maxShardBatchSize leaves room in a batch for audio and messages after the video.
	maxShardBatchSize = maxBatchSize - 8
)

// Annotations are unreliable chunks that a parent adds to a flush.
type Annotations struct {
	// Heartbeat is an encoded chunk, or nil.
	Heartbeat []byte
	// Clock, if it is set, is reported with each acknowledgement.
	Clock *timeline.Clock
	// IsDraining is reported for this session, whatever the state of its host.
	IsDraining bool
}

// GetDeadline returns when Flush is due if nothing more is queued.
func (s *Session) GetDeadline() timeline.Instant {
	deadline := timeline.Never
	if s.acknowledger.dueAt != 0 {
		deadline = s.acknowledger.dueAt
	}
	pendingCount := s.blocks.Len()
	for index := range s.lanes {
		pendingCount += s.lanes[index].items.Len()
	}
	if pendingCount > 0 {
		deadline = min(deadline, s.flushedAt.Add(RepairInterval))
	}
	if s.resumeAt != 0 {
		deadline = min(deadline, s.resumeAt)
	}
	return deadline
}

// GetVideoBudget returns the part of the path's capacity that audio and messages leave.
func (s *Session) GetVideoBudget(now timeline.Instant) congestion.Budget {
	lossRate := s.Path.Loss.GetSteadyRate()
	return congestion.Budget{
		Rate: s.Path.GetLinkCapacity(now) - max(s.essentialRate.rate, minEssentialRate), LossRate: lossRate,
		Backlog: congestion.Rate(s.getBacklogSize(now)) * congestion.GetVideoCost(lossRate),
	}
}

// Flush sends, in one batch, the new data and the repairs that are due and fit the path.
func (s *Session) Flush(now timeline.Instant, annotations Annotations) {
	s.flushedAt, s.resumeAt = now, 0
	s.detectTimeouts(now)
	w := batchWriter{session: s, plan: s.planRepair(now), limits: &cleanLimits}
	s.Path.AvoidsQueue = w.plan.isUpFront() && !w.plan.isNarrowStage
	switch {
	case w.plan.isNarrowStage:
		w.limits = &narrowStageLimits
	case w.plan.isUpFront():
		w.limits = &urgentLimits
	case w.plan.isLossy:
		w.limits = &lossyLimits
	}
	s.host.batch = s.host.batch[:0]
	s.host.Stats.ExpiredAudioFrames += s.lanes[LaneTeacherAudio].trim(w.plan.expiredBefore) + s.lanes[LaneStageAudio].trim(w.plan.expiredBefore)
	for _, lane := range [...]Lane{LaneMessages, LaneEvents, LaneCatchUp, LaneBulk} {
		s.lanes[lane].trim(OriginControl)
	}
	s.trimBlocks(now)
	if w.plan.isLossy || s.Policy.IsUrgent || s.Policy.IsProvisioned && !s.Policy.HasLazyAcks || s.pingSize > 0 {
		s.requestPromptAcks(now)
	}

	// On a clean audience link the audio goes last: the shards have equal sizes, and only the last
	// segment of a segmented send may be shorter. Elsewhere audio must not wait behind video.
	isAudioLast := w.limits == &cleanLimits && s.Path.GetQueueDelay(now) == 0 && s.Path.HasSample() && s.lanes[LaneCatchUp].items.Len() == 0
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
	session    *Session
	plan       repairPlan
	limits     *queueLimits
	shardCount int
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

// fitsQueue reports whether the bottleneck's queue is within limit. A small open datagram does not
// count, so that a shard can join the audio in it.
func (w *batchWriter) fitsQueue(limit time.Duration) bool {
	s := w.session
	if s.Policy.IsProvisioned {
		return true
	}
	if limit < w.limits.minHeld && s.Path.IsHolding(w.plan.now) {
		return false
	}
	if w.datagram != nil && len(*w.datagram) > wire.MaxShardSize/2 {
		limit -= s.Path.GetCapacity().GetTransmissionTime(len(*w.datagram))
	}
	return s.Path.GetQueueDelay(w.plan.now) <= limit
}

func (w *batchWriter) writeChunk(chunk []byte) bool {
	if !w.hasRoom(len(chunk)) {
		if !w.startDatagram() {
			return false
		}
		w.session.essentialRate.size += wire.HeaderSize + congestion.PacketOverhead
	}
	*w.datagram = append(*w.datagram, chunk...)
	w.session.essentialRate.size += len(chunk)
	return true
}

// writeLanes writes the chunks without a copy in flight, then the speculative copies.
func (w *batchWriter) writeLanes() {
	s := w.session
	for laneIndex := range laneCount {
		lane := &s.lanes[laneIndex]
		for ; lane.scanFrom != lane.items.End(); lane.scanFrom++ {
			item := lane.items.At(lane.scanFrom)
			if item.chunk == nil || item.inFlightCount > 0 || laneIndex.isAudio() && item.origin < w.plan.uselessBefore {
				continue
			}
			if !w.admitItem(laneIndex, lane.scanFrom) || !w.writeItem(laneIndex, lane.scanFrom) {
				break
			}
		}
	}
	for laneIndex := range laneCount {
		if laneIndex.isAudio() && !w.plan.isSpeculative() {
			continue
		}
		items, limit := &s.lanes[laneIndex].items, w.limits.speculation
		if laneIndex < LaneStageAudio {
			limit = w.limits.essentialSpeculation
		}
		for index := items.Start(); index != items.End(); index++ {
			item := items.At(index)
			if item.chunk == nil || item.inFlightCount == 0 || !w.plan.needsRepeat(laneIndex, item) {
				continue
			}
			// Only the teacher's second copy precedes the speakers' first.
			if laneIndex == LaneTeacherAudio && item.inFlightCount > 1 && !w.fitsQueue(w.limits.speculation) {
				continue
			}
			if !w.fitsQueue(limit) || !w.writeItem(laneIndex, index) {
				break
			}
		}
	}
}

// admitItem reports whether the path has room for an item without a copy in flight.
func (w *batchWriter) admitItem(lane Lane, index uint32) bool {
	items := &w.session.lanes[lane].items
	switch lane {
	case LaneTeacherAudio, LaneMessages:
		return true
	case LaneEvents:
		return index-items.Start() < unpacedCount || w.fitsQueue(max(w.limits.stageAudio, w.limits.essentialSpeculation))
	case LaneStageAudio:
		return w.fitsQueue(w.limits.stageAudio)
	default:
		return w.admitBulk(lane, len(items.At(index).chunk))
	}
}

// admitBulk gives bulk data what the path has spare, and at least a fixed share. On a new path it waits
// for the first measurement, because the first audio alone fills a narrow link's queue.
func (w *batchWriter) admitBulk(lane Lane, size int) bool {
	s, now := w.session, w.plan.now
	if s.startProbeCount > 0 && s.isPathUnknown() {
		return false
	}
	if w.fitsQueue(w.limits.bulk) {
		return true
	}
	if now < s.bulkAt {
		return false
	}
	divisor := bulkShareDivisor
	if lane == LaneBulk && !w.fitsQueue(w.limits.speculation) {
		divisor = crowdedBulkShareDivisor
	}
	// The first call only starts the share.
	isDue := s.bulkAt != 0
	s.bulkAt = max(s.bulkAt, now.Add(-RepairInterval)).Add(s.Path.GetCapacity().GetTransmissionTime(divisor * size))
	return isDue
}

func (w *batchWriter) writeItem(lane Lane, index uint32) bool {
	s := w.session
	item := s.lanes[lane].items.At(index)
	if item.origin == OriginControl {
		s.requestPromptAcks(w.plan.now)
	}
	if !w.writeChunk(item.chunk) {
		return false
	}
	if lane == LaneBulk {
		// Pages take what video leaves, so they must not lower its budget.
		s.essentialRate.size -= len(item.chunk)
	}
	s.addItem(w.packet, lane, index)
	if item.sentAt != 0 {
		s.host.Stats.RepairedChunks++
	}
	item.sentAt = w.plan.now
	item.inFlightCount++
	item.sentCount++
	return true
}

func (w *batchWriter) writeAnnotations(annotations Annotations) {
	s, now := w.session, w.plan.now
	s.host.scratch = append(s.host.scratch[:0], annotations.Heartbeat...)
	chunks := s.host.scratch
	// An acknowledgement that is owed leaves early with any other data.
	dueAt := s.acknowledger.dueAt
	hasAck := dueAt != 0 && (now >= dueAt || len(s.host.batch) > 0 || s.pingSize > 0)
	if hasAck {
		chunks = wire.AppendAck(chunks, s.acknowledger.takeAck(now, s.host))
	}
	// A child must learn of a drain or an overload sooner than its pings, one a second, are answered.
	state := wire.ParentState{IsDraining: s.host.State.IsDraining || annotations.IsDraining, IsOverloaded: s.host.State.IsOverloaded}
	if (hasAck || annotations.Heartbeat != nil && state != wire.ParentState{}) && annotations.Clock != nil && annotations.Clock.IsSet() {
		chunks = wire.AppendReport(chunks, wire.Report{
			ClockOffset: annotations.Clock.GetOffset(now), CapacityKbps: uint32(s.Path.GetLinkCapacity(now) / congestion.Kbps), ParentState: state,
		})
	}
	if len(chunks) > 0 {
		w.writeChunk(chunks)
	}
	s.host.scratch = chunks
}

func (w *batchWriter) send() {
	s, now := w.session, w.plan.now
	w.finishDatagram()
	if len(s.host.batch) > 0 {
		s.sent.At(s.sent.End() - 1).IsLast = true
		s.host.Stats.SentDatagrams += uint64(len(s.host.batch))
		s.host.Network.Send(s.conn, s.host.batch)
	}
	s.audioRate.update(now)
	s.essentialRate.update(now)
}
