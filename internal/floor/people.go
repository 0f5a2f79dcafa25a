package floor

import (
	"iter"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

// maxScanCount is the number of people after which a class's searches and listings wait for the next second. They run on the
// goroutine of all classes, where that many take about 10 ms.
const maxScanCount = 100_000

// peopleScans affects only the time of answers to reads, so it is not replicated.
type peopleScans struct {
	// scanCount people were examined in the second unixSeconds.
	unixSeconds uint32
	scanCount   int
	// bans holds the banned students in order, or nil if that has changed.
	bans []class.UserID
}

// canScan reports whether a read of kind is within maxScanCount. A leader without a wall clock sets no limit.
func (c *classState) canScan(kind class.RequestKind) bool {
	if now := c.shard.conditions.UnixSeconds; now != c.scans.unixSeconds || now == 0 {
		c.scans.unixSeconds, c.scans.scanCount = now, 0
	}
	return kind == class.RequestReadHand || c.scans.scanCount < maxScanCount
}

// readPeople answers a request for which class.RequestKind.IsPeopleRead is true.
func (c *classState) readPeople(author roster.Index, request *class.Request) class.Answer {
	answer := class.Answer{Outcome: class.OutcomeAccepted, HandCount: c.hands.GetCount()}
	var people iter.Seq[class.Hand]
	switch {
	case request.Kind == class.RequestFindStudents:
		people = c.findStudents(request.Text)
	case request.Kind == class.RequestListBans:
		people = c.listBans(request.User)
	case c.hands.GetHand(author).Number != 0:
		if c.state.HasRules(replicated.RulesOfFormat7) {
			// The read proves a presence that no node may have reported yet, and the student reads only once.
			c.hands.ConfirmPresence(author)
		}
		people = slices.Values([]class.Hand{class.Hand(c.members.GetPerson(author))})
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
		for _, member := range c.register.GetRows() {
			student := c.members.GetPerson(member)
			c.scans.scanCount++
			if (isMatch(student.Name) || isMatch(string(student.User))) && !yield(class.Hand{User: student.User, Name: student.Name}) {
				return
			}
		}
	}
}

func (c *classState) getSortedBans() []class.UserID {
	if c.scans.bans == nil {
		c.scans.bans = []class.UserID{}
		for user, exclusion := range c.head.Exclusions {
			if exclusion.IsBan {
				c.scans.bans = append(c.scans.bans, user)
			}
		}
		slices.Sort(c.scans.bans)
		c.scans.scanCount += len(c.head.Exclusions)
	}
	return c.scans.bans
}

func (c *classState) listBans(after class.UserID) iter.Seq[class.Hand] {
	bans := c.getSortedBans()
	first, _ := slices.BinarySearch(bans, after)
	return func(yield func(class.Hand) bool) {
		for _, user := range bans[first:] {
			// A student who has never joined can be banned, and an ID can be longer than a name.
			banned := class.Hand{User: user, Name: strings.ToValidUTF8(string(user[:min(len(user), class.MaxNameSize)]), "")}
			if student, isMember := c.members.FindMember(user); isMember {
				banned.Name = c.members.GetPerson(student).Name
			}
			if user != after && !yield(banned) {
				return
			}
		}
	}
}
