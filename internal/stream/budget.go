package stream

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Upper estimates of the CPU time that a peer's input causes. journal/bugs/k13-work-budget.md has what honest clients use.
const (
	datagramCost = 3 * time.Microsecond
	// chunkCost also applies to each frame of a block.
	chunkCost = time.Microsecond
	// elementCost applies to each packet or partial chunk that is scanned.
	elementCost = 20 * time.Nanosecond
	// bytesPerNanosecond is the speed of allocating memory, and of the erasure code's multiplications.
	bytesPerNanosecond = 4
)

const (
	// workBurst is the time for which an unused share accumulates.
	workBurst = 2 * time.Second
	// A person may declare pages of wire.MaxPageSize in total for each pageAllowancePeriod, and twice that at once.
	pageAllowancePeriod = 10 * time.Minute
	// A person may make a node encode pages of wire.MaxPageSize in total for each encodingAllowancePeriod, and twice that at once.
	encodingAllowancePeriod = 4 * time.Minute
)

// WorkBudget bounds the CPU time and the memory that the sessions which share it can cause. A nil budget has no bound.
type WorkBudget struct {
	// CPUPercent is the share of one CPU, at least 1.
	CPUPercent             int
	work, pages, encodings timeline.Bucket
}

// IsFull reports whether b equals a new budget.
func (b *WorkBudget) IsFull(now timeline.Instant) bool {
	return b.work.IsFull(now) && b.pages.IsFull(now) && b.encodings.IsFull(now)
}

// AdmitWork charges cost, an estimate of CPU time, to the session's budget. Once it has returned false, the session
// discards all input, some of it acknowledged, so the owner must close the connection.
func (s *Session) AdmitWork(now timeline.Instant, cost time.Duration) bool {
	if b := s.Budget; b != nil && !s.isOverBudget {
		s.isOverBudget = !b.work.Take(now, cost*100/time.Duration(b.CPUPercent), workBurst)
	}
	return !s.isOverBudget
}

// IsOverBudget reports whether AdmitWork has returned false.
func (s *Session) IsOverBudget() bool { return s.isOverBudget }

// admitFragment charges the size that the first fragment of a transfer declares.
func (s *Session) admitFragment(now timeline.Instant, fragment *wire.PageFragment) bool {
	if b := s.Budget; b != nil && !s.isOverBudget && s.pages.isNewTransfer(fragment) {
		s.isOverBudget = !b.pages.Take(now, pageAllowancePeriod/wire.MaxPageSize*time.Duration(fragment.TotalSize), 2*pageAllowancePeriod)
	}
	return !s.isOverBudget
}

// CanEncode reports whether the sizes passed to ChargeEncoding are within the budget's allowance. s may be nil.
// A hidden page gets half of it, so that even its overdraft delays no other.
func (s *Session) CanEncode(now timeline.Instant, isHidden bool) bool {
	burst := 2 * encodingAllowancePeriod
	if isHidden {
		burst = encodingAllowancePeriod
	}
	return s == nil || s.Budget == nil || s.Budget.encodings.Take(now, 0, burst)
}

// ChargeEncoding records that size bytes of pages were encoded. It can overdraw the allowance. s may be nil.
func (s *Session) ChargeEncoding(now timeline.Instant, size int) {
	if s != nil && s.Budget != nil {
		s.Budget.encodings.Take(now, encodingAllowancePeriod/wire.MaxPageSize*time.Duration(size), math.MaxInt64)
	}
}

func (s *Session) admitShard(now timeline.Instant, shard *wire.Shard) bool {
	return s.Budget == nil || s.AdmitWork(now, s.assembler.getShardCost(shard))
}

// getPacketCost covers the packets that packetNumber skips, each of which is a sample of the loss.
func (a *acknowledger) getPacketCost(packetNumber uint32) time.Duration {
	return datagramCost + time.Duration(min(max(a.received.getLead(packetNumber), 0), windowSize))*elementCost
}

// getShardCost covers the allocation of a new block, and one pass over the block for each parity shard.
func (a *blockAssembler) getShardCost(shard *wire.Shard) time.Duration {
	number := a.getBlockNumber(shard)
	if !a.completed.isNew(number) {
		return 0
	}
	passCount := 0
	if a.findBlock(number) < 0 {
		passCount++
	}
	if shard.Index >= shard.SourceCount {
		passCount++
	}
	shardCost := time.Duration(len(shard.Data)+int(shard.OmittedSize))/bytesPerNanosecond + 4*elementCost
	return time.Duration(len(a.partial))*elementCost + time.Duration(passCount*int(shard.SourceCount))*shardCost
}
