package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"zuhra.academy/classroom/internal/link"
)

// RouteKey computes link.RouteProof values. It derives from the ProofKey, so that a recorder can have it without that.
type RouteKey [sha256.Size]byte

func deriveRouteKey(proofKey []byte) RouteKey {
	mac := hmac.New(sha256.New, proofKey)
	mac.Write([]byte{routeKeyLabel})
	return RouteKey(mac.Sum(nil))
}

// ProveRoute returns link.ClassRoute.Proof.
func (k *RouteKey) ProveRoute(route link.ClassRoute) link.RouteProof {
	message := binary.BigEndian.AppendUint32([]byte{route.Shard}, uint32(route.ID))
	mac := hmac.New(sha256.New, k[:])
	mac.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(message, route.StartUnixSeconds), uint32(route.LogEpoch)))
	return link.RouteProof(mac.Sum(nil))
}

// VerifyRoute reports whether route has its proof. It is false if k is nil.
func (k *ProofKey) VerifyRoute(route link.ClassRoute) bool {
	return k != nil && k.RouteKey.ProveRoute(route) == route.Proof
}
