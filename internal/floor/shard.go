package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// Shard holds the classes of one group. A class comes into existence with its first command.
type Shard struct {
	// LoadPart returns the Data of a stored part, or nil if the replica is discarded. Any goroutine calls it after ReleaseBoard.
	LoadPart func(id PartID) []byte

	// A class is in one of these. An archived one is in classes only while an entry that names it is applied.
	classes  map[class.ID]*classState
	archives map[class.ID]archivedClass
	// expanded lists the archived classes that are in classes.
	expanded []*classState
	// recounted lists the classes whose revealed quiz has got answers from the entry being applied, under the rules of package legacy.
	recounted []*classState
	// conditions is that of the entry being applied.
	conditions  Conditions
	fileChanges []FileChange
	// remnantIndex is in no snapshot.
	remnantIndex uint64
}

// NewShard returns a shard without classes.
func NewShard() *Shard {
	return &Shard{classes: make(map[class.ID]*classState), archives: make(map[class.ID]archivedClass)}
}

func (s *Shard) getOrCreateClass(id class.ID, cores link.Cores) *classState {
	if s.findClass(id) == nil {
		s.classes[id] = s.newClassState(id, cores)
		if s.conditions.HasRules(replicated.RulesOfFormat10) {
			s.classes[id].creation = classCreation{IsKnown: true, LogEpoch: s.conditions.LogEpoch}
		}
	}
	return s.classes[id]
}

// Apply implements StateMachine for an encoded Batch: its stamps, claims, commands and archivals, in that order.
func (s *Shard) Apply(index uint64, origin link.Address, proposal []byte, output Output) error {
	var batch Batch
	conditions, err := replicated.DecodeProposal(proposal, &batch)
	if err != nil || batch.LogEpoch != conditions.LogEpoch {
		return err
	}
	s.conditions = conditions
	if batch.IsTick {
		s.applyTick(index, &batch, output)
	}
	s.applyStamping(index, origin, &batch, output)
	call := routedCommand{Origin: origin}
	for range batch.ListCommands(&call.Command) {
		s.applyRoutedCommand(index, &call, output)
	}
	s.appendRecounts(output)
	if batch.Slide != nil {
		s.applySlideWrite(index, origin, batch.Slide, output)
	}
	if batch.Quizzes != nil {
		s.applyQuizzesWrite(index, origin, batch.Quizzes, output)
	}
	if batch.Read != nil {
		s.applyFileRead(index, origin, batch.Read, output)
	}
	if batch.Erasure != nil {
		s.applyErasure(index, origin, batch.Erasure, output)
	}
	if batch.Inheritance != nil {
		s.applyInheritance(index, origin, batch.Inheritance, output)
	}
	if read := batch.Inventory; read != nil {
		output.SendResult(origin, Result{Key: Key{Session: read.Token}, Inventory: s.readInventory(read.After)})
	}
	s.applyArchivals(index, &batch, output)
	s.compactArchives()
	return nil
}

func (s *Shard) applyRoutedCommand(index uint64, call *routedCommand, output Output) {
	if refusal := call.Command.Check(); refusal != 0 {
		call.sendAnswer(output, newRefusal(refusal))
		return
	}
	state := s.getOrCreateClass(call.Command.Class, call.Command.Cores)
	s.recordRemnant(index, state, &call.Command)
	if !state.version.AdmitEntry(index) {
		return
	}
	state.convertLegacyState()
	if call.Command.isPreparation() {
		state.recordPreparation(call.Command.Cores)
	} else {
		state.recordAvailability()
	}
	state.tracker.RecordCores(call.Command.Cores, call.Command.Request.Kind)
	switch command := &call.Command; {
	case command.Fence != nil && command.Role == link.RoleNode && NeedsFence(command.Request.Kind):
		state.applyFencedCommand(call, output)
	case !state.applyAttendanceRequest(call, output):
		state.applyCommand(call, output)
	}
}

// PrepareSnapshot returns the Encoding of the Snapshot that ReadUpdate leaves out.
func (s *Shard) PrepareSnapshot(id class.ID) Encoding { return s.readClass(id).prepareFinalState() }

func (s *Shard) readClass(id class.ID) *classState {
	if state := s.classes[id]; state != nil {
		return state
	}
	if archived, isArchived := s.archives[id]; isArchived {
		return s.expandArchive(id, &archived)
	}
	return s.newClassState(id, link.Cores{})
}

// ReadUpdate returns every committed event of a class from index next. If next is 0 or is no longer
// retained, First is higher, and the update needs a Snapshot.
func (s *Shard) ReadUpdate(id class.ID, next class.EventIndex) Update {
	state := s.readClass(id)
	update := Update{Class: id, First: next, HandCount: state.hands.GetCount()}
	update.Head.Head = wire.NewHead(state.head, state.final)
	firstRetained := state.final.Index + 1 - class.EventIndex(len(state.recent))
	if next < firstRetained {
		update.First, update.TaughtThrough = state.final.Index+1, state.register.GetTaughtThrough()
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
