package netem

import (
	"testing"
	"time"
)

// newTestBottleneck passes a packet of 1,500 bytes every 10 ms, from 1 s until 3 s, and holds five of them.
func newTestBottleneck(isPolicer bool) *Bottleneck {
	return NewBottleneck(BottleneckConfig{
		BitsPerSecond: 1_200_000, QueueDepth: 55 * time.Millisecond, Policer: isPolicer,
		Start: time.Second, CountStart: 2 * time.Second, End: 3 * time.Second,
	})
}

func TestPathsShareTheirBottleneck(t *testing.T) {
	for _, isPolicer := range []bool{false, true} {
		shared := newTestBottleneck(isPolicer)
		paths := [2]*Path{NewPath(Params{}, 1), NewPath(Params{}, 2)}
		paths[0].SetBottleneck(shared)
		paths[1].SetBottleneck(shared)
		for second := range 4 {
			now, isCapped := time.Duration(second)*time.Second, second == 1 || second == 2
			for index := range 8 {
				expected := Delivery{Count: 1, Arrivals: [2]time.Duration{now}}
				if isCapped && index >= 5 {
					expected = Delivery{}
				} else if isCapped && !isPolicer {
					expected.Arrivals[0] += time.Duration(index+1) * 10 * time.Millisecond
				}
				delivery := paths[index%2].Send(now, 1500-HeaderSize)
				delivery.Arrivals[0] = delivery.Arrivals[0].Round(time.Microsecond)
				if delivery != expected {
					t.Errorf("policer %v, packet %d at %v: %+v, expected %+v", isPolicer, index, now, delivery, expected)
				}
			}
		}
		if offeredBytes, capacityBytes := shared.GetLoad(); offeredBytes != 8*1500 || capacityBytes != 150_000 {
			t.Errorf("%d bytes were offered and %d could pass, expected 12000 and 150000", offeredBytes, capacityBytes)
		}
		if stats := paths[1].GetStats(); stats.SentPackets != 16 || stats.QueueDrops != 4 {
			t.Errorf("the second path's counters are %+v, expected 16 packets and 4 drops", stats)
		}
	}
}

func TestEgressQueueDelaysNoOtherServer(t *testing.T) {
	path := NewPath(Params{BitsPerSecond: 12_000_000}, 1)
	var last Delivery
	for range 5 {
		last = Route{Egress: newTestBottleneck(false), Path: path}.Send(time.Second, 1500-HeaderSize)
	}
	if other := (Route{Path: path}).Send(time.Second, 100); other.Arrivals[0] != time.Second || last.Arrivals[0] < 1010*time.Millisecond {
		t.Errorf("the capped server's packet arrives at %v, and the other's at %v", last.Arrivals[0], other.Arrivals[0])
	}
}
