//go:build amd64 || arm64

package prefetch

// loadLines prefetches the line at start, and those that follow it below end.
func loadLines(start, end uintptr)
