package actor

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

const (
	// The sample of full viewers has sampledShare of each link class, and at least minSampledCount. Viewers without video are drawn
	// separately, so that the rows of video have such a sample too.
	sampledShare, minSampledCount = 0.05, 100
	// sampleStream separates the draw of the sample from those of the plan.
	sampleStream = 1 << 40
	// headHandCount is the number of a storm's first hands that belong to full viewers, because the teacher invites from there.
	headHandCount = 2 * class.StudentSlotCount
)

// EnableLightViewers makes a light viewer of every student who needs no full client and is not in the sample. Every population of a
// plan chooses the same ones. It precedes NewActor.
func (p *Population) EnableLightViewers() { p.kinds = drawViewerKinds(p.plan) }

// IsLight reports whether client is a light viewer.
func (p *Population) IsLight(client *scenario.Client) bool {
	return p.getViewerKind(client) == check.ViewerLight
}

func (p *Population) getViewerKind(client *scenario.Client) check.ViewerKind {
	if p.kinds == nil || client == nil {
		return check.ViewerFull
	}
	return p.kinds[client.Index]
}

// isLightViewer reports whether user cannot go on stage.
func (p *Population) isLightViewer(user class.UserID) bool {
	return p.IsLight(p.plan.FindClient(user))
}

// drawViewerKinds returns the kind of each element of plan.Clients.
func drawViewerKinds(plan *scenario.Plan) []check.ViewerKind {
	needsFullClient := findFullClients(plan)
	candidates, studentCounts := map[string][]int{}, map[string]int{}
	for index := range plan.Clients {
		if client := &plan.Clients[index]; client.Role == link.RoleStudent {
			stratum := client.LinkName
			if client.LayerCount == 0 {
				stratum += " without video"
			}
			studentCounts[stratum]++
			if !needsFullClient[client.Person] {
				candidates[stratum] = append(candidates[stratum], index)
			}
		}
	}
	kinds, random := make([]check.ViewerKind, len(plan.Clients)), rand.New(rand.NewPCG(plan.Scenario.Seed, sampleStream))
	for _, name := range slices.Sorted(maps.Keys(candidates)) {
		sampledCount := max(int(math.Ceil(sampledShare*float64(studentCounts[name]))), minSampledCount)
		for rank, position := range random.Perm(len(candidates[name])) {
			kind := check.ViewerLight
			if rank < sampledCount {
				kind = check.ViewerSampled
			}
			kinds[candidates[name][position]] = kind
		}
	}
	return kinds
}

// findFullClients marks, by scenario.Client.Person, those who are likely to go on stage, and those whom the plan interrupts.
func findFullClients(plan *scenario.Plan) []bool {
	isFull := make([]bool, len(plan.Clients))
	for index := range plan.Clients {
		if client := &plan.Clients[index]; client.IsVolunteer || len(client.Steps) > 0 || client.Session > 0 {
			isFull[client.Person] = true
		}
	}
	type tap struct {
		at     time.Duration
		person int
	}
	for _, classPlan := range plan.Classes {
		for _, storm := range classPlan.Storms {
			var taps []tap
			for _, client := range plan.Clients[classPlan.Teacher:][:classPlan.SessionCount] {
				index := slices.IndexFunc(client.Hands, func(h scenario.HandChange) bool { return h.Raised && h.At >= storm.At })
				if index >= 0 {
					taps = append(taps, tap{client.Hands[index].At, client.Person})
				}
			}
			slices.SortStableFunc(taps, func(a, b tap) int { return cmp.Compare(a.at, b.at) })
			for _, first := range taps[:min(len(taps), headHandCount)] {
				isFull[first.person] = true
			}
		}
	}
	return isFull
}
