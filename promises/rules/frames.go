package rules

import "zuhra.academy/classroom/promises/history"

const (
	minPlayRate = 0.8
	maxPlayRate = 1.25
)

func checkFrames(c *class, r *result) {
	type track struct {
		publisher int32
		track     uint32
	}
	type frameID struct {
		track
		number uint32
	}
	for _, listener := range c.Sessions {
		lastNumbers, isDecoded := map[track]uint32{}, map[frameID]bool{}
		for index := range listener.Frames {
			frame := &listener.Frames[index]
			key, defect := track{frame.Publisher, frame.Track}, ""
			switch {
			case frame.IsCorrupt:
				defect = "a corrupt payload"
			case c.Sessions[frame.Publisher].User == listener.User && frame.Track == history.AudioTrack:
				defect = "its own user's voice"
			case frame.Number <= lastNumbers[key]:
				defect = "a repeated or reordered frame"
			case frame.Reference != 0 && !isDecoded[frameID{key, frame.Reference}]:
				defect = "a frame without its reference"
			case frame.Rate < minPlayRate || frame.Rate > maxPlayRate:
				defect = "a rate out of range"
			}
			r.expectTrue(defect == "", "%v played %s: %+v", sessionLabel{listener}, defect, frame)
			lastNumbers[key] = max(lastNumbers[key], frame.Number)
			if frame.Track != history.AudioTrack {
				isDecoded[frameID{key, frame.Number}] = true
			}
		}
	}
}
