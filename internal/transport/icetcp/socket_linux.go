package icetcp

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes keeps a slow connection's backlog in the stream's queue, where it can be dropped.
// Accepted sockets inherit the option.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	return errors.Join(err, optionErr)
}

// writeWithoutBlocking returns the number of bytes written. After an error that is 0, and the next write reports it.
func writeWithoutBlocking(socket syscall.RawConn, data []byte) (size int) {
	_ = socket.Write(func(descriptor uintptr) bool {
		size, _ = unix.Write(int(descriptor), data)
		return true
	})
	return max(size, 0)
}
