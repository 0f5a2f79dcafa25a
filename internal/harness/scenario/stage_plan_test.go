package scenario

import (
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
)

func TestEveryPairOfLinkTypesMeetsOnStage(t *testing.T) {
	s, err := Parse([]byte("duration: 10m\nclasses: [{viewers: 300, stage: {interval: 1500ms, stay: 6s..9s}}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	plan := Expand(s)
	getType := func(invitation Invitation) linkType {
		client := plan.FindClient(invitation.Volunteer)
		profile := client.NewLink().GetProfile(0)
		return linkType{client.LinkName, check.IsNarrow(float64(profile.Up.BitsPerSecond), float64(profile.Down.BitsPerSecond))}
	}
	pairs, invitations := map[[2]linkType]bool{}, plan.Classes[0].Invitations
	for index, first := range invitations {
		for _, second := range invitations[index+1:] {
			if second.At < first.At+first.Stay && second.Volunteer != first.Volunteer {
				pairs[[2]linkType{getType(first), getType(second)}], pairs[[2]linkType{getType(second), getType(first)}] = true, true
			}
		}
	}
	// Clean links are wide. Two narrow links of one class may miss each other, because T5 has no row for that pair.
	types := []linkType{{"clean", false}, {"fair", false}, {"poor", false}, {"bad", false}, {"fair", true}, {"poor", true}, {"bad", true}}
	for _, first := range types {
		for _, second := range types {
			if !pairs[[2]linkType{first, second}] && (first != second || !first.isNarrow) {
				t.Errorf("%v never meets %v", first, second)
			}
		}
	}
}

func TestThreeShortLessonsHaveEveryPairOfWideLossyLinks(t *testing.T) {
	s, err := Load("../../../scenarios/lossy-phones.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for firstSeed := uint64(1); firstSeed <= 6; firstSeed++ {
		pairs := map[[2]string]bool{}
		for s.Seed = firstSeed; s.Seed < firstSeed+3; s.Seed++ {
			plan, previous := Expand(s), ""
			for _, invitation := range plan.Classes[0].Invitations {
				client, name := plan.FindClient(invitation.Volunteer), ""
				if client.LinkName != "clean" && !check.IsNarrow(0, float64(client.NewLink().GetProfile(0).Down.BitsPerSecond)) {
					name = client.LinkName
				}
				if name != "" && previous != "" {
					pairs[[2]string{min(name, previous), max(name, previous)}] = true
				}
				previous = name
			}
		}
		if len(pairs) != 6 {
			t.Errorf("three seeds from %d have the pairs %v, expected 6", firstSeed, pairs)
		}
	}
}
