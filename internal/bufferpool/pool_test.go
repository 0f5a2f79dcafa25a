package bufferpool

import "testing"

func TestPoolReusesReleasedBuffersUpToItsLimit(t *testing.T) {
	for size, expectedCount := range map[int]int{1: 8, 129: 8, 1 << maxExponent: maxFreeSize >> maxExponent, 1<<maxExponent + 1: 0} {
		var pool Pool
		released := map[*byte][]byte{}
		for range 8 {
			buffer := pool.TakeBuffer(size)
			released[&buffer[0]] = buffer
		}
		for _, buffer := range released {
			pool.ReleaseBuffer(buffer[:0])
		}
		reusedCount := 0
		for range 16 {
			buffer := pool.TakeBuffer(size)
			if len(buffer) != size {
				t.Fatalf("the buffer has %d bytes, expected %d", len(buffer), size)
			}
			if released[&buffer[0]] != nil {
				reusedCount++
			}
		}
		if reusedCount != expectedCount {
			t.Errorf("size %d: %d buffers were reused, expected %d", size, reusedCount, expectedCount)
		}
	}
}
