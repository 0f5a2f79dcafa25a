package feed

import (
	"math/bits"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// maxGroupedSize bounds a block of several frames, whose decoding cost grows with its square.
const maxGroupedSize = 32 * wire.MaxShardSize

// The priorities of a viewer's frames. A lost reference frame freezes a picture, and a lost discardable
// frame only halves its frame rate.
const (
	priorityTeacherReference stream.Priority = iota
	priorityStudentReference
	priorityTeacherDiscardable
	priorityStudentDiscardable
	// prioritySpareReference is for students whose video does not fit in full after the teacher's.
	prioritySpareReference
	prioritySpareDiscardable
)

// openBlock is the video entries first+i for each bit i of members, and the highest of their priorities.
type openBlock struct {
	members  uint64
	first    uint32
	size     int32
	priority stream.Priority
}

// blockBuilder groups the frames that one update selects into blocks. Frames in one block share their
// fate and cost one segmented send, so it separates priorities only if isSeparating is set.
type blockBuilder struct {
	feed         *Feed
	now          timeline.Instant
	isSeparating bool
	open         [2 * wire.LayerCount]openBlock
}

func (f *Feed) newBlockBuilder(now timeline.Instant) blockBuilder {
	return blockBuilder{feed: f, now: now, isSeparating: f.hasSeparateStudentBlocks()}
}

// classifyFrame returns the index of the open block that frame joins if blocks are separate, and its priority.
func (f *Feed) classifyFrame(frame *entry) (group int, priority stream.Priority) {
	if f.mode == ModeNode && frame.track&wire.UpperLayers != 0 {
		// Each upper layer has its own blocks, so that it can be cancelled.
		priority = prioritySpareReference + stream.Priority(frame.track>>2)
		return int(priority), priority
	}
	if f.mode != ModePublisher {
		priority = f.getViewerPriority(frame)
		return int(priority), priority
	}
	// Each layer has its own blocks, so that it can be cancelled. None goes first, because a relay takes a
	// layer that lags the lowest for dropped.
	group = bits.TrailingZeros32(uint32(frame.track)) % wire.LayerCount
	if frame.isDiscardable {
		group += wire.LayerCount
		if !f.session.KeepsCaptureOrder() {
			priority = 1
		}
	}
	return group, priority
}

func (f *Feed) getViewerPriority(frame *entry) stream.Priority {
	switch isTeacher := frame.slot == class.TeacherSlot; {
	case isTeacher && frame.isDiscardable:
		return priorityTeacherDiscardable
	case isTeacher:
		return priorityTeacherReference
	case frame.isDiscardable && f.choice.IsCrowded:
		return prioritySpareDiscardable
	case frame.isDiscardable:
		return priorityStudentDiscardable
	case f.choice.IsCrowded:
		return prioritySpareReference
	default:
		return priorityStudentReference
	}
}

func (b *blockBuilder) addFrame(index uint32) {
	frame := b.feed.buffer.video.At(index)
	group, priority := b.feed.classifyFrame(frame)
	block, size := &b.open[0], int32(len(frame.encoded))
	if b.isSeparating {
		block = &b.open[group]
	}
	if block.members != 0 && (index-block.first >= 64 || block.size+size > maxGroupedSize) || frame.isKeyframe && b.isSeparating {
		b.finishBlocks()
	}
	if block.members == 0 {
		block.first, block.priority = index, priority
	}
	block.members |= 1 << (index - block.first)
	block.size += size
	block.priority = min(block.priority, priority)
}

// finishBlocks queues the open blocks, those with reference frames before those that depend on them.
func (b *blockBuilder) finishBlocks() {
	buffer, session := b.feed.buffer, b.feed.session
	for index := range b.open {
		block := &b.open[index]
		if block.members == 0 {
			continue
		}
		// Cached frames are past their own deadline, but the frames that depend on them are not.
		origin := max(buffer.getLocalTime(b.now, buffer.video.At(block.first).capture), b.now.Add(-session.Policy.Delay/2))
		shared := buffer.getBlock(block.first, block.members, session.ChooseShardSize(int(block.size), len(buffer.heartbeat)))
		session.QueueBlock(b.now, shared, block.priority, origin.Add(session.Policy.Delay))
		*block = openBlock{}
	}
}
