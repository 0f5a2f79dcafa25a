package stream

import "zuhra.academy/classroom/internal/wire"

// SendMutes is OfferMutes for a node, whose mutes need no signature.
func (u *Upstream) SendMutes() {
	if u.Merger.mutesVersion != 0 {
		u.OfferMutes(&wire.SignedMutes{Mutes: u.Merger.mutes})
	}
}

// ReturnMutes is OfferMutes for a student or a moderator, who can only repeat what a node has signed.
func (u *Upstream) ReturnMutes() {
	if u.signedMutes != nil {
		u.OfferMutes(u.signedMutes)
	}
}

// OfferMutes sends signed on each connection that has not carried all of its mutes in either direction.
func (u *Upstream) OfferMutes(signed *wire.SignedMutes) {
	for _, source := range u.sources {
		mutes := source.replicated.mutes
		if source.Session != nil && mutes.Merge(&signed.Mutes) && source.queueControl(wire.AppendMutes(nil, signed)) {
			source.replicated.mutes = mutes
		}
	}
}

func (u *Upstream) handleMutes(source *Source, body []byte) error {
	signed, err := wire.DecodeMutes(body)
	if err != nil {
		return err
	}
	u.Merger.AddMutes(&signed.Mutes)
	source.replicated.mutes.Merge(&signed.Mutes)
	if u.signedMutes == nil || signed.Mutes == u.signedMutes.Mutes || signed.Mutes.HasNewerThan(&u.signedMutes.Mutes) {
		u.signedMutes = &signed
	}
	return nil
}
