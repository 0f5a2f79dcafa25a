package client

// PublishScreen is PublishVideo for the teacher's shared screen, which takes the camera's layers. Frames
// of the screen, and the teacher's audio while it is shared, arrive with Frame.IsScreen.
//
// While the picture does not change, publish an empty payload on each layer every 200 ms, and the bytes of
// its last keyframe again every 3 s. Viewers who have the picture then get only empty frames. The share ends
// with the next call of PublishVideo, or after 2 s without a frame.
func (c *Client) PublishScreen(input VideoInput) (sent bool, err error) {
	return callForValue(c, func(now Instant) bool {
		_, _, sent := c.participant.PublishScreen(now, input)
		return sent
	})
}
