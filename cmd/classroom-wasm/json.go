//go:build wasip1

package main

import (
	"strconv"
	"unsafe"
)

// jsonWriter builds one JSON object. It replaces encoding/json, whose reflection would add to every
// phone's download (journal/browser-carrier.md). Each method takes the member's key, or "" for an
// array element.
type jsonWriter struct {
	data []byte
}

// writer is reused for every event, so that emitting does not allocate.
var writer jsonWriter

// beginEvent discards the previous event and opens an object with the member "type".
func beginEvent(eventType string) *jsonWriter {
	writer.data = append(writer.data[:0], '{')
	writer.writeString("type", eventType)
	return &writer
}

// emitEvent closes the object and passes it to the host.
func (w *jsonWriter) emitEvent() {
	w.endObject()
	emit(unsafe.SliceData(w.data), uint32(len(w.data)))
}

// emitFrameEvent closes the object and passes it to the host with payload.
func (w *jsonWriter) emitFrameEvent(payload []byte) {
	w.endObject()
	emitFrame(unsafe.SliceData(w.data), uint32(len(w.data)), unsafe.SliceData(payload), uint32(len(payload)))
}

// writeKey writes a separator if a value precedes, and key, which needs no escaping.
func (w *jsonWriter) writeKey(key string) {
	if last := w.data[len(w.data)-1]; last != '{' && last != '[' {
		w.data = append(w.data, ',')
	}
	if key != "" {
		w.data = append(append(append(w.data, '"'), key...), '"', ':')
	}
}

func (w *jsonWriter) beginObject(key string) {
	w.writeKey(key)
	w.data = append(w.data, '{')
}

func (w *jsonWriter) beginArray(key string) {
	w.writeKey(key)
	w.data = append(w.data, '[')
}

func (w *jsonWriter) endObject() { w.data = append(w.data, '}') }

func (w *jsonWriter) endArray() { w.data = append(w.data, ']') }

func (w *jsonWriter) writeInt(key string, value int64) {
	w.writeKey(key)
	w.data = strconv.AppendInt(w.data, value, 10)
}

// writeDecimal writes value to six decimal places.
func (w *jsonWriter) writeDecimal(key string, value float64) {
	w.writeInt(key, int64(value*1e6+0.5))
	w.data = append(w.data, "e-6"...)
}

func (w *jsonWriter) writeBool(key string, value bool) {
	w.writeKey(key)
	w.data = strconv.AppendBool(w.data, value)
}

// writeString escapes what RFC 8259 requires. The host's decoder replaces invalid UTF-8.
func (w *jsonWriter) writeString(key, value string) {
	const hexDigits = "0123456789abcdef"
	w.writeKey(key)
	w.data = append(w.data, '"')
	for _, char := range []byte(value) {
		if char < ' ' || char == '"' || char == '\\' {
			w.data = append(w.data, '\\', 'u', '0', '0', hexDigits[char>>4], hexDigits[char&0x0f])
		} else {
			w.data = append(w.data, char)
		}
	}
	w.data = append(w.data, '"')
}
