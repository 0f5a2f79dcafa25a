package view

import "strconv"

// Writer builds one JSON object at a time in a reused buffer. It replaces encoding/json, whose
// reflection would add to every phone's download (journal/decisions/browser-carrier.md). Each method takes the
// member's key, or "" for an array element.
type Writer struct {
	data []byte
}

// BeginEvent discards the previous event and opens an object with the member "type".
func (w *Writer) BeginEvent(eventType string) *Writer {
	w.data = append(w.data[:0], '{')
	w.WriteString("type", eventType)
	return w
}

// EndEvent closes the object and returns it. The result is valid until the next BeginEvent.
func (w *Writer) EndEvent() []byte {
	w.EndObject()
	return w.data
}

// writeKey writes a separator if a value precedes, and key, which needs no escaping.
func (w *Writer) writeKey(key string) {
	if last := w.data[len(w.data)-1]; last != '{' && last != '[' {
		w.data = append(w.data, ',')
	}
	if key != "" {
		w.data = append(append(append(w.data, '"'), key...), '"', ':')
	}
}

// BeginObject opens an object.
func (w *Writer) BeginObject(key string) {
	w.writeKey(key)
	w.data = append(w.data, '{')
}

// BeginArray opens an array.
func (w *Writer) BeginArray(key string) {
	w.writeKey(key)
	w.data = append(w.data, '[')
}

// EndObject closes the innermost object.
func (w *Writer) EndObject() { w.data = append(w.data, '}') }

// EndArray closes the innermost array.
func (w *Writer) EndArray() { w.data = append(w.data, ']') }

// WriteInt writes value.
func (w *Writer) WriteInt(key string, value int64) {
	w.writeKey(key)
	w.data = strconv.AppendInt(w.data, value, 10)
}

// WriteDecimal writes value to six decimal places.
func (w *Writer) WriteDecimal(key string, value float64) {
	w.WriteInt(key, int64(value*1e6+0.5))
	w.data = append(w.data, "e-6"...)
}

// WriteBool writes value.
func (w *Writer) WriteBool(key string, value bool) {
	w.writeKey(key)
	w.data = strconv.AppendBool(w.data, value)
}

// WriteString escapes what RFC 8259 requires. The host's decoder replaces invalid UTF-8.
func (w *Writer) WriteString(key, value string) {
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
