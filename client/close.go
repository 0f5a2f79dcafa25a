package client

import (
	"context"
	"time"
)

// sealTimeout outlasts nearly all bursts of loss.
const sealTimeout, sealPollInterval = time.Second, 5 * time.Millisecond

func (c *Client) deliverSeal() {
	err := c.callParticipant(context.Background(), func(now Instant) { c.participant.BeginClose(now) })
	for deadline := time.Now().Add(sealTimeout); err == nil && time.Now().Before(deadline); time.Sleep(sealPollInterval) {
		var isDelivered bool
		isDelivered, err = callForValue(c, func(now Instant) bool { return c.participant.IsSealDelivered(now) })
		if isDelivered {
			return
		}
	}
}
