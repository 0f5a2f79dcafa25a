package bitstream

import "testing"

func TestEveryParameterSetReachesTheDecoder(t *testing.T) {
	// The IDs 0, 1 and 255 have the codes 1, 010 and 00000000100000000.
	const sps0, sps1 = "\x67\x42\xe0\x1f\x80", "\x67\x42\xe0\x1f\x40"
	const pps0, pps1, changedPPS1, pps255 = "\x68\x80", "\x68\x40", "\x68\x41", "\x68\x00\x80\x01"
	const idr, nonReference = "\x65\x80", "\x01\x80"
	var normalizer H264Normalizer
	for index, step := range []struct {
		input, expected string
		isDiscardable   bool
	}{
		{joinUnits(sps0, pps0, pps1, idr), joinUnits(sps0, pps1, pps0, idr), false},
		{joinUnits(pps1, nonReference), joinUnits(nonReference), true},
		{joinUnits(changedPPS1, nonReference), joinUnits(changedPPS1, pps0, nonReference), false},
		{joinUnits(pps255), "", false},
		{joinUnits(nonReference), joinUnits(pps255, changedPPS1, pps0, nonReference), false},
		{joinUnits(nonReference), joinUnits(nonReference), true},
		{joinUnits(sps1, pps0, idr), joinUnits(sps1, sps0, pps0, pps255, changedPPS1, idr), false},
	} {
		frame, _ := normalizer.NormalizeFrame([]byte(step.input))
		if string(frame.Payload) != step.expected || frame.Discardable != step.isDiscardable {
			t.Errorf("step %d: the payload is %q and Discardable is %t, expected %q and %t", index, frame.Payload, frame.Discardable,
				step.expected, step.isDiscardable)
		}
	}
}
