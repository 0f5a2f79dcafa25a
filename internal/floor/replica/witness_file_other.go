//go:build !linux

package replica

import "errors"

func openWitness(string) (*fileWitness, error) { return nil, errors.ErrUnsupported }
