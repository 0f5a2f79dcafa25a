package bridge

import (
	"bytes"
	"slices"
)

// minCachedBoardSize is the size below which encoding the shown page for each new event stream takes about a millisecond.
const minCachedBoardSize = 128 << 10

// boardCache holds a feed's last "board" message and the "draw" messages since, which together give the shown page. New event
// streams share it, so no request makes the feed encode a large page while the other viewers' video waits. A "boardChange"
// empties it until the next stream has encoded the page.
type boardCache struct{ messages []byte }

func (c *boardCache) addMessage(message []byte) {
	switch {
	case bytes.HasPrefix(message, []byte(`data: {"type":"board"`)):
		c.messages = slices.Clip(message)
	case bytes.HasPrefix(message, []byte(`data: {"type":"boardChange"`)):
		c.messages = nil
	case c.messages != nil && bytes.HasPrefix(message, []byte(`data: {"type":"draw"`)):
		c.messages = append(c.messages, message...)
	}
}
