package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

const (
	stormDuration = 2 * time.Second
	// stormBatchCount is what 16 relay workers send, one batch every 5 ms each.
	stormBatchCount = 16 * int(stormDuration/(5*time.Millisecond))
	stormClassSize  = 30_000
	// stormTimeout stands for the latency of a hand that is never answered.
	stormTimeout = 10 * time.Second
)

func encodeStorm(handCount int, session uint64) (batches [][]byte) {
	for batchIndex := range stormBatchCount {
		var batch floor.Batch
		for i := handCount * batchIndex / stormBatchCount; i < handCount*(batchIndex+1)/stormBatchCount; i++ {
			student := link.Identity{
				Class: singleCoreRoute, Role: link.RoleStudent, User: class.UserID(fmt.Sprint("student", i)), Name: "Student",
				Session: session,
			}
			student.Class.ID += class.ID(i / stormClassSize)
			batch.Commands = append(batch.Commands,
				floor.NewCommand(&student, &class.Request{Sequence: uint32(i + 1), Kind: class.RequestRaiseHand}))
		}
		batches = append(batches, floor.EncodeMessage(floor.MessageProposal, 0, &batch))
	}
	return batches
}

// BenchmarkStormSize finds the storm that one shard cannot absorb: hands spread over 2 s, in classes of
// 30,000. A hand's latency counts from its planned time, so a late sender hides nothing.
func BenchmarkStormSize(b *testing.B) {
	for _, handCount := range []int{12_000, 120_000, 240_000, 360_000, 480_000, 720_000} {
		b.Run(fmt.Sprint(handCount), func(b *testing.B) {
			c := newServerCluster(b, 0)
			c.startServers(1, 2, 3)
			c.drawStroke(1)
			mesh := serverMesh{c, link.Address{Node: singleCoreRoute.Cores[0]}}
			var worst time.Duration
			for session := uint64(1); b.Loop(); session++ {
				batches, latencies := encodeStorm(handCount, session), slices.Repeat([]time.Duration{stormTimeout}, handCount)
				leader, start := link.Address{Node: c.servers[1].GetStatus()[0].Leader}, time.Now()
				go func() {
					for index, batch := range batches {
						time.Sleep(time.Until(start.Add(stormDuration * time.Duration(index) / time.Duration(stormBatchCount))))
						mesh.Send(leader, batch)
					}
				}()
				timeout := time.After(stormTimeout)
				for answerCount := 0; answerCount < handCount; {
					select {
					case received := <-c.inbox:
						for _, result := range c.decodeReply(received.data).Results {
							if index := int(result.Key.Sequence - 1); result.Answer != nil &&
								result.Answer.Outcome == class.OutcomeAccepted {
								latencies[index] = time.Since(start) - stormDuration*time.Duration(index)/time.Duration(handCount)
								answerCount++
							}
						}
					case <-timeout:
						answerCount = handCount
					}
				}
				slices.Sort(latencies)
				worst = max(worst, latencies[handCount*99/100])
			}
			b.ReportMetric(worst.Seconds()*1000, "p99-ms")
		})
	}
}
