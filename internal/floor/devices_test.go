package floor

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// takeOver claims as an encoder if the user ID ends in "encoder".
func (s *testShard) takeOver(session link.Identity) {
	claim := EpochClaim{Class: testRoute.ID, Holder: session.Session, Time: 1, User: session.User}
	claim.IsEncoder = strings.HasSuffix(string(session.User), "encoder")
	if state := s.classes[testRoute.ID]; state != nil {
		claim.Previous = state.head.Epoch.Index
	}
	s.applyBatch(11, Batch{Claims: []EpochClaim{claim}})
}

func newBoardRequest(kind class.BoardOperationKind, page uint16) class.Request {
	operation := class.BoardOperation{Kind: kind, Page: page}
	if kind == class.BoardDraw {
		operation.Points = []class.Point{{X: 1}}
	}
	return class.Request{Kind: class.RequestBoard, Board: operation}
}

// requireUpload puts the image with seed on page through a write that has the session fields of fields.
func (s *testShard) requireUpload(page uint16, seed byte, fields SlideWrite, expected class.Refusal) {
	s.t.Helper()
	write := newSlideWrites(page, newImage(seed, 10))[0]
	write.Session, write.TabletUser, write.IsNew = fields.Session, fields.TabletUser, fields.IsNew
	var actual class.Refusal
	if result := s.applyWrite(write); result.Answer != nil {
		actual = result.Answer.Refusal
	}
	if actual != expected {
		s.t.Fatalf("the upload to page %d with %+v has refusal %d, expected %d", page, fields, actual, expected)
	}
	s.reportStamp(11, s.classes[testRoute.ID].head.Index, 100, true)
}

func TestSessionIsSupersededExactlyByAnotherDevicesLaterChange(t *testing.T) {
	for seed := range uint64(60) {
		s, random := newTestShard(t), rand.New(rand.NewPCG(seed, 0))
		devices := [2]link.Identity{newTeacherSession(teacher.User, 1), newTeacherSession(teacher.User, 2)}
		devices[random.IntN(2)].Role = link.RoleTablet
		var lastIndexes [2]class.EventIndex
		for range 1 + random.IntN(4) {
			device := random.IntN(2)
			lastIndexes[device] = s.requireAnswer(devices[device], newBoardRequest(class.BoardDraw, 0), 0).Index
		}
		closed := random.IntN(2)
		seenIndex := class.EventIndex(random.IntN(int(max(lastIndexes[0], lastIndexes[1])) + 1))
		if lastIndexes[closed] == 0 {
			seenIndex = max(seenIndex, 1)
		}
		successor := devices[closed]
		successor.Session = 3
		request := class.Request{Kind: class.RequestCloseSession, Session: devices[closed].Session, SeenIndex: seenIndex}
		actual := s.requireAnswer(successor, request, 0).ClosedSession.IsSuperseded
		if expected := lastIndexes[1-closed] > max(lastIndexes[closed], seenIndex); actual != expected {
			t.Errorf("seed %d: IsSuperseded of device %d is %t with the last changes %v and SeenIndex %d",
				seed, closed, actual, lastIndexes, seenIndex)
		}
	}
}

func TestTabletChangesTheBoardUntilAnotherUserTakesOver(t *testing.T) {
	s, tablet := newTestShard(t), newTablet()
	fields, clearing := SlideWrite{Session: tablet.Session, TabletUser: tablet.User}, newBoardRequest(class.BoardClear, 0)
	s.takeOver(teacher)
	s.takeOver(newTeacherSession(teacher.User, 5))
	s.requireAnswer(tablet, clearing, 0)
	s.requireUpload(1, 1, fields, 0)
	s.takeOver(newTeacherSession("substitute", 6))
	if outcome := s.requireAnswer(tablet, clearing, 0).Outcome; outcome != class.OutcomeReplaced {
		t.Errorf("the replaced teacher's tablet has outcome %d, expected OutcomeReplaced", outcome)
	}
	s.requireUpload(1, 2, fields, class.RefusalForbidden)
	s.takeOver(newTeacherSession(teacher.User, 7))
	s.requireUpload(1, 2, fields, 0)
}

