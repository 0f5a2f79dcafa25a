package floor

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

var (
	testRoute = link.ClassRoute{ID: 1, Cores: link.Cores{11, 12}}
	teacher   = link.Identity{Class: testRoute, Role: link.RoleTeacher, User: "teacher", Session: 1}
	core      = link.Identity{Class: testRoute, Role: link.RoleNode}
)

func newStudent(user string) link.Identity {
	return link.Identity{Class: testRoute, Role: link.RoleStudent, User: class.UserID(user), Name: strings.ToUpper(user), Session: 1}
}

type recordedOutput struct{ results []Result }

func (o *recordedOutput) SendResult(_ link.Address, result Result) {
	o.results = append(o.results, result)
}

func (*recordedOutput) SendDirectoryResult(link.Address, directory.Result) {}

func (*recordedOutput) NotifyEvent(class.ID) {}

// testShard applies each batch to a shard, and to a second one that is restored from a snapshot first.
// So every test also checks that snapshots hold the whole state.
type testShard struct {
	*Shard
	t         *testing.T
	sequences map[class.UserID]uint32
	lastIndex uint64
	files     testFiles
}

func encodeParts(machine StateMachine) (parts []Part) {
	for _, id := range machine.ListParts(0) {
		parts = append(parts, machine.EncodePart(id))
	}
	return parts
}

func newTestShard(t *testing.T) *testShard {
	return &testShard{Shard: NewShard(), t: t, files: testFiles{}, sequences: make(map[class.UserID]uint32)}
}

// encodeEntry returns the log entry that a leader of this release makes of proposal.
func encodeEntry(proposal any) []byte {
	return AppendConditions(EncodeBody(proposal), Conditions{RuleVersion: CurrentRules})
}

func (s *testShard) applyBatch(origin link.NodeID, batch Batch) []Result {
	s.t.Helper()
	restored := NewShard()
	for _, part := range encodeParts(s) {
		if _, err := restored.RestorePart(&part); err != nil {
			s.t.Fatal(err)
		}
	}
	s.lastIndex++
	var outputs [2]recordedOutput
	for i, shard := range []*Shard{s.Shard, restored} {
		if err := shard.Apply(s.lastIndex, link.Address{Node: origin}, encodeEntry(&batch), &outputs[i]); err != nil {
			s.t.Fatal(err)
		}
	}
	if !bytes.Equal(EncodeBody(encodeParts(s)), EncodeBody(encodeParts(restored))) ||
		!bytes.Equal(EncodeBody(outputs[0].results), EncodeBody(outputs[1].results)) {
		s.t.Fatal("the restored shard diverges from the original")
	}
	s.files.applyChanges(s.TakeFileChanges())
	return outputs[0].results
}

// applyRequest assigns the author's next sequence unless request has one.
func (s *testShard) applyRequest(author link.Identity, request class.Request) []Result {
	s.t.Helper()
	if request.Sequence == 0 {
		s.sequences[author.User]++
		request.Sequence = s.sequences[author.User]
	}
	return s.applyBatch(20, Batch{Commands: []Command{NewCommand(&author, &request)}})
}

func (s *testShard) reportStamp(node link.NodeID, index class.EventIndex, stamp timeline.ClassTime, isConfirmed bool) []Result {
	report := StampReport{Class: testRoute.ID, Epoch: s.readClass(testRoute.ID).head.Epoch.Index, Index: index, Stamp: stamp}
	report.IsConfirmed = isConfirmed
	return s.applyBatch(node, Batch{Stamps: []StampReport{report}})
}

// requireAnswer applies request, stamps the newest event, and requires one answer with the refusal expected.
func (s *testShard) requireAnswer(author link.Identity, request class.Request, expected class.Refusal) class.Answer {
	s.t.Helper()
	results := s.applyRequest(author, request)
	if state := s.classes[testRoute.ID]; state != nil {
		results = append(results, s.reportStamp(11, state.head.Index, 100, true)...)
	}
	if len(results) != 1 || results[0].Answer == nil || results[0].Answer.Refusal != expected {
		s.t.Fatalf("request %+v: results are %+v, expected one with refusal %d", request, results, expected)
	}
	return results[0].Answer.Answer
}

