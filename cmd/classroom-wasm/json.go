//go:build wasip1

package main

import (
	"unsafe"

	"zuhra.academy/classroom/internal/view"
)

// writer is reused for every event, so that emitting does not allocate.
var writer view.Writer

func beginEvent(eventType string) *view.Writer { return writer.BeginEvent(eventType) }

// emitEvent passes a JSON object to the host.
func emitEvent(event []byte) { emit(unsafe.SliceData(event), uint32(len(event))) }

// emitFrameEvent passes a JSON object to the host with payload.
func emitFrameEvent(event, payload []byte) {
	emitFrame(unsafe.SliceData(event), uint32(len(event)), unsafe.SliceData(payload), uint32(len(payload)))
}
