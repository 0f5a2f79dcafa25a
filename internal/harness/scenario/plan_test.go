package scenario

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

func TestPlanDependsOnlyOnFileAndSeed(t *testing.T) {
	const source = "classes: [{viewers: 90, storms: [{at: 9s, over: 2s, share: 0.5}]}, {viewers: 9}]\n"
	first, second := Expand(parseOrFail(t, source)), Expand(parseOrFail(t, source))
	if !reflect.DeepEqual(first, second) {
		t.Error("the same seed gave two plans")
	}
	if reseeded := Expand(parseOrFail(t, source+"seed: 2\n")); reflect.DeepEqual(first.Clients, reseeded.Clients) {
		t.Error("another seed gave the same clients")
	}
}

func TestPlanFollowsSharesAndPromotesEveryLinkClass(t *testing.T) {
	plan := Expand(parseOrFail(t, "classes: [{viewers: 90, stage: {interval: 1s}}]\n"))
	var viewerCounts, volunteerCounts [netem.ClassCount]int
	smallScreenCount := 0
	for _, student := range plan.Clients[1:] {
		viewerCounts[student.LinkClass]++
		volunteerCounts[student.LinkClass] += len(student.Hands)
		if student.LayerCount < wire.LayerCount {
			smallScreenCount++
		}
		if len(student.Hands) > 0 && student.Hands[0].At < student.JoinAt {
			t.Errorf("%s raises a hand before joining", student.User)
		}
	}
	if viewerCounts != [...]int{60, 10, 10, 10} || smallScreenCount != 45 {
		t.Errorf("viewers by link class = %v, small screens = %d", viewerCounts, smallScreenCount)
	}
	if slices.Contains(volunteerCounts[:], 0) {
		t.Errorf("volunteers by link class = %v", volunteerCounts)
	}
	if teacher := plan.Clients[0]; teacher.Role != link.RoleTeacher || teacher.LinkClass != netem.Clean {
		t.Errorf("first client = %+v, expected a teacher on a clean link", teacher)
	}
}

func TestWithViewerCountKeepsProportions(t *testing.T) {
	original := parseOrFail(t, "classes: [{viewers: 70}, {viewers: 30}]\n")
	scaled := original.WithViewerCount(1000)
	if scaled.Classes[0].ViewerCount != 700 || scaled.GetViewerCount() != 1000 || original.GetViewerCount() != 100 {
		t.Errorf("scaled = %+v, original = %+v", scaled.Classes, original.Classes)
	}
}

func TestRandomFaultsFollowTheSeedAndDoNotOverlap(t *testing.T) {
	s := parseOrFail(t, `
classes: [{viewers: 1}]
random_faults:
  start: 2s
  end: 30s
  gap: 100ms..1s
  choices: [{action: pause, duration: 1s..3s}, {action: partition, duration: 200ms, repeat: 3, interval: 500ms}]
`)
	faults, end := Expand(s).Faults, s.RandomFaults.Start
	for _, f := range faults {
		if f.At < end || f.Duration.Min != f.Duration.Max {
			t.Errorf("a fault of %v at %v follows one that ends at %v", f.Duration, f.At, end)
		}
		end = f.At + f.Duration.Min + time.Duration(max(f.Repeat-1, 0))*f.Interval
	}
	if len(faults) < 7 || end > s.RandomFaults.End {
		t.Errorf("%d faults end at %v", len(faults), end)
	}
	s.Seed++
	if reflect.DeepEqual(Expand(s).Faults, faults) {
		t.Error("another seed drew the same faults")
	}
}

func TestInterruptionsSplitSessions(t *testing.T) {
	plan := Expand(parseOrFail(t, `
classes:
  - viewers: 1
    stage: {interval: 0s}
    storms: [{at: 8s, share: 1, hold: 7s}]
    interruptions:
      - {at: 20s, action: second_device}
      - {at: 10s, action: restart, duration: 2s}
      - {at: 11s, action: pause, duration: 5s}
      - {at: 30s, action: leave}
  - viewers: 1
`))
	expected := []Client{
		{Session: 0, JoinAt: plan.Clients[1].JoinAt, LeaveAt: 10 * time.Second, Departure: DepartureSilent},
		{Session: 1, JoinAt: 12 * time.Second, LeaveAt: 20 * time.Second, Departure: DepartureReplaced},
		{Session: 2, JoinAt: 20 * time.Second, LeaveAt: 30 * time.Second, Departure: DepartureClose},
	}
	if plan.Classes[0].SessionCount != 4 || plan.Classes[1].Teacher != 4 {
		t.Fatalf("classes = %+v", plan.Classes)
	}
	for index, e := range expected {
		c := &plan.Clients[1+index]
		if c.Index != 1+index || c.User != "student-1" || c.Person != 1 || len(c.Steps) > 0 ||
			c.Session != e.Session || c.JoinAt != e.JoinAt || c.LeaveAt != e.LeaveAt || c.Departure != e.Departure {
			t.Errorf("session %d = %+v", index, c)
		}
	}
	if hands := plan.Clients[2].Hands; len(hands) != 1 || hands[0].Raised {
		t.Errorf("the second session has the hand changes %+v, expected only the lowering", hands)
	}
}

func TestLinkChangesOverlapAndEnd(t *testing.T) {
	plan := Expand(parseOrFail(t, `
link_classes: {narrow: {base: bad, both: {cap: 200000}, up: {cap: 100000}}}
links: {narrow: 1}
classes:
  - viewers: 1
    link_changes:
      - {at: 10s, duration: 10s, down: {cap: 900000}}
      - {at: 15s, both: {mtu: 1280}}
`))
	student := &plan.Clients[1]
	accessLink := student.NewLink()
	for at, expected := range map[int][2]int64{9: {200_000, 0}, 10: {900_000, 0}, 15: {900_000, 1280}, 20: {200_000, 1280}} {
		profile := accessLink.GetProfile(time.Duration(at) * time.Second)
		if profile.Down.BitsPerSecond != expected[0] || int64(profile.Down.MTU) != expected[1] || profile.Up.BitsPerSecond != 100_000 {
			t.Errorf("link at %d s = %+v, expected the downlink's cap and MTU %v", at, profile, expected)
		}
	}
	if student.LinkName != "narrow" || student.LinkClass != netem.Bad || len(plan.Clients[0].LinkPeriods) > 0 {
		t.Errorf("clients = %+v", plan.Clients)
	}
}
