package bridge

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// readSendQueue returns the number of written bytes that the peer has and has not acknowledged. An acknowledgment during the call
// can make their sum too high, but never too low.
func readSendQueue(socket syscall.RawConn) (acknowledgedSize, pendingSize uint64, err error) {
	var queueSize int
	var info *unix.TCPInfo
	var queueErr, infoErr error
	err = socket.Control(func(descriptor uintptr) {
		queueSize, queueErr = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		info, infoErr = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err := errors.Join(err, queueErr, infoErr); err != nil {
		return 0, 0, err
	}
	return info.Bytes_acked, uint64(queueSize), nil
}
