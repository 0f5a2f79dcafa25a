package floor

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const creationUnixSeconds = 1_800_000_000

// applyBatchAt applies batch, seconds after the class's creation, to a shard that is restored from its snapshot first.
func (s *testShard) applyBatchAt(seconds uint32, batch Batch) []Result {
	s.t.Helper()
	for _, part := range encodeParts(s) {
		if _, err := s.RestorePart(&part); err != nil {
			s.t.Fatal(err)
		}
	}
	s.lastIndex++
	var output recordedOutput
	entry := AppendConditions(EncodeBody(&batch), Conditions{RuleVersion: CurrentRules, UnixSeconds: creationUnixSeconds + seconds})
	if err := s.Apply(s.lastIndex, link.Address{Node: 1}, entry, &output); err != nil {
		s.t.Fatal(err)
	}
	return output.results
}

func TestOutageIsAGapUnlessTheClassHasEnded(t *testing.T) {
	newBatch := func(kind class.RequestKind) Batch {
		return Batch{Commands: []Command{NewCommand(&core, &class.Request{Kind: kind})}}
	}
	tick, end := Batch{IsTick: true}, newBatch(class.RequestEnd)
	gaps := []attendance.Gap{{Start: timeline.ClassOrigin.Add(20 * time.Second), End: timeline.ClassOrigin.Add(50 * time.Second)}}
	for name, test := range map[string]struct {
		before, after Batch
		expected      []attendance.Gap
	}{
		"running":                {tick, tick, gaps},
		"read before a tick":     {tick, Batch{}, gaps},
		"ended before a tick":    {tick, end, gaps},
		"ended before an outage": {end, tick, nil},
		"scheduled":              {newBatch(class.RequestSchedule), tick, gaps},
	} {
		s := newTestShard(t)
		s.applyBatchAt(0, newBatch(class.RequestReadLifecycle))
		s.applyBatchAt(10, tick)
		s.applyBatchAt(20, newStatusTick(20))
		s.applyBatchAt(20, test.before)
		s.applyBatchAt(50, test.after)
		data := s.applyBatchAt(50, Batch{Read: &FileRead{Class: testRoute.ID, File: FirstAttendanceFile}})[0].Data
		if page, err := report.DecodePage(data, creationUnixSeconds); err != nil || !slices.Equal(page.Gaps, test.expected) {
			t.Errorf("%s: the gaps are %v with error %v, expected %v", name, page.Gaps, err, test.expected)
		}
	}
}

func TestShortOutageChangesTheLifecycleReport(t *testing.T) {
	s, read := newTestShard(t), Batch{Commands: []Command{NewCommand(&core, &class.Request{Kind: class.RequestReadLifecycle})}}
	for _, seconds := range []uint32{0, 2, 5} {
		if recovery := s.applyBatchAt(seconds, read)[0].Lifecycle.RecoveryUnixSeconds; (recovery != 0) != (seconds == 5) {
			t.Errorf("at %d s, RecoveryUnixSeconds is %d", seconds, recovery)
		}
	}
}

func TestVisitsEndWithTheClassAlthoughItsStampIsLate(t *testing.T) {
	s := newTestShard(t)
	s.applyBatchAt(15, newVisitBatch(1, 15, newVisitStart("a", 1, 10)))
	s.applyBatchAt(20, Batch{Commands: []Command{NewCommand(&core, &class.Request{Kind: class.RequestEnd})}})
	// The first report after the end is delayed.
	s.applyBatchAt(44, newVisitBatch(2, 25))
	s.applyBatchAt(45, newVisitBatch(3, 45))
	s.requireAttended(map[class.UserID]int{"a": 10})
	s.applyBatchAt(55, Batch{Claims: []EpochClaim{{Class: testRoute.ID, Holder: 7, Time: toClassTime(55)}}})
	s.requireAttended(map[class.UserID]int{"a": 10})
}

// claimEpochAs opens the next epoch for the teacher user, or for a core if user is empty.
func (s *testShard) claimEpochAs(user class.UserID, seconds int) {
	previous := s.readClass(testRoute.ID).head.Epoch.Index
	claim := EpochClaim{Class: testRoute.ID, Previous: previous, Holder: 7, Time: toClassTime(seconds), User: user}
	s.applyBatchAt(0, Batch{Claims: []EpochClaim{claim}})
}

func TestAbsenceBeyondTheLivePeriodLimitIsAGap(t *testing.T) {
	s := newTestShard(t)
	s.claimEpochAs("teacher", 10)
	state := s.classes[testRoute.ID]
	snapshot := state.register.TakeSnapshot()
	snapshot.Liveness.LivePeriods = append(make([]attendance.Interval, attendance.MaxLivePeriodCount-1), snapshot.Liveness.LivePeriods...)
	*state.register = *attendance.New(state.state, state.members, state.tracker, &snapshot)
	s.claimEpochAs("", 20)
	s.claimEpochAs("teacher", 30)
	if gaps := s.readAttendance().Gaps; len(gaps) != 1 || gaps[0].Start > toClassTime(20) || gaps[0].End != toClassTime(30) {
		t.Errorf("the gaps are %v, expected one that covers 20 s to 30 s", gaps)
	}
}

