//go:build !linux

package node

import (
	"errors"
	"time"
)

func setTimeSlice(time.Duration) error { return errors.ErrUnsupported }

func getCPUTime() (total time.Duration, isKnown bool) { return 0, false }
