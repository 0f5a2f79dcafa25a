//go:build !linux

package bridge

import "syscall"

// readSendQueue reports an empty queue here, so video waits only until its events are written.
func readSendQueue(syscall.RawConn) (acknowledgedSize, pendingSize uint64, err error) {
	return 0, 0, nil
}
