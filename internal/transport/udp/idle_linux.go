//go:build !portableudp

package udp

import (
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/timeline"
)

// parkDelay is the time without a packet after which a Poller with a WakeInterval waits in the runtime's
// poller. A raw wait keeps its processor, so the runtime interrupts it every 10 ms.
const parkDelay = time.Second

func (p *epollPoller) isIdle() bool {
	return p.options.WakeInterval > 0 && Now().Sub(p.receivedAt) > parkDelay
}

// parkUntilEvents is waitForEvents for an idle Poller.
func (p *epollPoller) parkUntilEvents(deadline timeline.Instant) (eventCount int, err error) {
	if p.parkFile == nil {
		duplicate, err := unix.FcntlInt(uintptr(p.epollFD), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			// The process is out of descriptors, which the sockets report.
			return p.waitForEvents(getTimeout(p.moderateWakeUp(deadline)))
		}
		// The runtime watches only a descriptor that does not block. An epoll instance ignores the flag.
		_ = unix.SetNonblock(duplicate, true)
		p.parkFile = os.NewFile(uintptr(duplicate), "epoll")
	}
	descriptor, err := p.parkFile.SyscallConn()
	if err == nil {
		err = p.parkFile.SetReadDeadline(time.Now().Add(max(getTimeout(deadline), time.Microsecond)))
	}
	if err != nil {
		return 0, err
	}
	readEvents := func(fd uintptr) bool {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&p.events[0])), maxEventCount, 0, 0, 0)
		if errno == 0 {
			eventCount = int(count)
		}
		return eventCount > 0
	}
	// The only error is the deadline, which may have passed before the first read.
	if descriptor.Read(readEvents) != nil {
		readEvents(uintptr(p.epollFD))
	}
	return eventCount, nil
}

// stopParking keeps the packets of a busy Poller from waking the runtime's poller.
func (p *epollPoller) stopParking() {
	if p.parkFile != nil {
		_ = p.parkFile.Close()
		p.parkFile = nil
		// This thread was the one that watched the timers of idle processors. Unlike yieldLocally, Gosched wakes a successor.
		runtime.Gosched()
	}
}
