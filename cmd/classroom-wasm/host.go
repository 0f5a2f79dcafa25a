//go:build wasip1

package main

import (
	"unsafe"

	"zuhra.academy/classroom/internal/link"
)

//go:wasmimport classroom dial
func dial(node uint32) (conn uint32)

//go:wasmimport classroom isAnswered
func isAnswered(conn uint32) bool

//go:wasmimport classroom send
func send(conn uint32, datagram *byte, size uint32)

//go:wasmimport classroom close
func closeConnection(conn uint32)

// emit passes a SessionEvent (web/src/shared/types.ts) as JSON.
//
//go:wasmimport classroom emit
func emit(json *byte, size uint32)

// emitFrame passes an "audio", "video" or "slide" event, and its payload apart from the JSON.
//
//go:wasmimport classroom emitFrame
func emitFrame(json *byte, size uint32, payload *byte, payloadSize uint32)

// setError passes the cause of the current call's failure.
//
//go:wasmimport classroom setError
func setError(message string)

// network implements link.Network on the host's peer connections.
type network struct{}

// Dial ignores the route, because the host's ticket already names the class.
func (n *network) Dial(target link.Address, _ link.ClassRoute) link.ConnID {
	return link.ConnID(dial(uint32(target.Node)))
}

func (n *network) IsAnswered(conn link.ConnID) bool { return isAnswered(uint32(conn)) }

func (n *network) Send(conn link.ConnID, datagrams [][]byte) {
	for _, datagram := range datagrams {
		send(uint32(conn), unsafe.SliceData(datagram), uint32(len(datagram)))
	}
}

func (n *network) Close(conn link.ConnID) { closeConnection(uint32(conn)) }
