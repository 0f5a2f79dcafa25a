package scenario

import (
	"time"

	"zuhra.academy/classroom/internal/netem"
)

// LinkParams replaces some parameters of one direction of a link. netem.Params defines them.
type LinkParams struct {
	Delay         *time.Duration `yaml:"delay"`
	Jitter        *time.Duration `yaml:"jitter"`
	ReorderRate   *float64       `yaml:"reorder"`
	DuplicateRate *float64       `yaml:"duplicate"`
	LossRate      *float64       `yaml:"loss"`
	BurstLossRate *float64       `yaml:"burst_loss"`
	BurstDuration *time.Duration `yaml:"burst_duration"`
	BitsPerSecond *int64         `yaml:"cap"`
	QueueDepth    *time.Duration `yaml:"queue"`
	Policer       *bool          `yaml:"policer"`
	MTU           *int           `yaml:"mtu"`
	Outage        *bool          `yaml:"outage"`
}

// ApplyTo replaces the parameters that are set in l.
func (l *LinkParams) ApplyTo(params *netem.Params) {
	replaceValue(&params.Delay, l.Delay)
	replaceValue(&params.Jitter, l.Jitter)
	replaceValue(&params.ReorderRate, l.ReorderRate)
	replaceValue(&params.DuplicateRate, l.DuplicateRate)
	replaceValue(&params.LossRate, l.LossRate)
	replaceValue(&params.BurstLossRate, l.BurstLossRate)
	replaceValue(&params.BurstDuration, l.BurstDuration)
	replaceValue(&params.BitsPerSecond, l.BitsPerSecond)
	replaceValue(&params.QueueDepth, l.QueueDepth)
	replaceValue(&params.Policer, l.Policer)
	replaceValue(&params.MTU, l.MTU)
	replaceValue(&params.Outage, l.Outage)
}

func replaceValue[T any](target, replacement *T) {
	if replacement != nil {
		*target = *replacement
	}
}

func (v *validator) validateLinkParams(path string, l *LinkParams) {
	var params netem.Params
	l.ApplyTo(&params)
	if err := params.Validate(); err != nil {
		v.reject(path, "%v", err)
	}
}
