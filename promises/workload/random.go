package workload

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"time"
)

// generator is the source of random decisions of one goroutine.
type generator struct{ *rand.Rand }

func newGenerator(seed uint64, name string) generator {
	return generator{rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(name)))))}
}

func (g generator) drawPercent(percent int) bool { return g.IntN(100) < percent }

func (g generator) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(g.Int64N(int64(maximum-minimum)))
}

// sleepBetween is sleepFor with a random duration.
func (g generator) sleepBetween(ctx context.Context, minimum, maximum time.Duration) bool {
	return sleepFor(ctx, g.drawDuration(minimum, maximum))
}

// sleepFor waits for duration or the end of ctx, and reports whether ctx is still active.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
