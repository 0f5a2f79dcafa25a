//go:build !linux

package icetcp

import "syscall"

// limitUnsentBytes does nothing here, so the kernel's send buffer bounds the backlog.
func limitUnsentBytes(string, string, syscall.RawConn) error { return nil }

// writeWithoutBlocking writes nothing here, so every message is queued.
func writeWithoutBlocking(syscall.RawConn, []byte) int { return 0 }
