//go:build !linux

package mesh

import "net"

func useRawIO(connection net.Conn) net.Conn { return connection }

func hasPeerClosed(net.Conn) bool { return false }

// isRetransmitting assumes that the path has failed, because only Linux reports TCP's state.
func isRetransmitting(net.Conn) bool { return true }
