package client

import (
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/timeline"
)

// ChangeMembership commits changes, of which there may be none, and reads what has changed since the roster known. If the
// directory has been rolled back, it first gets known to recover from.
func (d *Directory) ChangeMembership(
	now timeline.Instant, known *membership.Roster, changes []membership.Change, done func(membership.Result, error),
) {
	d.proposeMembership(now, membership.Command{Known: known.Version, Changes: changes}, known, done)
}

func (d *Directory) proposeMembership(
	now timeline.Instant, command membership.Command, known *membership.Roster, done func(membership.Result, error),
) {
	proposal := directory.Command{Operation: directory.OperationMembership, Membership: new(command)}
	d.proposeCommand(now, proposal, func(now timeline.Instant, result *directory.Result, err error) {
		switch {
		case err != nil:
			done(membership.Result{}, err)
		case result.Membership == nil:
			done(membership.Result{}, ErrRefused)
		case result.Membership.NeedsCache:
			command.Cache = known
			d.proposeMembership(now, command, known, done)
		default:
			done(*result.Membership, nil)
		}
	})
}
