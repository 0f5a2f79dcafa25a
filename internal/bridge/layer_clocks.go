package bridge

import (
	"sync"
	"time"

	"zuhra.academy/classroom/client"
)

const (
	// An encoder sends a picture's upper layers after its lowest: by less than a frame interval, and at most maxLayerLag.
	// Jitter can make them seem maxLayerLead earlier.
	maxLayerLag, maxLayerLead = 100 * time.Millisecond, 4 * time.Millisecond
	// maxStartLead is below the interval of 30 frames a second, by which a layer that lacks the first picture starts later.
	maxStartLead = 25 * time.Millisecond
	// samePictureTolerance is below half of any frame interval.
	samePictureTolerance = 5 * time.Millisecond
	// recentPictureCount covers videoReorderTimeout.
	recentPictureCount = 16
)

type recentPicture struct {
	timestamp uint32
	capture   client.Instant
}

// layerClocks gives the simulcast layers of a picture one capture time, without which a viewer shows it twice at a change of
// layer. Each layer's RTP timestamps have their own offset. It is safe for concurrent use.
type layerClocks struct {
	mutex  sync.Mutex
	layers [client.LayerCount]layerClock
}

type layerClock struct {
	clock    captureClock
	pictures []recentPicture
	// lag is the time by which the layer follows the lowest.
	lag time.Duration
	// startsWithKeyframe is false if the encoder ran before the session.
	startsWithKeyframe bool
}

// alignPicture returns the capture time of the layer's picture with timestamp. clock is the layer's own.
func (c *layerClocks) alignPicture(index int, clock captureClock, timestamp uint32) client.Instant {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	layer := &c.layers[index]
	layer.clock = clock
	if len(layer.pictures) == 0 {
		layer.startsWithKeyframe = clock.getCapture(timestamp) == clock.origin
	}
	layer.pictures = append(layer.pictures[max(len(layer.pictures)-recentPictureCount, 0):], recentPicture{timestamp: timestamp})
	if index > 0 {
		layer.measureLag(&c.layers[0])
	}
	capture := clock.getCapture(timestamp).Add(-layer.lag)
	for other := range c.layers {
		for _, picture := range c.layers[other].pictures {
			if other != index && picture.capture.Sub(capture).Abs() < samePictureTolerance {
				capture = picture.capture
			}
		}
	}
	layer.pictures[len(layer.pictures)-1].capture = capture
	return capture
}

// measureLag keeps the lag while the lowest layer has no recent picture.
func (l *layerClock) measureLag(lowest *layerClock) {
	minLag, shortest := -maxLayerLead, maxLayerLag
	if l.lag < 0 {
		minLag *= 2 // Hysteresis.
	}
	// An upper layer whose first keyframe precedes the lowest's shows that the encoder sends it first.
	startLag := l.clock.origin.Sub(lowest.clock.origin)
	if l.startsWithKeyframe && lowest.startsWithKeyframe && startLag > -maxStartLead {
		minLag = min(minLag, startLag-maxLayerLead)
	}
	for _, own := range l.pictures {
		for _, other := range lowest.pictures {
			lag := l.clock.getCapture(own.timestamp).Sub(lowest.clock.getCapture(other.timestamp))
			if own.timestamp == other.timestamp && lag.Abs() < maxLayerLag {
				l.lag = lag // The layers have the same offset.
				return
			}
			if lag >= minLag {
				shortest = min(shortest, lag)
			}
		}
	}
	if shortest < maxLayerLag {
		l.lag = shortest
	}
}
