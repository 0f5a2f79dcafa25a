package node

import (
	"crypto/tls"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

var errAbandonedHandshake = errors.New("the client has closed its connection")

// refuseAbandonedHandshake is a tls.Config.GetConfigForClient that changes no setting. A gateway that lacks CPU time reads a
// ClientHello only after its client has timed out, and the key exchange for it would make the next client time out too.
func refuseAbandonedHandshake(hello *tls.ClientHelloInfo) (_ *tls.Config, refusal error) {
	conn, hasSocket := hello.Conn.(syscall.Conn)
	if !hasSocket {
		return nil, nil
	}
	socket, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	err = socket.Control(func(descriptor uintptr) {
		size, _, readErr := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		if readErr == nil && size == 0 || errors.Is(readErr, unix.ECONNRESET) {
			refusal = errAbandonedHandshake
		}
	})
	return nil, errors.Join(refusal, err)
}