func (s *testShard) requireHands(expected ...class.UserID) {
	s.t.Helper()
	answer := s.requireAnswer(teacher, class.Request{Kind: class.RequestListHands}, 0)
	var actual []class.UserID
	for _, hand := range answer.Hands {
		actual = append(actual, hand.User)
	}
	if !slices.Equal(actual, expected) || int(answer.HandCount) != len(expected) {
		s.t.Fatalf("%d hands %v, expected %v", answer.HandCount, actual, expected)
	}
}

func (s *testShard) listStrokeIDs() []uint64 {
	var ids []uint64
	for _, event := range s.ReadUpdate(testRoute.ID, 1).Events {
		ids = append(ids, event.Board.StrokeID)
	}
	return ids
}

func newDraw(sequence, after, oldest uint32) class.Request {
	operation := class.BoardOperation{Kind: class.BoardDraw, StrokeID: uint64(sequence), Points: []class.Point{{X: 1}}}
	return class.Request{Sequence: sequence, After: after, Oldest: oldest, Kind: class.RequestBoard, Board: operation}
}

func newInvite(user class.UserID) class.Request {
	return class.Request{Kind: class.RequestInvite, User: user}
}

func TestHighestHandCounterWins(t *testing.T) {
	s := newTestShard(t)
	a, b, c := newStudent("a"), newStudent("b"), newStudent("c")
	setHand := func(student link.Identity, sequence uint32, kind class.RequestKind) {
		s.requireAnswer(student, class.Request{Sequence: sequence, Kind: kind}, 0)
	}
	setHand(b, 1, class.RequestRaiseHand)
	setHand(a, 2, class.RequestLowerHand)
	setHand(a, 1, class.RequestRaiseHand)
	setHand(c, 9, class.RequestRaiseHand)
	setHand(b, 2, class.RequestRaiseHand)
	s.requireHands("b", "c")

	rejoined := c
	rejoined.Session = 2
	setHand(rejoined, 1, class.RequestLowerHand)
	setHand(c, 10, class.RequestRaiseHand)
	setHand(a, 3, class.RequestRaiseHand)
	s.requireHands("b", "a")

	s.requireAnswer(teacher, newInvite("b"), 0)
	setHand(b, 2, class.RequestRaiseHand)
	s.requireHands("a")

	lowerAll := class.Request{Sequence: 100, Kind: class.RequestLowerAllHands}
	s.requireAnswer(teacher, lowerAll, 0)
	setHand(a, 3, class.RequestRaiseHand)
	setHand(b, 3, class.RequestRaiseHand)
	s.requireAnswer(teacher, lowerAll, 0)
	s.requireHands("b")
}

func TestStageHasSixFencedSlots(t *testing.T) {
	s := newTestShard(t)
	for i := range class.StudentSlotCount {
		s.requireAnswer(teacher, newInvite(class.UserID(fmt.Sprint("s", i+1))), 0)
	}
	s.requireAnswer(teacher, newInvite("s7"), class.RefusalStageFull)
	s.requireAnswer(teacher, newInvite("s1"), class.RefusalAlreadyOnStage)
	s.requireAnswer(newStudent("s7"), class.Request{Kind: class.RequestAccept, Fence: 1}, class.RefusalNotOnStage)
	s.requireAnswer(newStudent("s1"), class.Request{Kind: class.RequestAccept, Fence: 2}, class.RefusalNotOnStage)
	accept := class.Request{Sequence: 50, Kind: class.RequestAccept, Fence: 1}
	grant := s.requireAnswer(newStudent("s1"), accept, 0).Index

	stage := &s.classes[testRoute.ID].head.Stage
	expiry := class.Request{Kind: class.RequestRelease, Slot: 1, Fence: 1, Reason: class.ReleaseExpired}
	s.requireAnswer(core, expiry, 0)
	if stage[1].Grant != grant || stage[1].Name != "S1" {
		t.Fatalf("after the expiry of its invitation, the granted slot is %+v", stage[1])
	}
	expiry.Fence = grant
	s.requireAnswer(core, expiry, 0)
	s.requireAnswer(newStudent("s2"), class.Request{Kind: class.RequestLeave}, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestDemote, User: "s3"}, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestDemote, User: "s3"}, class.RefusalNotOnStage)
	s.requireAnswer(teacher, newInvite("s7"), 0)
	s.requireAnswer(core, expiry, 0)
	if repeated := s.requireAnswer(newStudent("s1"), accept, 0); repeated.Index != grant {
		t.Errorf("the repeated acceptance has index %d, expected %d", repeated.Index, grant)
	}
	if stage[1].User != "s7" || stage[2].User != "" || stage[3].User != "" || stage[4].User != "s4" {
		t.Errorf("stage is %+v", stage)
	}
}

