package bridge

import (
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// layerLookahead is the wait for another layer's keyframe of the same picture, which the client plays in the same instant.
	layerLookahead = 5 * time.Millisecond
	// Beyond either limit on its hidden frames, a stream waits for a keyframe. The count fits a viewer's queue.
	maxHeldCount, maxHeldSize = frameQueueLength/2 - 8, 4 * wire.MaxPictureSize
	// maxHeldCameraCount keeps a player from showing a burst of pictures that trail their voice.
	maxHeldCameraCount = 10
)

// frameChain holds the frames of one stream that are not sent yet. The zero value waits for a keyframe.
type frameChain struct {
	isIntact bool
	stream   client.StreamID
	frames   []*client.Frame
}

func (c *frameChain) hasStream(stream client.StreamID) bool { return c.isIntact && c.stream == stream }

func (c *frameChain) addFrame(frame *client.Frame) {
	if frame.IsKeyframe() {
		*c = frameChain{isIntact: true, stream: frame.Stream}
	}
	c.frames = append(c.frames, frame)
	size := 0
	for _, held := range c.frames {
		size += len(held.Payload)
	}
	if len(c.frames) > maxHeldCount || size > maxHeldSize || !frame.IsScreen && len(c.frames) > maxHeldCameraCount {
		*c = frameChain{}
	}
}

// videoSelector makes one sequence of frames from the teacher's streams, which overlap around a change of layer. A player
// shows every frame that it decodes. So a frame that the client hides waits until the client displays one that is as new,
// and a stream whose keyframe is not newer than the last frame sent waits for its next keyframe.
type videoSelector struct {
	// current continues the frames sent, and next starts with the newest keyframe of another stream.
	current, next                 frameChain
	displayedCapture, sentCapture client.ClassTime
	// displayedIncarnation identifies the teacher's session whose frame was displayed last.
	displayedIncarnation uint32
	// stillKeyframes has each layer's last picture if that is a keyframe.
	stillKeyframes [client.LayerCount]*client.Frame
	// lastCaptures has each layer's last capture time. Of the keyframes at keyframeCapture, the preferred one follows precedingCapture.
	lastCaptures                      [client.LayerCount]client.ClassTime
	keyframeCapture, precedingCapture client.ClassTime
}

// preferKeyframe reports whether the stream of keyframe is likelier to continue than others with a keyframe of that picture.
// At a change of layer, that is the one which has been absent for longest.
func (s *videoSelector) preferKeyframe(keyframe *client.Frame, precedingCapture client.ClassTime) bool {
	if keyframe.Capture == s.keyframeCapture && precedingCapture > s.precedingCapture {
		return false
	}
	s.keyframeCapture, s.precedingCapture = keyframe.Capture, precedingCapture
	return true
}

// addFrame takes the arguments of client.Options.OnVideo.
func (s *videoSelector) addFrame(frame *client.Frame, display bool) {
	if display {
		if frame.Capture <= s.displayedCapture {
			*s = videoSelector{} // The class clock has stepped back.
		}
		s.displayedCapture, s.displayedIncarnation = frame.Capture, frame.Stream.Incarnation
	}
	layer := frame.Stream.Track.GetLayer()
	precedingCapture := s.lastCaptures[layer]
	s.lastCaptures[layer] = frame.Capture
	still, isCurrent := &s.stillKeyframes[layer], s.current.hasStream(frame.Stream)
	if len(frame.Payload) == 0 {
		if !frame.IsScreen || *still == nil || (*still).Stream != frame.Stream ||
			isCurrent && frame.Capture.Sub((*still).Capture) < stillKeyframeInterval {
			return
		}
		repeated := **still
		repeated.Capture, frame = frame.Capture, &repeated
	}
	*still = nil
	if frame.IsKeyframe() {
		*still = frame
	}
	isPreferred := frame.IsKeyframe() && frame.Capture > s.sentCapture && s.preferKeyframe(frame, precedingCapture)
	if isPreferred && frame.Stream.Incarnation == s.next.stream.Incarnation {
		s.next = frameChain{}
	}
	if isCurrent {
		s.current.addFrame(frame)
	} else if s.next.hasStream(frame.Stream) || isPreferred {
		s.next.addFrame(frame)
	}
}

func (s *videoSelector) isDue(frame *client.Frame) bool {
	return frame.Capture <= s.displayedCapture && frame.Stream.Incarnation == s.displayedIncarnation
}

// takeFrames returns the frames to send.
func (s *videoSelector) takeFrames() []*client.Frame {
	if s.next.isIntact && s.isDue(s.next.frames[0]) {
		s.current, s.next = s.next, frameChain{}
	}
	frames, count := s.current.frames, 0
	for ; count < len(frames) && s.isDue(frames[count]); count++ {
		s.sentCapture = frames[count].Capture
	}
	s.current.frames = slices.Clone(frames[count:])
	return frames[:count]
}
