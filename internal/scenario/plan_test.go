package scenario

import (
	"reflect"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/netem"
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
