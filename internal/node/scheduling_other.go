//go:build !linux

package node

import (
	"errors"
	"time"
)

func setTimeSlice(time.Duration) error { return errors.ErrUnsupported }

func setTimerSlack(time.Duration) error { return errors.ErrUnsupported }
