package floor

import (
	"iter"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

const (
	// maxScanCount is the number of people after which a class's searches and listings wait for the next second.
	maxScanCount = 100_000
	// maxInlineScanCount is the number of students that a search examines on the shard's goroutine, in about 0.3 ms.
	maxInlineScanCount = 2000
)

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

// applyPeopleRead answers a request for which class.RequestKind.IsPeopleRead is true.
func (c *classState) applyPeopleRead(author roster.Index, call *routedCommand, output Output) {
	page := peoplePage{answer: class.Answer{Outcome: class.OutcomeAccepted, HandCount: c.hands.GetCount()}}
	switch request := &call.Command.Request; {
	case !c.canScan(request.Kind):
		// The node repeats the request.
		return
	case request.Kind == class.RequestFindStudents:
		c.findStudents(page, call, output)
		return
	case request.Kind == class.RequestListBans:
		c.listBans(request.User)(page.addPerson)
	case c.hands.GetHand(author).Number != 0:
		if c.state.HasRules(replicated.RulesOfFormat7) {
			// The read proves a presence that no node may have reported yet, and the student reads only once.
			c.hands.ConfirmPresence(author)
		}
		page.addPerson(class.Hand(c.members.GetPerson(author)))
	}
	call.sendAnswer(output, page.answer)
}

// peoplePage collects as many people as fit in answer.
type peoplePage struct {
	answer class.Answer
	size   int
}

// addPerson reports whether the page had room for person.
func (p *peoplePage) addPerson(person class.Hand) bool {
	p.size += person.GetEncodedSize()
	if p.isFull() {
		p.answer.RemainingHands.After = uint32(len(p.answer.Hands))
		return false
	}
	p.answer.Hands = append(p.answer.Hands, person)
	return true
}

func (p *peoplePage) isFull() bool { return p.size > class.MaxHandPageSize }

// addMatches adds the students whose name or ID contains query in any letter case, and returns the number that it has examined.
func (p *peoplePage) addMatches(members *roster.Roster, students []roster.Index, query string) (scanCount int) {
	query = strings.ToLower(query)
	isMatch := func(text string) bool { return strings.Contains(strings.ToLower(text), query) }
	for index, member := range students {
		student := members.GetPerson(member)
		if (isMatch(student.Name) || isMatch(string(student.User))) && !p.addPerson(class.Hand(student)) {
			return index + 1
		}
	}
	return len(students)
}

// findStudents answers class.RequestFindStudents. In a large class, the leader finishes the search on a view of the roster.
func (c *classState) findStudents(page peoplePage, call *routedCommand, output Output) {
	students, query := c.register.GetRows(), call.Command.Request.Text
	scanCount := page.addMatches(c.members, students[:min(len(students), maxInlineScanCount)], query)
	if page.isFull() || scanCount == len(students) {
		c.scans.scanCount += scanCount
		call.sendAnswer(output, page.answer)
		return
	}
	c.scans.scanCount += len(students)
	members := c.members.Freeze()
	page.answer.Sequence = call.Command.Request.Sequence
	output.SendResult(call.Origin, Result{Key: call.Command.GetKey(), Source: &DataSource{Complete: func(result *Result) bool {
		page.addMatches(members, students[scanCount:], query)
		result.Answer = &Answer{page.answer}
		return true
	}}})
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