func TestRolesAndAuthorsAreChecked(t *testing.T) {
	s := newTestShard(t)
	release := class.Request{Kind: class.RequestRelease, Slot: 1, Fence: 1, Reason: class.ReleaseExpired}
	for _, request := range []class.Request{
		newInvite("a"), newDraw(1, 0, 0), release, {Kind: class.RequestDemote, User: "b"},
		{Kind: class.RequestListHands}, {Kind: class.RequestLowerAllHands}, {Kind: class.RequestEnd},
	} {
		s.requireAnswer(newStudent("a"), request, class.RefusalForbidden)
	}
	s.requireAnswer(teacher, release, class.RefusalForbidden)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestAccept, Fence: 1}, class.RefusalForbidden)
	s.requireAnswer(core, newInvite("a"), class.RefusalForbidden)
	s.requireAnswer(newStudent(strings.Repeat("a", class.MaxUserIDSize+1)), class.Request{Kind: class.RequestRaiseHand},
		class.RefusalInvalid)
	if len(s.classes) != 0 {
		t.Error("a refused command created a class")
	}
}

func TestRequestsTakeEffectOnceAndInOrder(t *testing.T) {
	s := newTestShard(t)
	for _, sequence := range []uint32{3, 2, 3, 1, 2, 1} {
		s.applyRequest(teacher, newDraw(sequence, sequence-1, 1))
	}
	// Request 4 was refused outside the log, so request 5 comes again with another predecessor.
	s.applyRequest(teacher, newDraw(6, 5, 1))
	s.applyRequest(teacher, newDraw(5, 4, 1))
	if ids := s.listStrokeIDs(); !slices.Equal(ids, []uint64{1, 2, 3}) {
		t.Fatalf("strokes are %v while request 4 is missing", ids)
	}
	s.applyRequest(teacher, newDraw(5, 0, 5))
	for _, sequence := range []uint32{1, 4} {
		if results := s.applyRequest(teacher, newDraw(sequence, 0, 1)); len(results) != 1 || results[0].Answer != nil {
			t.Errorf("late copy of request %d: results are %+v", sequence, results)
		}
	}
	if ids := s.listStrokeIDs(); !slices.Equal(ids, []uint64{1, 2, 3, 5, 6}) {
		t.Errorf("strokes are %v", ids)
	}
}

func TestSessionStateIsBounded(t *testing.T) {
	s := newTestShard(t)
	student := newStudent("a")
	for ; student.Session <= maxSessionCount+1; student.Session++ {
		for sequence := uint32(1); sequence <= 2*maxStudentWindow; sequence++ {
			s.applyRequest(student, class.Request{Sequence: sequence, Kind: class.RequestLeave})
			s.applyRequest(student, class.Request{Sequence: 1000 + sequence, After: 999, Kind: class.RequestLeave})
		}
	}
	sessions := s.classes[testRoute.ID].sessions.Get(s.findMember("a"))
	if len(sessions) != maxSessionCount || len(sessions[0].Answers) != maxStudentWindow || len(sessions[0].Held) != maxStudentWindow {
		t.Errorf("%d sessions, the first with %d answers and %d held commands", len(sessions), len(sessions[0].Answers),
			len(sessions[0].Held))
	}
	if results := s.applyRequest(newStudent("a"), class.Request{Sequence: 1, Kind: class.RequestLeave}); len(results) != 1 ||
		results[0].Answer.Outcome != class.OutcomeReplaced {
		t.Errorf("request of a discarded session: results are %+v", results)
	}
}

