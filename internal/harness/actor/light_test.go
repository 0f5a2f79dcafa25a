package actor

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
)

func TestSampleHasFivePercentAndAHundredOfEachLinkClass(t *testing.T) {
	s, err := scenario.Parse([]byte("duration: 30s\nlinks: {clean: 5000, fair: 900, poor: 100}\nclasses: [{name: physics, viewers: 6000}]"))
	if err != nil {
		t.Fatal(err)
	}
	plan := scenario.Expand(s)
	kinds, counts := drawViewerKinds(plan), map[string][check.ViewerLight + 1]int{}
	for index, client := range plan.Clients {
		if (client.IsVolunteer || index == plan.Classes[0].Teacher) && kinds[index] != check.ViewerFull {
			t.Errorf("%s goes on stage, but has the kind %d", client.User, kinds[index])
		}
		linkCounts := counts[client.LinkName]
		linkCounts[kinds[index]]++
		counts[client.LinkName] = linkCounts
	}
	if counts["clean"][check.ViewerSampled] != 250 || counts["fair"][check.ViewerSampled] != 100 ||
		counts["poor"][check.ViewerLight] != 0 || counts["clean"][check.ViewerLight] < 4700 {
		t.Errorf("the full, sampled and light viewers are %v", counts)
	}
	if !slices.Equal(kinds, drawViewerKinds(scenario.Expand(s))) {
		t.Error("two populations of one plan drew different samples")
	}
}

func TestModeratorInvitesNoLightViewer(t *testing.T) {
	f := newModeratorFixture(t, nil,
		scenario.Invitation{At: time.Second, Volunteer: "v"}, scenario.Invitation{At: time.Second, Volunteer: "w"})
	f.isLightViewer = func(user class.UserID) bool { return user != "b" }
	f.expectRequests(time.Second, "list 0")
	f.answerListing("abc", 3)
	f.expectRequests(time.Second, "invite b", "invite w")
}

func TestFewViewersWithVideoHaveASampleOfTheirOwn(t *testing.T) {
	s, err := scenario.Parse([]byte("duration: 30s\nlinks: {clean: 1}\n" +
		"classes: [{name: physics, viewers: 4000, data_saver_share: 1}, {name: algebra, viewers: 300}]"))
	if err != nil {
		t.Fatal(err)
	}
	plan, sampledCounts := scenario.Expand(s), [2]int{}
	for index, kind := range drawViewerKinds(plan) {
		if kind == check.ViewerSampled {
			sampledCounts[plan.Clients[index].ClassIndex]++
		}
	}
	if sampledCounts != [2]int{200, 100} {
		t.Errorf("the classes have %v sampled viewers, expected 200 without video and 100 with it", sampledCounts)
	}
}
