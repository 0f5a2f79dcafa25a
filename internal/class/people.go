package class

import "errors"

// ErrQuery is an error of Request.Validate.
var ErrQuery = errors.New("request field Text must be plain text of 1 to 255 bytes, and User must have at most 255")

// Request kinds that read people into Answer.Hands. Answer.RemainingHands is not zero if more people follow.
const (
	// RequestReadHand, from a student, reads the own hand if it is raised.
	RequestReadHand RequestKind = iota + 88
	// RequestFindStudents, from the teacher or a moderator, reads the students whose name or ID contains Text, in any letter case.
	RequestFindStudents
	// RequestListBans, from the teacher or a moderator, reads the banned students whose ID is above User, in that order.
	// From a node, it is refused if User is banned, and otherwise accepted.
	RequestListBans
)

// IsPeopleRead reports whether a request of this kind reads people, and changes nothing.
func (k RequestKind) IsPeopleRead() bool { return k >= RequestReadHand && k <= RequestListBans }

func (r *Request) validatePeopleRead() error {
	if len(r.User) > MaxUserIDSize || r.Kind == RequestFindStudents && (len(r.Text) > MaxUserIDSize || !isPlainText(r.Text)) {
		return ErrQuery
	}
	return nil
}