func TestEncodingIgnoresTheEntriesAfterItsPreparation(t *testing.T) {
	frozen, other := newTestShard(t), newTestShard(t)
	applyRequest := func(s *testShard, index uint64, request class.Request) {
		request.Sequence, request.After, request.Oldest = uint32(index), uint32(index-1), 1
		batch := Batch{Commands: []Command{NewCommand(&teacher, &request)}}
		report := Batch{Stamps: []StampReport{{
			Class: testRoute.ID, Index: class.EventIndex(index), Stamp: timeline.ClassTime(100 * index), legacyConfirmation: confirmed,
		}}}
		for offset, proposal := range []*Batch{&batch, &report} {
			if err := s.Apply(2*index+uint64(offset), link.Address{Node: 11}, encodeEntry(proposal), &recordedOutput{}); err != nil {
				t.Fatal(err)
			}
		}
	}
	applyRequest(frozen, 1, newDraw(1, 0, 4))
	applyRequest(other, 1, newDraw(1, 0, 4))
	_, encoding := frozen.PreparePart(PartID(testRoute.ID))
	expected := other.EncodePart(PartID(testRoute.ID)).Data
	for _, s := range []*testShard{frozen, other} {
		applyRequest(s, 2, newDraw(1, 0, 4))
		applyRequest(s, 3, newInvite("a"))
	}
	if !bytes.Equal(encoding.Encode(), expected) {
		t.Error("the encoding includes a later entry")
	}
	if !bytes.Equal(EncodeBody(encodeParts(frozen)), EncodeBody(encodeParts(other))) {
		t.Error("the shard differs from one that prepared no encoding")
	}
}

func TestEndIsLastEvent(t *testing.T) {
	s := newTestShard(t)
	invite := newInvite("a")
	invite.Sequence = 10
	s.requireAnswer(teacher, invite, 0)
	s.requireAnswer(core, class.Request{Kind: class.RequestEnd}, 0)
	s.requireAnswer(core, class.Request{Kind: class.RequestEnd}, 0)
	s.requireAnswer(teacher, invite, 0)
	s.requireAnswer(teacher, newDraw(11, 0, 0), class.RefusalClassEnded)
	s.requireAnswer(newStudent("a"), class.Request{Kind: class.RequestRaiseHand}, class.RefusalClassEnded)
	if final := s.classes[testRoute.ID].final; !final.Ended || final.Index != 2 || final.Stage != (class.Stage{}) {
		t.Errorf("final state is %+v", final)
	}
}

func TestRestoredPartIgnoresEntriesThatItIncludes(t *testing.T) {
	source, replayed := NewShard(), NewShard()
	applyDraws := func(shard *Shard, output Output) {
		for sequence := uint32(1); sequence <= 3; sequence++ {
			request := newDraw(sequence, 0, sequence)
			entry := encodeEntry(&Batch{Commands: []Command{NewCommand(&teacher, &request)}})
			if err := shard.Apply(uint64(sequence), link.Address{}, entry, output); err != nil {
				t.Fatal(err)
			}
			if part := shard.EncodePart(PartID(testRoute.ID)); shard == source && sequence == 2 {
				if isRestored, err := replayed.RestorePart(&part); !isRestored || err != nil {
					t.Fatalf("restored=%t: %v", isRestored, err)
				}
			}
		}
	}
	applyDraws(source, &recordedOutput{})
	older, output := replayed.EncodePart(PartID(testRoute.ID)), &recordedOutput{}
	applyDraws(replayed, output)
	if isRestored, err := replayed.RestorePart(&older); isRestored || err != nil {
		t.Errorf("an older part: restored=%t: %v", isRestored, err)
	}
	if len(output.results) != 0 || !bytes.Equal(EncodeBody(encodeParts(source)), EncodeBody(encodeParts(replayed))) {
		t.Errorf("the replay has %d results, or a different state", len(output.results))
	}
}

