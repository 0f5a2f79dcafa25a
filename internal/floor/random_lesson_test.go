package floor

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/link"
)

var lessonSeedCount = flag.Uint64("lesson-seeds", 6, "number of random lessons whose snapshots are checked")

// randomLesson draws the log of one class, whose students move between relays that fall silent.
type randomLesson struct {
	*rand.Rand
	shard    *Shard
	seconds  int
	sequence uint32
	// silentUntil holds, for each relay, the time before which it sends no report.
	silentUntil [4]int
}

// drawStudent prefers a few students, so that most pages of members do not change between two snapshots.
func (l *randomLesson) drawStudent() link.Identity {
	student := newStudent(fmt.Sprint("s", l.IntN([]int{8, 30, 30, 30, 900}[l.IntN(5)])))
	student.Session = uint64(1 + l.seconds/300)
	return student
}

func (l *randomLesson) drawReport(changeCount int) (link.NodeID, Batch) {
	relay, changes := l.IntN(len(l.silentUntil)), []attendance.VisitChange{}
	if l.seconds < l.silentUntil[relay] {
		return 1, Batch{IsTick: true, AppliedIndex: uint64(l.sequence - 1)}
	}
	if l.IntN(30) == 0 {
		l.silentUntil[relay] = l.seconds + l.IntN(150)
	}
	for range changeCount {
		student, newChange := l.drawStudent(), newVisitEnd
		if l.IntN(4) == 0 {
			newChange = newVisitStart
		}
		changes = append(changes, newChange(student.User, student.Session, l.seconds))
	}
	return link.NodeID(21 + relay), newVisitBatch(l.sequence, l.seconds, changes...)
}

func (l *randomLesson) drawCommand() Command {
	author, target, quizID := l.drawStudent(), l.drawStudent().User, max(l.shard.readClass(testRoute.ID).head.Prompts.Quiz.ID, 1)
	answer := newQuizAnswer(quizID, class.Choice(1+l.IntN(2)))
	requests := []class.Request{
		{Kind: class.RequestRaiseHand, LowersWhenAbsent: true}, {Kind: class.RequestRaiseHand, LowersWhenAbsent: l.IntN(2) == 0},
		{Kind: class.RequestLowerHand}, {Kind: class.RequestReadHand}, answer,
		newQuestion(fmt.Sprint("why ", l.IntN(15)), time.Duration(l.seconds)*time.Second),
	}
	switch l.IntN(12) {
	case 3:
		const kindCount = int(class.RequestShortlistGroup-class.RequestListQuestionGroups) + 1
		kind := class.RequestListQuestionGroups + class.RequestKind(l.IntN(kindCount))
		author = newModerator(class.UserID(fmt.Sprint("m", l.IntN(2))))
		requests = []class.Request{{Kind: kind, Question: class.QuestionID(1 + l.IntN(30)), Text: "why"}}
	case 0:
		author, requests = core, []class.Request{
			{Kind: class.RequestAcceptLateAnswers, QuizID: quizID}, {Kind: class.RequestAcceptLateAnswers, QuizID: quizID, User: target},
		}
	case 1:
		author, requests = teacher, []class.Request{newOpenQuiz(0, 1), {Kind: class.RequestCloseQuiz, QuizID: quizID}}
	case 2:
		author, requests = teacher, []class.Request{{Kind: class.RequestListHands, Offset: uint32(l.IntN(5))}}
		if l.IntN(4) == 0 {
			requests = []class.Request{
				{Kind: class.RequestLowerAllHands}, {Kind: class.RequestCancelQuiz, QuizID: quizID}, newInvite(target),
				{Kind: class.RequestBan, User: target}, {Kind: class.RequestUnban, User: target}, {Kind: class.RequestRemove, User: target},
				{Kind: class.RequestDismissQuestions, Question: class.QuestionID(1 + l.IntN(60))},
			}
		}
	}
	request := requests[l.IntN(len(requests))]
	request.Sequence, request.Oldest = l.sequence, l.sequence
	command := NewCommand(&author, &request)
	if request.Kind == class.RequestAcceptLateAnswers {
		command.Session = uint64(l.sequence)
		now := creationUnixSeconds + uint32(l.seconds)
		command.Fence = &fence.Fence{Index: uint64(l.sequence - 1), UnixSeconds: now, LifetimeSeconds: 5}
	}
	return command
}

// drawEntry returns the entry with index, and its proposer.
func (l *randomLesson) drawEntry(index uint64) (link.Address, []byte) {
	l.sequence, l.seconds = l.sequence+1, l.seconds+l.IntN(2)
	origin, batch, head := link.NodeID(11), Batch{}, l.shard.readClass(testRoute.ID).head
	switch kind := l.IntN(8); {
	case index == 1:
		batch.Claims = []EpochClaim{{Class: testRoute.ID, Holder: teacher.Session, Time: toClassTime(l.seconds), User: teacher.User}}
	case index == 2:
		origin, batch = l.drawReport(20_000)
	case kind == 0:
		batch.Stamps = []StampReport{{Class: testRoute.ID, Epoch: head.Epoch.Index, Index: head.Index, Stamp: toClassTime(l.seconds)}}
	case kind == 1:
		batch = Batch{IsTick: true, AppliedIndex: index - 1}
	case kind <= 3:
		origin, batch = l.drawReport(l.IntN(12))
	default:
		batch.Commands = []Command{l.drawCommand()}
	}
	conditions := Conditions{RuleVersion: CurrentRules, UnixSeconds: creationUnixSeconds + uint32(l.seconds)}
	return link.Address{Node: origin}, AppendConditions(EncodeBody(&batch), conditions)
}

// One shard stores its snapshots as a replica does: it encodes each some entries later, and reuses pages. The other restarts from each
// of its snapshots, and so has neither shared pages nor indexes from earlier entries.
func TestDelayedSnapshotsEqualThoseOfARestartingReplica(t *testing.T) {
	for seed := range *lessonSeedCount {
		lesson, restarting := randomLesson{Rand: rand.New(rand.NewPCG(seed, 1)), shard: NewShard(), seconds: 30}, NewShard()
		finishSnapshot := func() {}
		for index := uint64(1); index <= 1500; index++ {
			var outputs [2]recordedOutput
			origin, entry := lesson.drawEntry(index)
			err := errors.Join(lesson.shard.Apply(index, origin, entry, &outputs[0]), restarting.Apply(index, origin, entry, &outputs[1]))
			if err != nil || !bytes.Equal(EncodeBody(outputs[0].results), EncodeBody(outputs[1].results)) {
				t.Fatalf("seed %d: entry %d has error %v and the results %+v, expected equal ones", seed, index, err, outputs)
			}
			if index%25 != 0 {
				continue
			}
			finishSnapshot()
			expected := restarting.EncodePart(PartID(testRoute.ID))
			if _, err := restarting.RestorePart(&expected); err != nil {
				t.Fatal(err)
			}
			part, encoding := lesson.shard.PreparePart(expected.ID)
			finishSnapshot = func() {
				if !bytes.Equal(encoding.Encode(), expected.Data) {
					t.Fatalf("seed %d: the snapshots after entry %d differ", seed, index)
				}
				lesson.shard.LoadPart = func(PartID) []byte { return expected.Data }
				lesson.shard.ReleaseBoard(&part)
			}
		}
	}
}
