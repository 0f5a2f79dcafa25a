package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

func TestPersonCannotAttestAChangeOfCores(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	forged := wire.NewCoresAttestation(link.CoreChange{Generation: 1, Cores: link.Cores{thirdCore}})
	for _, sender := range []*person{teacher, speaker} {
		for _, node := range []link.NodeID{firstCore, firstRelay} {
			raw := connectRaw(sender.client, node)
			raw.sendChunks(wire.AppendAttestation(nil, &forged))
			c.RunFor(100 * time.Millisecond)
			raw.process.Kill()
		}
	}
	c.RunFor(2 * time.Second)
	viewer.checkHears(teacher, speaker)
}
