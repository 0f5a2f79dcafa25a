package stream

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// signedMuteSets holds what cores have signed. Only a core can sign the union of two sets, so each stays until another includes it.
type signedMuteSets struct {
	sets []wire.SignedMutes
	// version counts the changes of sets.
	version uint32
}

// GetSignedMutes returns the newest sets of mutes that cores have signed, and the count of their changes.
func (u *Upstream) GetSignedMutes() (sets []wire.SignedMutes, version uint32) {
	return u.signedMutes.sets, u.signedMutes.version
}

// HasSignedMutes reports whether one of the signed sets includes mutes.
func (u *Upstream) HasSignedMutes(mutes *class.Mutes) bool {
	for index := range u.signedMutes.sets {
		if u.signedMutes.sets[index].Mutes.Includes(mutes) {
			return true
		}
	}
	return false
}

// AddSignedMutes merges signed, which is from a parent or has a signature that the caller has checked or made.
func (u *Upstream) AddSignedMutes(signed *wire.SignedMutes) {
	u.Merger.AddMutes(&signed.Mutes)
	if signed.Signature == "" {
		return
	}
	kept := []wire.SignedMutes{*signed}
	for _, stored := range u.signedMutes.sets {
		isRenewal := stored.Mutes == signed.Mutes && stored.Signature != signed.Signature &&
			(u.Verifier == nil || u.Verifier.VerifyMutes(signed) == link.SignatureCurrent)
		if !isRenewal && stored.Mutes.Includes(&signed.Mutes) {
			return
		}
		if !signed.Mutes.Includes(&stored.Mutes) && len(kept) < link.MaxCoreCount {
			kept = append(kept, stored)
		}
	}
	u.signedMutes = signedMuteSets{sets: kept, version: u.signedMutes.version + 1}
}

// ReturnMutes sends each signed set on each connection that has not carried all of its mutes in either direction.
func (u *Upstream) ReturnMutes() {
	for index := range u.signedMutes.sets {
		u.sendMutes(&u.signedMutes.sets[index], true)
	}
}

// OfferMutes is ReturnMutes for a teacher's own decisions.
func (u *Upstream) OfferMutes(signed *wire.SignedMutes) { u.sendMutes(signed, false) }

func (u *Upstream) sendMutes(signed *wire.SignedMutes, isEnforced bool) {
	for _, source := range u.sources {
		mutes := source.replicated.mutes
		hasChanged := isEnforced && mutes.MergeEnforced(&signed.Mutes) || mutes.Merge(&signed.Mutes)
		if source.Session != nil && hasChanged && source.queueControl(wire.AppendMutes(nil, signed)) {
			source.replicated.mutes = mutes
		}
	}
}

func (u *Upstream) handleMutes(source *Source, body []byte) error {
	signed, err := wire.DecodeMutes(body)
	if err != nil {
		return err
	}
	if u.AddSignedMutes(&signed); signed.Signature != "" {
		source.replicated.mutes.MergeEnforced(&signed.Mutes)
	}
	return nil
}