func TestTakeoverMakesTheOperationsOfAReplacedTabletObsolete(t *testing.T) {
	for name, c := range map[string]struct {
		teachers []class.UserID
		expected bool
	}{
		"the laptop reloads":                  {[]class.UserID{teacher.User, teacher.User}, false},
		"an encoder takes over":               {[]class.UserID{teacher.User, "encoder"}, false},
		"the tablet's own teacher takes over": {[]class.UserID{"substitute", teacher.User}, false},
		"another teacher takes over":          {[]class.UserID{teacher.User, "substitute"}, true},
		"the teacher takes the class back":    {[]class.UserID{teacher.User, "substitute", teacher.User}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, earlier, later := newTestShard(t), newTablet(), newTablet()
			later.Session = 20
			for index, user := range c.teachers {
				s.takeOver(newTeacherSession(user, uint64(6+index)))
				if index == 1 {
					answer := s.requireAnswer(earlier, class.Request{Kind: class.RequestCheckSession}, 0)
					if isReplaced := answer.Outcome == class.OutcomeReplaced; isReplaced != c.expected {
						t.Errorf("RequestCheckSession reports a replacement: %t, expected %t", isReplaced, c.expected)
					}
				}
			}
			request := class.Request{Kind: class.RequestCloseSession, Session: earlier.Session}
			request.SeenIndex = s.classes[testRoute.ID].head.Index
			if actual := s.requireAnswer(later, request, 0).ClosedSession.IsSuperseded; actual != c.expected {
				t.Errorf("IsSuperseded = %t, expected %t", actual, c.expected)
			}
		})
	}
}

func TestLogDecidesWhichTeacherIsNewer(t *testing.T) {
	s := newTestShard(t)
	s.takeOver(newTeacherSession(teacher.User, 9))
	s.takeOver(newTeacherSession("substitute", 4))
	for session, expected := range map[uint64]class.Refusal{3: class.RefusalForbidden, 4: 0, 9: class.RefusalForbidden, 10: 0} {
		s.requireUpload(1, 1, SlideWrite{Session: session}, expected)
	}
	end := s.prepareWrite(class.Request{Kind: class.RequestEnd})
	end.Actor.Session = 9
	if result := s.applyCopy(end); result.Answer == nil || result.Answer.Refusal != class.RefusalForbidden {
		t.Errorf("the replaced session's end has the result %+v, expected RefusalForbidden", result)
	}
}

func TestOnlyAnUploadOfANewPageIsRefusedOnAnExistingOne(t *testing.T) {
	s, fields := newTestShard(t), SlideWrite{Session: teacher.Session, IsNew: true}
	s.requireAnswer(teacher, newInsertion(1), 0)
	s.requireAnswer(teacher, newInsertion(2), 0)
	for page := uint16(1); page <= 2; page++ {
		s.requireUpload(page, 1, fields, class.RefusalPageTaken)
		s.requireUpload(page, 1, SlideWrite{Session: teacher.Session}, 0)
	}
	s.requireUpload(3, 2, fields, 0)
	s.requireUpload(3, 2, fields, 0)
	s.requireUpload(3, 3, fields, class.RefusalPageTaken)
}

func TestUploadOfANewPageFillsOnlyAnUntouchedBlankOne(t *testing.T) {
	s, fields := newTestShard(t), SlideWrite{Session: teacher.Session, IsNew: true}
	s.requireAnswer(teacher, class.Request{Kind: class.RequestStart}, 0)
	for _, page := range []uint16{5, 4, 3} {
		s.showPage(page)
	}
	s.requireAnswer(newTablet(), newBoardRequest(class.BoardDeletePage, 2), 0)
	for page := uint16(2); page <= 5; page++ {
		s.requireUpload(page, 1, fields, class.RefusalPageTaken)
	}
	s.requireUpload(1, 1, fields, 0)
	// A repetition is accepted although the slide has been shown.
	s.showPage(1)
	s.requireUpload(1, 1, fields, 0)
}

func TestDrawIsRefusedUntilItsPageIsShown(t *testing.T) {
	s := newTestShard(t)
	requireDrawablePages := func(expected ...uint16) {
		t.Helper()
		for page := range uint16(4) {
			refusal := class.RefusalPageNotShown
			if slices.Contains(expected, page) {
				refusal = 0
			}
			s.requireAnswer(teacher, newBoardRequest(class.BoardDraw, page), refusal)
			for _, kind := range []class.BoardOperationKind{class.BoardDraw, class.BoardErase, class.BoardUndo} {
				s.requireAnswer(newTablet(), newBoardRequest(kind, page), refusal)
			}
		}
	}
	s.requireAnswer(core, class.Request{Kind: class.RequestSchedule}, 0)
	s.showPage(1)
	requireDrawablePages()
	s.requireAnswer(teacher, class.Request{Kind: class.RequestStart}, 0)
	requireDrawablePages(1)
	s.showPage(3)
	requireDrawablePages(1, 3)
	s.requireUpload(1, 1, SlideWrite{}, 0)
	requireDrawablePages(3)
}

