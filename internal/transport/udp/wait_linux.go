//go:build !portableudp

package udp

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/timeline"
)

// maxRawWait bounds a wait that keeps its processor. The runtime interrupts one with a signal when it
// needs the processor, so this matters only with GODEBUG=asyncpreemptoff=1.
const maxRawWait = 50 * time.Millisecond

// After idleIntervalCount wake intervals without an event, a Poller wakes for the next one at once.
const idleIntervalCount = 8

// moderateWakeUp sleeps until the first multiple of WakeInterval after the previous Poll, without
// watching the sockets, and returns the deadline for the wait that follows.
func (p *epollPoller) moderateWakeUp(deadline timeline.Instant) timeline.Instant {
	// The runtime preempts a goroutine that has not been rescheduled for 10 ms, which costs a signal and the
	// wake-up of another thread (journal/decisions/wake-ups.md).
	yieldLocally()
	now, interval := Now(), timeline.Instant(p.options.WakeInterval/time.Microsecond)
	if p.hasBacklog || deadline <= now {
		return now
	}
	if now-p.activeAt > idleIntervalCount*interval {
		p.watchBusySocket()
		return (min(deadline, now.Add(maxRawWait)) + interval - 1) / interval * interval
	}
	for next := (p.polledAt/interval + 1) * interval; now < next; {
		timespec := unix.NsecToTimespec(int64(next.Sub(now)))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
		now = Now()
		p.wakeDelayMicroseconds.Add(uint64(max(now-next, 0)))
	}
	return now
}

// markBusySocket takes a listening socket that has filled a batch out of the epoll set. The kernel otherwise calls epoll
// for each message that the socket sends or receives, although a moderated Poller does not wait for them.
func (p *epollPoller) markBusySocket(id SocketID, s *socket) {
	if p.options.WakeInterval > 0 && p.busySocket == 0 && !s.isConnected && unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_DEL, s.fd, nil) == nil {
		p.busySocket = id
	}
}

func (p *epollPoller) readBusySocket(id SocketID, receive func(*Packet)) {
	if s := p.sockets[id]; s != nil {
		packetCount := p.receivedPackets.Load()
		if p.readSocket(id, s, receive); p.receivedPackets.Load() != packetCount {
			p.activeAt, p.receivedAt = p.polledAt, p.polledAt
		}
	}
}

// watchBusySocket precedes each wait for events. If the kernel refuses, the socket is read after the wait, and tried again.
func (p *epollPoller) watchBusySocket() {
	s := p.sockets[p.busySocket]
	if s == nil || p.watchSocket(p.busySocket, s) == nil {
		p.busySocket = 0
	}
}

func (p *epollPoller) watchSocket(id SocketID, s *socket) error {
	return unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(id)})
}

// waitForEvents uses calls with nanosecond timeouts; epoll_wait's are in milliseconds.
func (p *epollPoller) waitForEvents(timeout time.Duration) (int, error) {
	timespec := unix.NsecToTimespec(int64(timeout))
	// epoll_pwait2 takes 64-bit fields, which unix.Timespec lacks on 32-bit systems.
	if !p.lacksPwait2 && unsafe.Sizeof(timespec) == 16 {
		var (
			count uintptr
			errno unix.Errno
		)
		if p.options.WakeInterval > 0 {
			// After the runtime's monitor has taken a processor from a blocked system call, it polls every
			// 20 µs for a while. A raw call saves those 3,000 wake-ups a second.
			count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.epollFD),
				uintptr(unsafe.Pointer(&p.events[0])), maxEventCount, uintptr(unsafe.Pointer(&timespec)), 0, 0)
		} else {
			count, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.epollFD),
				uintptr(unsafe.Pointer(&p.events[0])), maxEventCount, uintptr(unsafe.Pointer(&timespec)), 0, 0)
		}
		if errno == 0 {
			return int(count), nil
		}
		if errno != unix.ENOSYS && errno != unix.EPERM {
			return 0, errno
		}
		p.lacksPwait2 = true
	}
	descriptors := [1]unix.PollFd{{Fd: int32(p.epollFD), Events: unix.POLLIN}}
	if count, err := unix.Ppoll(descriptors[:], &timespec, nil); count <= 0 {
		return 0, err
	}
	return unix.EpollWait(p.epollFD, p.events[:], 0)
}
