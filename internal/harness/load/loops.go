package load

import (
	"slices"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

const (
	// clientsPerStageLoop keeps such a loop idle most of the time, so that its timers are late by about timerResolution.
	clientsPerStageLoop = 32
	// A class with more than dominantClassShare of the viewers shares no loop with the other classes.
	dominantClassShare = 0.75
)

// loopLayout assigns a generator's clients to its event loops.
type loopLayout struct {
	// The first audienceCount of totalCount loops run viewers, and the others the teachers and the volunteers.
	audienceCount, totalCount int
	// indexes holds the loop of each client.
	indexes []int
}

// planLoops separates the clients whose bursts of work would count against the deadlines of others, although real devices share no
// CPU: the stage from the audience, and a dominant class from its bystanders. The viewers of that class, or else all viewers, get
// loopCount loops.
func planLoops(clients []*scenario.Client, loopCount, cpuCount int) loopLayout {
	const mainGroup, bystanderGroup, stageGroup, groupCount = 0, 1, 2, 3
	dominantClass, hasDominantClass := findDominantClass(clients)
	groups := make([]int, len(clients))
	var sizes [groupCount]int
	for index, client := range clients {
		if isOnStageLoop(client) {
			groups[index] = stageGroup
		} else if hasDominantClass && client.ClassIndex != dominantClass {
			groups[index] = bystanderGroup
		}
		sizes[groups[index]]++
	}
	counts := [groupCount]int{mainGroup: loopCount, stageGroup: max(min(sizes[stageGroup]/clientsPerStageLoop, cpuCount/2), 1)}
	if sizes[bystanderGroup] > 0 {
		// With half as many clients as the others, these loops stay within their share of full CPUs.
		counts[bystanderGroup] = 1 + 2*loopCount*sizes[bystanderGroup]/sizes[mainGroup]
	}
	layout := loopLayout{audienceCount: loopCount + counts[bystanderGroup]}
	layout.totalCount = layout.audienceCount + counts[stageGroup]
	starts := [groupCount]int{bystanderGroup: loopCount, stageGroup: layout.audienceCount}
	var assignedCounts [groupCount]int
	for _, group := range groups {
		layout.indexes = append(layout.indexes, starts[group]+assignedCounts[group]%counts[group])
		assignedCounts[group]++
	}
	return layout
}

func findDominantClass(clients []*scenario.Client) (classIndex int, exists bool) {
	viewers, sizes := slices.DeleteFunc(slices.Clone(clients), isOnStageLoop), map[int]int{}
	for _, viewer := range viewers {
		sizes[viewer.ClassIndex]++
		if float64(sizes[viewer.ClassIndex]) > dominantClassShare*float64(len(viewers)) {
			return viewer.ClassIndex, true
		}
	}
	return 0, false
}

func isOnStageLoop(client *scenario.Client) bool {
	return client.Role == link.RoleTeacher || client.IsVolunteer
}
