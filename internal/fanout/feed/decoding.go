package feed

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// maxInlineSize is the encoded board that a node decodes between two audio frames, in well under a millisecond.
const maxInlineSize = 32 << 10

// JobRunner calls work on another goroutine, and then finish on the caller's, followed by its Advance.
type JobRunner func(work func(), finish func(now timeline.Instant))

// DecodePages passes each result of decode to add: later, or at once if run is nil.
func (run JobRunner) DecodePages(now timeline.Instant, decode func() []*class.PageImage, add func(timeline.Instant, *class.PageImage)) {
	var pages []*class.PageImage
	work, finish := func() { pages = decode() }, func(now timeline.Instant) {
		for _, page := range pages {
			add(now, page)
		}
	}
	if run != nil {
		run(work, finish)
		return
	}
	work()
	finish(now)
}

// decodeSnapshot returns a large snapshot without its pages, which follow from a job.
func (b *Buffer) decodeSnapshot(snapshot []byte) (class.State, error) {
	if b.RunJob == nil || len(snapshot) <= maxInlineSize {
		return class.DecodeState(snapshot)
	}
	b.decodeLater(func() []*class.PageImage { return class.DecodePages(snapshot) })
	return class.DecodeStateWithoutPages(snapshot)
}

// AddPage completes the last snapshot with page, and retains it.
func (b *Buffer) AddPage(now timeline.Instant, page *class.PageImage) {
	if b.RunJob == nil || len(page.Data) <= maxInlineSize {
		b.addDecodedPage(now, page)
	} else {
		b.decodeLater(func() []*class.PageImage { return []*class.PageImage{page.Decode()} })
	}
}

// decodeLater needs RunJob. It discards the pages if another snapshot comes first.
func (b *Buffer) decodeLater(decode func() []*class.PageImage) {
	snapshotCount := b.snapshotCount
	b.RunJob.DecodePages(0, decode, func(now timeline.Instant, page *class.PageImage) {
		if b.snapshotCount == snapshotCount {
			b.addDecodedPage(now, page)
		}
	})
}
