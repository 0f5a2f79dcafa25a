//go:build !linux

package hugepage

import "errors"

// AdviseHeap is not supported on this system.
func AdviseHeap(int) (Heap, error) { return Heap{}, errors.ErrUnsupported }

// Heap is empty on this system.
type Heap struct{}

// MapPages has nothing to map on this system.
func (*Heap) MapPages(uint64) error { return nil }
