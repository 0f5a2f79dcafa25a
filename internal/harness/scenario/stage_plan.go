package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/netem"
)

const (
	// handLeadTime is how long before an invitation its volunteer raises a hand.
	handLeadTime = 1500 * time.Millisecond
	// joinAllowance is how long after its join a student may be a volunteer.
	joinAllowance = 2 * time.Second
	// handoffAllowance covers the time from an invitation to its grant.
	handoffAllowance = 3 * time.Second
)

// Invitation is a time at which the teacher invites the first student of the hand queue.
type Invitation struct {
	At time.Duration
	// Stay is the time from the grant to the demotion.
	Stay time.Duration
	// ToggleStay, if positive, precedes Stay: the teacher demotes the student that long after the
	// first grant and invites the same student again.
	ToggleStay time.Duration
	// Forced invitations are sent even when the teacher sees no free slot.
	Forced bool
	// Volunteer is the student whom the teacher invites if it cannot read the queue. It may be empty.
	Volunteer class.UserID
}

// drawInvitations leaves out periodic invitations whose demotion would not fit in duration.
func drawInvitations(stage *Stage, duration time.Duration, random *rand.Rand) []Invitation {
	var invitations []Invitation
	gaps := DurationRange{stage.Interval / 2, stage.Interval * 3 / 2}
	for at := stage.Start; stage.Interval > 0 && at < duration; at += gaps.Draw(random) {
		invitation := Invitation{At: at, Stay: stage.Stay.Draw(random)}
		if random.Float64() < stage.ToggleShare {
			invitation.ToggleStay = stage.ToggleStay.Draw(random)
		}
		if at+handoffAllowance+invitation.ToggleStay+invitation.Stay <= duration {
			invitations = append(invitations, invitation)
		}
	}
	for _, burst := range stage.Bursts {
		for range burst.Count {
			invitations = append(invitations, Invitation{At: burst.At, Stay: stage.Stay.Draw(random), Forced: true})
		}
	}
	slices.SortStableFunc(invitations, func(a, b Invitation) int { return cmp.Compare(a.At, b.At) })
	return invitations
}

// linkType is a link class and whether the link is narrow.
type linkType struct {
	name     string
	isNarrow bool
}

// wideLossyWeight gives wide lossy links more of the stage, because T5 has a row for each pair of them. Narrow links
// share their rows, and the teacher already has a clean link.
const wideLossyWeight = 3

// repeatShare of the draws repeat the previous type. That leaves each type's share as it is, and lets a type meet
// itself about as often as any other. The rarest pair decides the number of seeds that a suite needs.
const repeatShare = 0.2

// minOpeningStudentCount students usually include two of each wide lossy type.
const minOpeningStudentCount = 50

// linkTypeSampler draws the link types of the students without replacement, and restarts when none remains.
// Every type thus comes on stage soon, and meets every other and itself.
type linkTypeSampler struct {
	// types is indexed like the students.
	types, all, remaining []linkType
	// opening holds the types of the first draws.
	opening  []linkType
	previous *linkType
}

func newLinkTypeSampler(students []Client) *linkTypeSampler {
	d := new(linkTypeSampler)
	for index := range students {
		student := &students[index]
		profile := student.drawProfile()
		own := linkType{student.LinkName, check.IsNarrow(float64(profile.Up.BitsPerSecond), float64(profile.Down.BitsPerSecond))}
		d.types = append(d.types, own)
		if slices.Contains(d.all, own) {
			continue
		}
		weight := wideLossyWeight
		if own.isNarrow {
			weight = 1
		} else if student.LinkClass == netem.Clean {
			weight = 2
		}
		d.all = append(d.all, slices.Repeat([]linkType{own}, weight)...)
	}
	return d
}

// setOpening orders the first draws so that any three consecutive seeds have every type, and every pair of wide lossy
// links, even if each has only eight invitations. It does nothing for a class that lacks the students.
func (d *linkTypeSampler) setOpening(seed uint64) {
	// A later speaker talks more than an earlier one, so the order of the classes alternates.
	step := 1 + seed/2%2
	getType := func(offset uint64, isNarrow bool) linkType {
		return linkType{(netem.Fair + netem.Class((seed+offset*step)%3)).String(), isNarrow}
	}
	opening := []linkType{
		{name: netem.Clean.String()}, getType(0, false), getType(0, false), getType(1, false), getType(1, false), getType(2, false),
		getType(0, true), getType(1, true),
	}
	if seed%2 == 0 {
		// The first volunteer has only just joined, which is hardest on a narrow link.
		opening[0], opening[6] = opening[6], opening[0]
	}
	isAbsent := func(t linkType) bool { return !slices.Contains(d.all, t) }
	if len(d.types) >= minOpeningStudentCount && !slices.ContainsFunc(opening, isAbsent) {
		d.opening = opening
	}
}

func (d *linkTypeSampler) drawType(random *rand.Rand) linkType {
	if len(d.opening) > 0 {
		drawn := d.opening[0]
		d.opening = d.opening[1:]
		return drawn
	}
	if d.previous != nil && random.Float64() < repeatShare {
		return *d.previous
	}
	if len(d.remaining) == 0 {
		d.remaining = slices.Clone(d.all)
	}
	index := random.IntN(len(d.remaining))
	drawn := d.remaining[index]
	d.remaining, d.previous = slices.Delete(d.remaining, index, index+1), &drawn
	return drawn
}

// assignVolunteers makes one student raise a hand before each invitation. It avoids those who may still be on stage.
func assignVolunteers(students []Client, invitations []Invitation, seed uint64, random *rand.Rand) {
	// The least recent volunteer is first.
	order, sampler := random.Perm(len(students)), newLinkTypeSampler(students)
	sampler.setOpening(seed)
	// A generator of its own keeps the rest of the plan independent of the number of invitations.
	typeRandom, freeTimes := rand.New(rand.NewPCG(students[0].Seed, 0)), make([]time.Duration, len(students))
	for index, invitation := range invitations {
		at, drawn := max(0, invitation.At-handLeadTime), sampler.drawType(typeRandom)
		isPresent := func(student int) bool {
			return students[student].JoinAt+joinAllowance <= at && students[student].LeaveAt > invitation.At+handoffAllowance
		}
		position := slices.IndexFunc(order, func(student int) bool {
			return sampler.types[student] == drawn && isPresent(student) && freeTimes[student] <= at
		})
		if position < 0 {
			position = slices.IndexFunc(order, isPresent)
		}
		if position < 0 {
			continue
		}
		volunteer := order[position]
		freeTimes[volunteer] = invitation.At + handoffAllowance + invitation.ToggleStay + invitation.Stay
		order = append(slices.Delete(order, position, position+1), volunteer)
		students[volunteer].IsVolunteer, invitations[index].Volunteer = true, students[volunteer].User
		students[volunteer].Hands = append(students[volunteer].Hands, HandChange{At: at, Raised: true})
	}
}