func TestDrawIsRefusedOnFullBoardAndWaitsForStamps(t *testing.T) {
	shard, output := NewShard(), &recordedOutput{}
	applyDraw := func(sequence uint32) {
		request := newDraw(sequence, 0, sequence)
		request.Board.Points = make([]class.Point, class.MaxOperationPointCount)
		if err := shard.Apply(uint64(sequence), link.Address{}, encodeEntry(&Batch{Commands: []Command{NewCommand(&teacher, &request)}}),
			output); err != nil {
			t.Fatal(err)
		}
	}
	for sequence := uint32(1); sequence <= MaxUnstampedCount+1; sequence++ {
		applyDraw(sequence)
	}
	state := shard.classes[testRoute.ID]
	if state.head.Index != MaxUnstampedCount {
		t.Fatalf("%d events without stamps, expected %d", state.head.Index, MaxUnstampedCount)
	}
	for sequence := uint32(MaxUnstampedCount + 1); sequence < class.MaxBoardSize/1000; sequence++ {
		for state.final.Index < state.head.Index {
			state.finalizeEvents(state.final.Index+1, 1, output)
		}
		applyDraw(sequence)
	}
	final := replicated.RequireDecoded(class.DecodeState(shard.PrepareSnapshot(testRoute.ID).Encode()))
	strokeCount := len(slices.Collect(final.Board.GetStrokes(0)))
	if last := output.results[len(output.results)-1].Answer; last.Refusal != class.RefusalBoardFull ||
		strokeCount != int(state.final.Index) {
		t.Errorf("last answer is %+v, with %d strokes from %d events", last, strokeCount, state.final.Index)
	}
}

func FuzzApply(f *testing.F) {
	for _, request := range []class.Request{
		newDraw(1, 0, 0), {Sequence: 1, Kind: class.RequestInvite, User: "a"}, {Sequence: 1, Kind: class.RequestListHands},
	} {
		stamps, claims := []StampReport{{Class: 1, Epoch: 1, Index: 2, Stamp: 5}}, []EpochClaim{{Class: 1, Holder: 1, Time: 3}}
		f.Add(EncodeBody(&Batch{Commands: []Command{NewCommand(&teacher, &request)}, Stamps: stamps, Claims: claims}))
	}
	f.Add(EncodeBody(&directory.Command{Token: 1, Operation: directory.OperationCreate, Name: "a"}))
	f.Fuzz(func(t *testing.T, proposal []byte) {
		for _, machine := range []StateMachine{NewShard(), NewDirectory()} {
			// The second application finds the events that its stamps name.
			for index := range uint64(2) {
				_ = machine.Apply(index+1, link.Address{Node: 11}, proposal, &recordedOutput{})
			}
			for _, part := range encodeParts(machine) {
				if _, err := machine.RestorePart(&part); err != nil || !bytes.Equal(machine.EncodePart(part.ID).Data, part.Data) {
					t.Fatalf("%T does not survive its snapshot: %v", machine, err)
				}
			}
		}
	})
}

func TestShardIgnoresABatchOfAnotherLogEpoch(t *testing.T) {
	for epoch, expectedPartCount := range map[link.LogEpoch]int{0: 0, 12: 1, 13: 0} {
		shard, batch := NewShard(), Batch{Claims: []EpochClaim{{Class: 7, Holder: 1, Time: 1}}, LogEpoch: epoch}
		entry := AppendConditions(EncodeBody(&batch), Conditions{RuleVersion: CurrentRules, LogEpoch: 12})
		err := shard.Apply(2, link.Address{Node: 1}, entry, &recordedOutput{})
		if err != nil || len(shard.ListParts(0)) != expectedPartCount {
			t.Errorf("a batch of epoch %d has changed the parts %v: %v", epoch, shard.ListParts(0), err)
		}
	}
}

// findMember returns the index of user in the class of testRoute.
func (s *testShard) findMember(user class.UserID) roster.Index {
	member, isFound := s.classes[testRoute.ID].members.FindMember(user)
	if !isFound {
		s.t.Fatalf("user %q is not a member", user)
	}
	return member
}