func TestTabletWritesBesideAnEncoderWithAnotherUserID(t *testing.T) {
	for name, c := range map[string]struct {
		successors         []class.UserID
		hasSuccessorsWrite bool
		expected           class.Outcome
	}{
		"an encoder":                           {[]class.UserID{"encoder"}, false, class.OutcomeAccepted},
		"an encoder that reconnects":           {[]class.UserID{"encoder", "encoder"}, false, class.OutcomeAccepted},
		"two encoders":                         {[]class.UserID{"encoder", "spare encoder"}, false, class.OutcomeAccepted},
		"the laptop after an encoder":          {[]class.UserID{"encoder", teacher.User}, false, class.OutcomeAccepted},
		"an encoder after the laptop's return": {[]class.UserID{"substitute", teacher.User, "encoder"}, false, class.OutcomeAccepted},
		"a substitute after an encoder":        {[]class.UserID{"encoder", "substitute"}, false, class.OutcomeReplaced},
		"an encoder after a substitute":        {[]class.UserID{"substitute", "encoder"}, false, class.OutcomeReplaced},
		"a substitute's encoder and tablet":    {[]class.UserID{"encoder"}, true, class.OutcomeReplaced},
	} {
		t.Run(name, func(t *testing.T) {
			s, earlier, later := newTestShard(t), newTablet(), newTablet()
			clearing := newBoardRequest(class.BoardClear, 0)
			s.takeOver(teacher)
			for index, user := range c.successors {
				s.takeOver(newTeacherSession(user, uint64(6+index)))
			}
			if c.hasSuccessorsWrite {
				other := newTablet()
				other.User, other.Session = c.successors[0], 10
				s.requireAnswer(other, clearing, 0)
			}
			if actual := s.requireAnswer(earlier, clearing, 0).Outcome; actual != c.expected {
				t.Errorf("the tablet that joined first has outcome %d, expected %d", actual, c.expected)
			}
			later.Session = 11
			if actual := s.requireAnswer(later, clearing, 0).Outcome; actual != class.OutcomeAccepted {
				t.Errorf("the tablet that joined last has outcome %d, expected OutcomeAccepted", actual)
			}
			s.requireUpload(1, 1, SlideWrite{Session: later.Session, TabletUser: later.User}, 0)
		})
	}
}

func TestTabletOfAUserWhoNeverHeldTheEpochEndsAtAnotherUsersTakeover(t *testing.T) {
	for successor, expected := range map[class.UserID]class.Outcome{
		teacher.User: class.OutcomeAccepted, "spare encoder": class.OutcomeAccepted, "substitute": class.OutcomeReplaced,
	} {
		s := newTestShard(t)
		s.takeOver(newTeacherSession("encoder", 6))
		s.takeOver(newTeacherSession(successor, 7))
		if actual := s.requireAnswer(newTablet(), newBoardRequest(class.BoardClear, 0), 0).Outcome; actual != expected {
			t.Errorf("after the takeover by %q, the tablet has outcome %d, expected %d", successor, actual, expected)
		}
	}
}

func TestUploadWithoutASessionIsNoDevicesChange(t *testing.T) {
	for name, c := range map[string]struct{ isTabletClosed, hasTabletWrite, expected bool }{
		"the tablet's pending writing is kept":          {true, true, false},
		"the tablet's first writing is kept":            {true, false, false},
		"the tablet's change still precedes the upload": {false, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, tablet, laptop := newTestShard(t), newTablet(), newTeacherSession(teacher.User, 5)
			s.takeOver(laptop)
			request := class.Request{Kind: class.RequestCloseSession, SeenIndex: s.classes[testRoute.ID].head.Index}
			if c.hasTabletWrite {
				s.requireAnswer(tablet, newBoardRequest(class.BoardDraw, 0), 0)
			}
			s.requireUpload(1, 1, SlideWrite{}, 0)
			successor := laptop
			if c.isTabletClosed {
				successor = tablet
			}
			request.Session, successor.Session = successor.Session, 6
			if !c.isTabletClosed {
				s.takeOver(successor)
			}
			if actual := s.requireAnswer(successor, request, 0).ClosedSession.IsSuperseded; actual != c.expected {
				t.Errorf("IsSuperseded = %t, expected %t", actual, c.expected)
			}
		})
	}
}
