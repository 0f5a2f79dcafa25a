package check

import "slices"

// waivers lists what the checker leaves out of a target although the target's text covers it.
// journal/bugs/k60-exemptions.md has the reasons.
var waivers = []struct{ target, description string }{
	{"T6", "the play rate across a hole in the audio"},
	{"T8", "a hand that is raised during an unanswered invitation"},
	{"T9", "a speaker's frames in the 1.5 s after its release"},
	{"T10", "a hidden page that is missing for no longer than its transfer at 16 kbit/s takes"},
	{"T15", "T2, T3 and T8 after a fault whose window overlaps another's, apart from the rows of the whole run"},
	{"T19", "paths with an MTU under 1,280, or a link between nodes that is slower than 200 ms, or than 120 ms with loss"},
	{quizTarget, "a refusal of a tap that reached no node before the reveal"},
}

// ListUnchecked describes what a pass does not show, for each target that checks enforce.
func ListUnchecked(checks []Check) (descriptions []string) {
	for _, waiver := range waivers {
		if slices.ContainsFunc(checks, func(c Check) bool { return c.Enforced && c.Target == waiver.target }) {
			descriptions = append(descriptions, waiver.target+": "+waiver.description)
		}
	}
	return descriptions
}
