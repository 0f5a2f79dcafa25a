//go:build !linux

package volatile

import "errors"

// Open needs Linux.
func Open(string) (*File, error) { return nil, errors.ErrUnsupported }
