package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// Output receives the effects of applying log entries. Only a leader passes them on.
type Output interface {
	// SendResult addresses the result of a command to the client that last proposed the command.
	SendResult(to link.Address, result Result)
	// SendDirectoryResult does the same for a DirectoryCommand.
	SendDirectoryResult(to link.Address, result DirectoryResult)
	// NotifyEvent reports that a class has a new event.
	NotifyEvent(id class.ID)
}

// StateMachine is the replicated state of one group: a *Shard or a *Directory.
type StateMachine interface {
	// Apply applies the body of a MessageProposal from the client at origin. A malformed proposal
	// changes nothing.
	Apply(origin link.Address, proposal []byte, output Output) error
	// EncodeSnapshot returns the whole state. Equal states have equal snapshots.
	EncodeSnapshot() []byte
	// RestoreSnapshot replaces the state.
	RestoreSnapshot(snapshot []byte) error
}

// Shard holds the classes of one group. A class comes into existence with its first command.
type Shard struct {
	classes map[class.ID]*classState
}

// NewShard returns a shard without classes.
func NewShard() *Shard { return &Shard{classes: make(map[class.ID]*classState)} }

// Apply implements StateMachine for an encoded Batch.
func (s *Shard) Apply(origin link.Address, proposal []byte, output Output) error {
	var batch Batch
	if err := DecodeBody(proposal, &batch); err != nil {
		return err
	}
	s.ApplyBatch(origin, &batch, output)
	return nil
}

// ApplyBatch applies the stamps, then the commands, of the client at origin. It retains their points.
func (s *Shard) ApplyBatch(origin link.Address, batch *Batch, output Output) {
	for _, report := range batch.Stamps {
		if state := s.classes[report.Class]; state != nil {
			state.recordStamp(origin.Node, report, output)
		}
	}
	for i := range batch.Commands {
		call := routedCommand{Command: batch.Commands[i], Origin: origin}
		if refusal := call.Command.Check(); refusal != 0 {
			call.sendAnswer(output, newRefusal(refusal))
			continue
		}
		state := s.classes[call.Command.Class]
		if state == nil {
			state = newClassState(call.Command.Class, call.Command.Cores)
			s.classes[state.id] = state
		}
		state.applyCommand(&call, output)
	}
}

// ReadUpdate returns every committed event of a class from index next. The events follow a snapshot
// if next is 0 or is no longer retained.
func (s *Shard) ReadUpdate(id class.ID, next class.EventIndex) Update {
	state := s.classes[id]
	if state == nil {
		state = newClassState(id, [2]link.NodeID{})
	}
	update := Update{Class: id, First: next, FinalIndex: state.final.Index, HandCount: state.getHandCount()}
	firstRetained := state.final.Index + 1 - class.EventIndex(len(state.recent))
	if next < firstRetained {
		update.Snapshot = class.AppendState(nil, &state.final)
		update.First = state.final.Index + 1
	}
	for index := update.First; index <= state.head.Index; index++ {
		if index <= state.final.Index {
			update.Events = append(update.Events, state.recent[index-firstRetained])
		} else {
			update.Events = append(update.Events, state.unstamped[index-state.final.Index-1].Event)
		}
	}
	return update
}
