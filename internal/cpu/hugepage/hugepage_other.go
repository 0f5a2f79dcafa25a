//go:build !linux

package hugepage

import "errors"

// AdviseHeap is not supported on this system.
func AdviseHeap(int) error { return errors.ErrUnsupported }
