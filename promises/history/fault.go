package history

import (
	"fmt"
	"slices"
	"time"
)

// Impact says which promises about time still apply during a fault. Safety promises always apply.
type Impact int

// Values of Impact, in increasing severity.
const (
	// Tolerated leaves a quorum and a path to every client.
	Tolerated Impact = iota
	// NoQuorum stops a majority of floor control, and nothing else.
	NoQuorum
	// AudioOnly leaves the media nodes no worse than Tolerated, but may cut them off from floor control.
	AudioOnly
	// AnyPath leaves some path for the teacher's audio, which clients may take 3 s to find.
	AnyPath
	// Outage may leave no path.
	Outage
)

var impactNames = []string{"tolerated", "no-quorum", "audio-only", "any-path", "outage"}

func (i Impact) MarshalText() ([]byte, error) { return []byte(impactNames[i]), nil }

func (i *Impact) UnmarshalText(text []byte) error {
	index := slices.Index(impactNames, string(text))
	if index < 0 {
		return fmt.Errorf("impact is %q: expected one of %v", text, impactNames)
	}
	*i = Impact(index)
	return nil
}

// UnixSeconds is a wall-clock time, which another machine can write with `date +%s.%N`.
type UnixSeconds float64

// ReadUnixSeconds returns the current wall-clock time.
func ReadUnixSeconds() UnixSeconds { return UnixSeconds(time.Now().UnixMicro()) / 1e6 }

// GetOffset returns the time since origin.
func (s UnixSeconds) GetOffset(origin time.Time) Time {
	return time.UnixMicro(int64(s * 1e6)).Sub(origin)
}

// Fault is one injected fault.
type Fault struct {
	Name    string   `json:"name"`
	Targets []string `json:"targets"`
	Impact  Impact   `json:"impact"`
	// The injection begins at Start and is complete within 500 ms. The repair begins at Repair, and all nodes are ready at End.
	Start  UnixSeconds `json:"start"`
	Repair UnixSeconds `json:"repair"`
	End    UnixSeconds `json:"end"`
	// StallDelay is the measured time from Start until the last disk has stalled, or 0.
	StallDelay time.Duration `json:"-"`
}
