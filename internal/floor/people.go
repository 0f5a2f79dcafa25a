package floor

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/class"
)

// readPeople answers a request for which class.RequestKind.IsPeopleRead is true.
func (c *classState) readPeople(author *member, request *class.Request) class.Answer {
	answer := class.Answer{Outcome: class.OutcomeAccepted, HandCount: c.getHandCount()}
	var people iter.Seq[class.Hand]
	switch {
	case request.Kind == class.RequestFindStudents:
		people = c.findStudents(request.Text)
	case request.Kind == class.RequestListBans:
		people = c.listBans(request.User)
	case author.HandNumber != 0:
		people = slices.Values([]class.Hand{{User: author.User, Name: author.Name}})
	default:
		return answer
	}
	size := 0
	for person := range people {
		if size += person.GetEncodedSize(); size > class.MaxHandPageSize {
			answer.RemainingHands.After = uint32(len(answer.Hands))
			break
		}
		answer.Hands = append(answer.Hands, person)
	}
	return answer
}

func (c *classState) findStudents(query string) iter.Seq[class.Hand] {
	query = strings.ToLower(query)
	isMatch := func(text string) bool { return strings.Contains(strings.ToLower(text), query) }
	return func(yield func(class.Hand) bool) {
		for _, student := range c.students {
			if (isMatch(student.Name) || isMatch(string(student.User))) && !yield(class.Hand{User: student.User, Name: student.Name}) {
				return
			}
		}
	}
}

func (c *classState) listBans(after class.UserID) iter.Seq[class.Hand] {
	return func(yield func(class.Hand) bool) {
		for _, user := range slices.Sorted(maps.Keys(c.head.Exclusions)) {
			// The HTTP API can ban a student who has never joined.
			banned := class.Hand{User: user, Name: string(user)}
			if student := c.members[user]; student != nil {
				banned.Name = student.Name
			}
			if user > after && c.head.Exclusions[user].IsBan && !yield(banned) {
				return
			}
		}
	}
}
