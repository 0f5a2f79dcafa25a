package membership

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/link"
)

// GatewayList holds the gateways of one version of the cluster file. The cluster's authority signs it, because any gateway can forge
// a Roster, and a node could not tell which of two gateways that revoke each other is stolen.
type GatewayList struct {
	IssuedUnixNanoseconds int64 `cbor:"1,keyasint"`
	// LastNodeID is that of the newest node whose addition the file follows.
	LastNodeID link.NodeID     `cbor:"2,keyasint"`
	Gateways   []ListedGateway `cbor:"3,keyasint"`
	// Signed is the encoding of the other fields, with the signature.
	Signed []byte `cbor:"-"`
}

// ListedGateway is an entry of a GatewayList.
type ListedGateway struct {
	ID link.NodeID `cbor:"1,keyasint"`
	Description
	// MinLastNodeID is the lowest GatewayList.LastNodeID of a list that does not precede the gateway's addition.
	MinLastNodeID link.NodeID `cbor:"2,keyasint,omitempty"`
}

func (l *GatewayList) deletesGateway(gateway ListedGateway) bool {
	return l.LastNodeID >= gateway.MinLastNodeID && !HasGateway(l.Gateways, gateway)
}

// HasGateway reports whether an element of gateways has the certificate of gateway.
func HasGateway(gateways []ListedGateway, gateway ListedGateway) bool {
	return slices.ContainsFunc(gateways, func(other ListedGateway) bool { return other.Fingerprint == gateway.Fingerprint })
}

// supersedesList reports whether l is at least as new as other, and deletes every gateway that other deletes.
func (l *GatewayList) supersedesList(other *GatewayList) bool {
	return l.IssuedUnixNanoseconds >= other.IssuedUnixNanoseconds && l.LastNodeID >= other.LastNodeID &&
		!slices.ContainsFunc(l.Gateways, other.deletesGateway)
}

// GatewayLists holds the lists that no other supersedes, the newest first. There is more than one only after an outdated cluster file
// has been signed. It is never modified.
type GatewayLists []*GatewayList

// AddList returns lists with added, and whether that differs from lists.
func (lists GatewayLists) AddList(added *GatewayList) (next GatewayLists, isChanged bool) {
	if slices.ContainsFunc(lists, func(l *GatewayList) bool { return l.supersedesList(added) }) {
		return lists, false
	}
	next = append(slices.DeleteFunc(slices.Clone(lists), added.supersedesList), added)
	slices.SortFunc(next, func(a, b *GatewayList) int { return cmp.Compare(b.IssuedUnixNanoseconds, a.IssuedUnixNanoseconds) })
	return next, true
}

// IsDeleted reports whether any list follows the addition of gateway and lacks it. No later list undoes that.
func (lists GatewayLists) IsDeleted(gateway ListedGateway) bool {
	return slices.ContainsFunc(lists, func(l *GatewayList) bool { return l.deletesGateway(gateway) })
}

// ListGateways returns the newest entry of each gateway that is not deleted.
func (lists GatewayLists) ListGateways() (gateways []ListedGateway) {
	for _, list := range lists {
		for _, gateway := range list.Gateways {
			if !HasGateway(gateways, gateway) && !lists.IsDeleted(gateway) {
				gateways = append(gateways, gateway)
			}
		}
	}
	return gateways
}

// ListIssueTimes returns the GatewayList.IssuedUnixNanoseconds of each list.
func (lists GatewayLists) ListIssueTimes() (issueTimes []int64) {
	for _, list := range lists {
		issueTimes = append(issueTimes, list.IssuedUnixNanoseconds)
	}
	return issueTimes
}

// SelectSigned returns the GatewayList.Signed of each list that knownIssueTimes lacks.
func (lists GatewayLists) SelectSigned(knownIssueTimes ...int64) (signed [][]byte) {
	for _, list := range lists {
		if !slices.Contains(knownIssueTimes, list.IssuedUnixNanoseconds) {
			signed = append(signed, list.Signed)
		}
	}
	return signed
}
