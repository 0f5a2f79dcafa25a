package client

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// slideReadTimeout exceeds a round trip and the transfer of one chunk between any two regions.
const slideReadTimeout = 400 * time.Millisecond

// RefusedError reports that a shard refused a write, which then had no effect.
type RefusedError struct{ Refusal class.Refusal }

func (RefusedError) Error() string { return ErrRefused.Error() }

func (RefusedError) Unwrap() error { return ErrRefused }

// WriteSlide commits one chunk in the shard of route, and then the change of the page if the image is whole. It sets the Class,
// Cores, Token and Fence of write.
func (d *Directory) WriteSlide(now timeline.Instant, route link.ClassRoute, write floor.SlideWrite, done func(floor.SlideProgress, error)) {
	d.proposeToShard(now, route, &fence.Fence{}, func(token uint64, fence *fence.Fence) *floor.Batch {
		write.Class, write.Cores, write.Token, write.Fence = route.ID, route.Cores, token, fence
		if fence.Index != 0 {
			write.Offset, write.Data = 0, nil
		}
		return &floor.Batch{Slide: new(write)}
	}, func(_ timeline.Instant, result *floor.Result, err error) {
		if err != nil || result.Slide == nil {
			done(floor.SlideProgress{}, cmp.Or(err, ErrOutcomeUnknown))
		} else {
			done(*result.Slide, nil)
		}
	})
}

// SlideSink receives, and may retain, the image that ReadSlide has loaded.
type SlideSink interface {
	AddSlide(now timeline.Instant, id class.SlideID, image []byte)
}

// slideReader loads one slide of a watched class at a time, chunk by chunk.
type slideReader struct {
	// slide is 0 while nothing is loaded.
	slide   class.SlideID
	data    []byte
	sink    SlideSink
	retryAt timeline.Instant
	// timeoutCount selects the next replica after a timeout. Any replica that has the chunk answers.
	timeoutCount int
}

// ReadSlide loads a slide of a watched class and passes it to sink. It abandons the class's earlier read
// of another slide, and slide 0 only does that. The caller repeats it until sink has the image.
func (c *Client) ReadSlide(now timeline.Instant, id class.ID, slide class.SlideID, sink SlideSink) {
	watched := c.watches[id]
	if watched == nil {
		return
	}
	reader := &watched.slides
	switch {
	case slide != reader.slide:
		*reader = slideReader{slide: slide, sink: sink, timeoutCount: reader.timeoutCount}
	case slide != 0 && now >= reader.retryAt:
		reader.timeoutCount++
	default:
		return
	}
	watched.requestSlideChunk(now)
}

func (w *watch) requestSlideChunk(now timeline.Instant) {
	reader, tracker := &w.slides, &w.shard.tracker
	if reader.slide == 0 {
		reader.timeoutCount = 0
		return
	}
	target := tracker.replicas[(max(slices.Index(tracker.replicas, tracker.leader), 0)+reader.timeoutCount)%len(tracker.replicas)]
	read := floor.SlideRead{Class: w.position.Class, Slide: reader.slide, Offset: len(reader.data)}
	tracker.mesh.Send(link.Address{Node: target}, floor.EncodeMessage(floor.MessageSlideRead, tracker.group, &read))
	reader.retryAt = now.Add(slideReadTimeout)
}

func (w *watch) handleSlideChunk(now timeline.Instant, chunk *floor.SlideChunk) {
	reader := &w.slides
	if reader.slide == 0 || chunk.Read.Slide != reader.slide || chunk.Read.Offset != len(reader.data) || chunk.Size > class.MaxSlideSize {
		return
	}
	reader.data = append(reader.data, chunk.Data...)
	if len(reader.data) < chunk.Size {
		w.requestSlideChunk(now)
		return
	}
	finished := *reader
	*reader = slideReader{timeoutCount: reader.timeoutCount}
	finished.sink.AddSlide(now, finished.slide, finished.data)
}
