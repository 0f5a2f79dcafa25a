package questions

import (
	"fmt"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
)

// Snapshot is the stored form of a List, without its authors.
type Snapshot struct {
	// Questions holds the waiting questions, in ascending order of ID.
	Questions      []*waitingQuestion `cbor:"10,keyasint,omitempty"`
	LastQuestionID class.QuestionID   `cbor:"11,keyasint,omitempty"`
	Assignments    []storedAssignment `cbor:"270,keyasint,omitempty"`
}

// storedAssignment is the assignment of the group whose oldest question is QuestionID.
type storedAssignment struct {
	QuestionID class.QuestionID `cbor:"1,keyasint"`
	assignment
}

// TakeSnapshot returns a Snapshot that is valid until the list's next change.
func (l *List) TakeSnapshot() Snapshot {
	snapshot := Snapshot{Questions: l.waiting, LastQuestionID: l.lastID}
	for _, assigned := range l.selectGroups(class.OrderOldest, func(stored *group) bool { return stored.assignment != assignment{} }) {
		snapshot.Assignments = append(snapshot.Assignments, storedAssignment{assigned.questions[0].ID, assigned.assignment})
	}
	return snapshot
}

// TakeSnapshotWithout returns a Snapshot without the questions for which isOmitted is true. It shares no question with l.
func (l *List) TakeSnapshotWithout(isOmitted func(Question) bool) Snapshot {
	snapshot, isListed := Snapshot{LastQuestionID: l.lastID}, map[*group]bool{}
	for _, waiting := range l.waiting {
		if isOmitted(waiting.Question) {
			continue
		}
		snapshot.Questions = append(snapshot.Questions, &waitingQuestion{Question: waiting.Question})
		if !isListed[waiting.group] && waiting.group.assignment != (assignment{}) {
			snapshot.Assignments = append(snapshot.Assignments, storedAssignment{waiting.ID, waiting.group.assignment})
		}
		isListed[waiting.group] = true
	}
	return snapshot
}

// RestoreAuthor sets the record of member from a snapshot.
func (l *List) RestoreAuthor(member roster.Index, author Author) {
	if author.AskedCount > 0 {
		*l.authors.Modify(member) = author
	}
}

// Restore sets the questions from snapshot. The roster must be restored already.
func (l *List) Restore(snapshot *Snapshot) error {
	for index, waiting := range snapshot.Questions {
		if waiting == nil || waiting.ID <= l.lastID || waiting.Status != class.QuestionWaiting {
			return fmt.Errorf("waiting question %d is null, closed or out of order", index)
		}
		if _, isMember := l.members.FindMember(waiting.User); !isMember {
			return fmt.Errorf("the author of question %d is not a member", waiting.ID)
		}
		l.addWaiting(waiting)
		l.lastID = waiting.ID
	}
	l.lastID = max(l.lastID, snapshot.LastQuestionID)
	for _, stored := range snapshot.Assignments {
		index, isWaiting := l.findQuestion(stored.QuestionID)
		if !isWaiting {
			return fmt.Errorf("the assigned question %d is not waiting", stored.QuestionID)
		}
		l.waiting[index].group.assignment = stored.assignment
	}
	return nil
}
