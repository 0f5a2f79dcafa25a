package auth

import (
	"errors"

	"github.com/golang-jwt/jwt/v5"
)

// gatewayKeyID is the "kid" of the tokens that gateways issue.
const gatewayKeyID = "classroom-gateway"

// Every holder of the whole ticket key can already admit anyone to a class, so tokens signed with a key derived
// from it grant nothing new, provided that they cannot manage classes.
var errGatewayAdmin = errors.New("a token that a gateway issues cannot have role admin or integration")

// SignToken returns a token for a role in a class, which a TokenVerifier with the same ticket keys accepts.
func (s *TicketSealer) SignToken(claims Claims) (string, error) {
	if claims.Role.ManagesClasses() {
		return "", errGatewayAdmin
	}
	key := (*s.keys.Load())[0].signingKey
	if key == nil {
		return "", ErrRelayKey
	}
	return signToken(key, gatewayKeyID, claims)
}

// GetKeyIDs returns one byte for each key, the sealing key's first.
func (s *TicketSealer) GetKeyIDs() (ids []byte) {
	for _, key := range *s.keys.Load() {
		ids = append(ids, key.id)
	}
	return ids
}

func (s *TicketSealer) getTokenKeys(token *jwt.Token) (any, error) {
	if claims, isParsed := token.Claims.(*jwtClaims); !isParsed || claims.Role.ManagesClasses() {
		return nil, errGatewayAdmin
	}
	var set jwt.VerificationKeySet
	for _, key := range *s.keys.Load() {
		set.Keys = append(set.Keys, key.verifyingKey)
	}
	return set, nil
}
