//go:build !linux

package mesh

import "net"

func useRawIO(connection net.Conn) net.Conn { return connection }

func hasPeerClosed(net.Conn) bool { return false }
