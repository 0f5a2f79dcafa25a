package scenario

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
)

// TraceFile is a recorded capacity. A scenario names it by its path, relative to the working directory.
type TraceFile struct {
	Path  string
	Trace *netem.CapacityTrace `json:"-"`
}

// UnmarshalText loads the trace at the path text.
func (f *TraceFile) UnmarshalText(text []byte) (err error) {
	f.Path = string(text)
	f.Trace, err = netem.LoadCapacityTrace(f.Path)
	return err
}

// MarshalText returns the path.
func (f *TraceFile) MarshalText() ([]byte, error) { return []byte(f.Path), nil }

// setTraceOffsets starts the client at a point of its traces that depends on its seed. Both directions get the same
// point, because their stalls were recorded together.
func (c *Client) setTraceOffsets(profile *netem.Profile) {
	if trace := cmp.Or(profile.Down.Trace, profile.Up.Trace); trace != nil {
		offset := time.Duration(c.LinkSeed % uint64(trace.GetDuration())).Truncate(time.Millisecond)
		profile.Up.TraceOffset, profile.Down.TraceOffset = offset, offset
	}
}
