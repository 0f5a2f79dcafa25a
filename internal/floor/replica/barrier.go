package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// BarrierTimeout bounds a backup's wait for the writes that were acknowledged before it.
	BarrierTimeout      = 10 * time.Second
	barrierPollInterval = 50 * time.Millisecond
)

// readBarrier is a replica's newest answer to Raft's ReadIndex: every write that was acknowledged before the node's barrier with
// that number has at most index.
type readBarrier struct{ number, index uint64 }

func (b *readBarrier) recordReads(incarnation uint64, reads []raft.ReadState) {
	for _, read := range reads {
		var request [3]uint64
		_, err := binary.Decode(read.RequestCtx, binary.BigEndian, &request)
		if err == nil && request[0] == incarnation && request[1] > b.number {
			*b = readBarrier{number: request[1], index: read.Index}
		}
	}
}

// pollBarrier returns nil once every replica has stored and applied the writes that precede the barrier with number.
func (n *Node) pollBarrier(number uint64) (err error) {
	for _, g := range n.groups {
		if g.barrier.number < number {
			// Raft requires a unique context for each request.
			request, _ := binary.Append(nil, binary.BigEndian, [3]uint64{n.incarnation, number, n.random.Uint64()})
			g.raft.ReadIndex(request)
			err = fmt.Errorf("group %d has no leader with a quorum", g.id)
		} else if g.appliedIndex < g.barrier.index {
			err = fmt.Errorf("the replica of group %d is %d entries behind its leader", g.id, g.barrier.index-g.appliedIndex)
		}
	}
	return err
}

// WaitUntilCurrent returns nil once the store has every write that was acknowledged before the call. It is safe for concurrent use.
func (s *Server) WaitUntilCurrent(ctx context.Context) error {
	if err := s.checkServing(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, BarrierTimeout)
	defer cancel()
	number, results, err := s.barrierCount.Add(1), make(chan error, 1), errStopped
	for ctx.Err() == nil {
		select {
		case s.calls <- func() { results <- s.node.pollBarrier(number) }:
			if err = <-results; err == nil {
				return nil
			}
			time.Sleep(barrierPollInterval)
		case <-ctx.Done():
		}
	}
	return err
}
