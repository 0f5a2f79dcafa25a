package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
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

// assignVolunteers makes one student raise a hand before each invitation. Every second volunteer has
// a clean link and the others take the lossy classes in turn, so that every class gets on stage.
func assignVolunteers(students []Client, invitations []Invitation, firstTurn int, random *rand.Rand) {
	// The least recent volunteer is first.
	order := random.Perm(len(students))
	lossyClasses := []netem.Class{netem.Fair, netem.Poor, netem.Bad}
	for index, invitation := range invitations {
		at, linkClass := max(0, invitation.At-handLeadTime), netem.Clean
		if index%2 == 1 {
			linkClass = lossyClasses[(firstTurn+index/2)%len(lossyClasses)]
		}
		isPresent := func(student int) bool {
			return students[student].JoinAt+joinAllowance <= at && students[student].LeaveAt > invitation.At+handoffAllowance
		}
		position := slices.IndexFunc(order, func(student int) bool {
			return students[student].LinkClass == linkClass && isPresent(student)
		})
		if position < 0 {
			position = slices.IndexFunc(order, isPresent)
		}
		if position < 0 {
			continue
		}
		volunteer := order[position]
		order = append(slices.Delete(order, position, position+1), volunteer)
		students[volunteer].IsVolunteer, invitations[index].Volunteer = true, students[volunteer].User
		students[volunteer].Hands = append(students[volunteer].Hands, HandChange{At: at, Raised: true})
	}
}
