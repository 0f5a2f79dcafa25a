package cluster

import "testing"

func TestBlocksOutsideTheEphemeralRangeComeFirst(t *testing.T) {
	const firstEphemeral, lastEphemeral = 16384, 32767
	starts := listBlockStarts(firstEphemeral, lastEphemeral)
	if len(starts) != portBlockCount {
		t.Fatalf("block count = %d, expected %d", len(starts), portBlockCount)
	}
	for index, start := range starts {
		if isOutside := start+portBlockSize <= firstEphemeral; isOutside != (index < (firstEphemeral-firstPort)/portBlockSize) {
			t.Fatalf("block %d starts at port %d", index, start)
		}
	}
}
