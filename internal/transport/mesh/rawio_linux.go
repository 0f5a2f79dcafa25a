package mesh

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawConn reads and writes with raw system calls, and still waits in the runtime's poller. In an idle
// process, each ordinary system call wakes the runtime's monitor thread (journal/decisions/wake-ups.md).
type rawConn struct {
	net.Conn
	descriptor syscall.RawConn
}

func useRawIO(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if descriptor, err := tcp.SyscallConn(); err == nil {
			return &rawConn{connection, descriptor}
		}
	}
	return connection
}

func (c *rawConn) Read(buffer []byte) (int, error) {
	size, err := transferBytes(c.descriptor.Read, unix.SYS_READ, buffer)
	if size == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return size, err
}

func (c *rawConn) Write(buffer []byte) (writtenSize int, err error) {
	for writtenSize < len(buffer) {
		size, err := transferBytes(c.descriptor.Write, unix.SYS_WRITE, buffer[writtenSize:])
		if err != nil {
			return writtenSize, err
		}
		writtenSize += size
	}
	return writtenSize, nil
}

// transferBytes makes the system call trap, and lets wait repeat it while it would block.
func transferBytes(wait func(func(fd uintptr) bool) error, trap uintptr, buffer []byte) (int, error) {
	var (
		size  uintptr
		errno unix.Errno
	)
	err := wait(func(fd uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR; {
			size, _, errno = unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		}
		return errno != unix.EAGAIN
	})
	if err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, os.NewSyscallError("transfer on control connection", errno)
	}
	return int(size), nil
}

// hasPeerClosed reports whether the peer has closed or reset connection, even if unread bytes precede that.
func hasPeerClosed(connection net.Conn) (isClosed bool) {
	if raw, isRaw := useRawIO(connection).(*rawConn); isRaw {
		_ = raw.descriptor.Control(func(fd uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			isClosed = readyCount > 0
		})
	}
	return isClosed
}

// isRetransmitting reports whether TCP's retransmission timer has expired since the last acknowledgement, or connection is closed.
func isRetransmitting(connection net.Conn) bool {
	hasTimedOut := true
	if raw, isRaw := useRawIO(connection).(*rawConn); isRaw {
		_ = raw.descriptor.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			hasTimedOut = err != nil || info.Retransmits > 0
		})
	}
	return hasTimedOut
}