func TestManyReconnectsDeductOnlyMissedLiveTime(t *testing.T) {
	const visitCount = 3 * attendance.MaxIntervalCount
	s, sequence := newTestShard(t), uint32(0)
	reportVisits := func(throughSeconds int, changes ...attendance.VisitChange) {
		sequence++
		batch := newVisitBatch(sequence, throughSeconds, changes...)
		batch.Commands[0].Visits.CountsLiveOnly = true
		s.applyBatch(21, batch)
	}
	for start := 0; start < 2*visitCount; start += 2 {
		reportVisits(start+1, newVisitStart("waiting", 1, start), newVisitEnd("waiting", 1, start+1))
	}
	s.claimEpochAs("teacher", 1000)
	reportVisits(1000, newVisitStart("waiting", 1, 1000), newVisitStart("two devices", 2, 1000))
	for start := 1000; start < 1000+2*visitCount; start += 2 {
		for _, user := range []class.UserID{"one device", "two devices"} {
			reportVisits(start+2, newVisitStart(user, 1, start), newVisitEnd(user, 1, start+1))
		}
	}
	s.requireAttended(map[class.UserID]int{"waiting": 2 * visitCount, "one device": visitCount, "two devices": 2 * visitCount})
}

func TestOfflineTimeAfterARelaysDeathIsNotAttended(t *testing.T) {
	s := newTestShard(t)
	s.applyBatch(21, newVisitBatch(1, 20, newVisitStart("failed over", 1, 10), newVisitStart("offline", 1, 10)))
	s.applyBatch(22, newVisitBatch(1, 80, newVisitStart("failed over", 1, 31), newVisitStart("offline", 1, 70)))
	s.requireAttended(map[class.UserID]int{"failed over": 70, "offline": 20})
}

func TestHandOfADeadRelaysStudentIsLowered(t *testing.T) {
	s := newTestShard(t)
	s.applyBatch(21, newVisitBatch(1, 1, newVisitStart("gone", 1, 1)))
	s.requireAnswer(newStudent("gone"), class.Request{Kind: class.RequestRaiseHand, LowersWhenAbsent: true}, 0)
	for sequence := 1; sequence <= 10; sequence++ {
		if s.applyBatch(22, newVisitBatch(uint32(sequence), 10*sequence)); sequence == 6 {
			s.requireHands("gone")
		}
	}
	s.requireHands()
}

func TestTimeBeforeTheFirstEntryIsAnOutage(t *testing.T) {
	read := Batch{Commands: []Command{NewCommand(&core, &class.Request{Kind: class.RequestReadLifecycle})}}
	slide := Batch{Slide: &SlideWrite{Class: testRoute.ID, Image: board.SlideImage{Size: 1, Width: 1, Height: 1}, Data: []byte{1}}}
	for name, first := range map[string]Batch{"none": {}, "command": read, "slide": slide} {
		for seconds, expected := range map[uint32][]attendance.Gap{
			10: nil, 40: {{Start: timeline.ClassOrigin, End: timeline.ClassOrigin.Add(40 * time.Second)}},
		} {
			s := newTestShard(t)
			s.applyBatchAt(seconds, first)
			data := s.applyBatchAt(seconds, Batch{Read: &FileRead{Class: testRoute.ID, File: FirstAttendanceFile}})[0].Data
			if page, err := report.DecodePage(data, creationUnixSeconds); err != nil || !slices.Equal(page.Gaps, expected) {
				t.Errorf("%s at %d s: the gaps are %v with error %v, expected %v", name, seconds, page.Gaps, err, expected)
			}
		}
	}
}

func TestTimeBeforeAnUpgradeFromFormat1IsAGap(t *testing.T) {
	checkedCount := 0
	for _, log := range readSampleLogs(t, "testdata/snapshots-version-1.cbor.gz") {
		for _, part := range log.Parts {
			s, id := &testShard{t: t, Shard: NewShard(), lastIndex: part.Index}, class.ID(part.ID)
			if _, err := s.RestorePart(&part); err != nil {
				t.Fatal(err)
			}
			if head := s.readClass(id).head; head.Ended || head.Index == 0 {
				continue
			}
			checkedCount++
			s.applyBatchAt(60, Batch{IsTick: true})
			expected := []attendance.Gap{{Start: timeline.ClassOrigin, End: timeline.ClassOrigin.Add(time.Minute)}}
			data := s.applyBatchAt(61, Batch{Read: &FileRead{Class: id, File: FirstAttendanceFile}})[0].Data
			if page, err := report.DecodePage(data, creationUnixSeconds); err != nil || !slices.Equal(page.Gaps, expected) {
				t.Errorf("class %d has the gaps %v with error %v, expected %v", id, page.Gaps, err, expected)
			}
		}
	}
	if checkedCount == 0 {
		t.Error("the samples have no running class")
	}
}
