package transport

import "time"

// A send checks the device's address once its connection has been silent for sourceCheckInterval, and at most that often.
const sourceCheckInterval = 30 * time.Millisecond

// followSourceAddress precedes a send on c. A connected socket keeps its source address, although the device may have lost it.
func (e *Endpoint) followSourceAddress(c *connection) {
	now := e.loop.now
	if c.kind != kindDialed || now < e.sourceCheckAt || now.Sub(c.lastReceived) < sourceCheckInterval {
		return
	}
	e.sourceCheckAt = now.Add(sourceCheckInterval)
	if source := e.config.FindSourceAddress(c.remote); source.IsValid() && source != c.source {
		// A connection that keeps its old socket times out, and its owner dials again.
		_ = e.Rebind()
	}
}
