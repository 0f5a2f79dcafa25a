package floor

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/hands"
	"zuhra.academy/classroom/internal/floor/legacy"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

// typicalMemberSize is the encoded size of a student with one visit and one hand, in bytes.
const typicalMemberSize = 100

// memberView is a read-only view of everything that a class stores about its members. Any goroutine may use it.
type memberView struct {
	members     *roster.Roster
	sessions    roster.Column[sessionList]
	banRefusals roster.Column[roster.Counter]
	generations roster.Column[memberGenerations]
	hands       hands.View
	register    attendance.View
	quizzes     quizzes.View
	sheets      roster.Column[legacy.Sheet]
	questions   questions.View
}

func (c *classState) freezeMembers() *memberView {
	return &memberView{
		members: c.members.Freeze(), sessions: c.sessions, banRefusals: c.banRefusals, generations: c.generations,
		hands: c.hands.View, register: c.register.View, quizzes: c.quizzes.CopyView(), questions: c.questions.View,
		sheets: c.legacyQuizzes.Sheets,
	}
}

func (v *memberView) getRecord(member roster.Index) memberRecord {
	person, hand, student := v.members.GetPerson(member), v.hands.GetHand(member), v.register.GetStudent(member)
	author, refused := v.questions.GetAuthor(member), v.banRefusals.Get(member)
	generations := v.generations.Get(member)
	choices, lateChoices := v.quizzes.ListChoices(member, quizzes.MaxCount)
	return memberRecord{
		User: person.User, Name: person.Name, Sessions: v.sessions.Get(member),
		HandSession: hand.Newest.Session, HandSequence: hand.Newest.Sequence, HandNumber: hand.Number, HandTimeToLive: hand.TimeToLive,
		Row: student.Row, Visits: student.Visits, VisitSession: student.VisitSession,
		Choices: choices, LateChoices: lateChoices, Sheet: v.sheets.Get(member),
		AskedAt: author.AskedAt, QuestionCount: author.AskedCount, WaitingQuestionCount: author.WaitingCount,
		RefusedSession: refused.Session, RefusedSequence: refused.Sequence,
		LinkQuality: hand.LinkQuality, TurnCount: hand.TurnCount, ClosedQuestions: author.Closed,
		Generation: generations.last, GenerationSpan: generations.last - generations.first,
	}
}

// encodedMember is one encoded memberRecord, as a range of its page's data.
type encodedMember struct {
	// rank is the member's position in the order of classSnapshot.Members. All members without a hand and a row have unlistedRank.
	rank       uint64
	start, end uint32
}

// The ranks of raised hands, which are their numbers, precede firstRowRank.
const firstRowRank, unlistedRank = 1 << 32, math.MaxUint64

// encodedPage holds the members of one page of a roster.
type encodedPage struct {
	data    []byte
	members []encodedMember
}

func (v *memberView) encodePage(pageIndex int, buffer *bytes.Buffer) encodedPage {
	first := pageIndex * roster.PageLength
	members, record := make([]encodedMember, min(roster.PageLength, v.members.GetCount()-first)), new(memberRecord)
	buffer.Reset()
	for offset := range members {
		*record = v.getRecord(roster.Index(first + offset))
		rank, start := uint64(unlistedRank), buffer.Len()
		if record.HandNumber != 0 {
			rank = uint64(record.HandNumber)
		} else if record.Row != 0 {
			rank = firstRowRank + uint64(record.Row)
		}
		replicated.EncodeTo(buffer, record)
		members[offset] = encodedMember{rank: rank, start: uint32(start), end: uint32(buffer.Len())}
	}
	return encodedPage{data: bytes.Clone(buffer.Bytes()), members: members}
}

// encodedMembers holds the members of one view of the roster source. It does not change after encodePages.
type encodedMembers struct {
	source *roster.Roster
	view   *roster.Roster
	pages  []encodedPage
}

// encodePages encodes the pages of view that have changed since previous, which may be nil, and takes the others from previous.
func (e *encodedMembers) encodePages(view *memberView, previous *encodedMembers) {
	var buffer bytes.Buffer
	e.view, e.pages = view.members, make([]encodedPage, view.members.GetPageCount())
	for index := range e.pages {
		if previous != nil && index < len(previous.pages) && !e.view.HasPageChanged(index, previous.view.GetVersion()) {
			e.pages[index] = previous.pages[index]
		} else {
			e.pages[index] = view.encodePage(index, &buffer)
		}
	}
}

// joinSnapshot returns the encoded classSnapshot with these members, and with the encoded snapshotPrefix and snapshotSuffix. The
// result has capacity for spareSize more bytes.
func (e *encodedMembers) joinSnapshot(prefix, suffix []byte, spareSize int) []byte {
	type rankedMember struct {
		rank   uint64
		member roster.Index
	}
	order, size := make([]rankedMember, 0, e.view.GetCount()), spareSize
	for _, page := range e.pages {
		size += len(page.data)
		for _, encoded := range page.members {
			order = append(order, rankedMember{rank: encoded.rank, member: roster.Index(len(order))})
		}
	}
	slices.SortFunc(order, func(a, b rankedMember) int {
		if a.rank != b.rank {
			return cmp.Compare(a.rank, b.rank)
		}
		return cmp.Compare(e.view.GetPerson(a.member).User, e.view.GetPerson(b.member).User)
	})
	return replicated.JoinMaps(prefix, suffix, replicated.EncodedArray{
		Key: membersKey, Length: len(order), SizeHint: size,
		GetElement: func(index int) []byte {
			page := &e.pages[order[index].member/roster.PageLength]
			encoded := page.members[order[index].member%roster.PageLength]
			return page.data[encoded.start:encoded.end]
		},
	})
}
