package client

import (
	"context"
	"time"
)

// sealTimeout outlasts nearly all bursts of loss.
const sealTimeout, sealPollInterval = time.Second, 5 * time.Millisecond

func (c *Client) deliverSeal() {
	err := c.callParticipant(context.Background(), c.participant.BeginClose)
	for deadline := time.Now().Add(sealTimeout); err == nil && time.Now().Before(deadline); time.Sleep(sealPollInterval) {
		var isDelivered bool
		if isDelivered, err = callForValue(c, c.participant.IsSealDelivered); isDelivered {
			return
		}
	}
}
