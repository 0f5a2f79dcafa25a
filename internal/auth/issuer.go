package auth

import (
	"errors"

	"github.com/golang-jwt/jwt/v5"
)

// gatewayKeyID is the "kid" of the tokens that gateways issue.
const gatewayKeyID = "classroom-gateway"

var (
	gatewayTokenHeader = encodeTokenHeader(`{"alg":"EdDSA","kid":"` + gatewayKeyID + `","typ":"JWT"}`)
	// Every join gets a session token, and only gateways verify one. So it has an HMAC, which takes a twentieth of a signature's time.
	sessionTokenHeader = encodeTokenHeader(`{"alg":"HS256","kid":"classroom-session","typ":"JWT"}`)
)

// Every holder of the whole ticket key can already admit anyone to a class, so tokens signed with a key derived
// from it grant nothing new, provided that they cannot manage classes.
var errGatewayAdmin = errors.New("a token that a gateway issues cannot have role admin or integration")

// SignToken returns a token for a role in a class, which a TokenVerifier with the same ticket keys accepts.
func (s *TicketSealer) SignToken(claims Claims) (string, error) {
	if claims.Role.ManagesClasses() {
		return "", errGatewayAdmin
	}
	switch key := &(*s.keys.Load())[0]; {
	case key.signingKey == nil:
		return "", ErrRelayKey
	case claims.SessionClass != 0:
		return signToken(jwt.SigningMethodHS256, key.sessionKey, sessionTokenHeader, claims)
	default:
		return signToken(jwt.SigningMethodEdDSA, key.signingKey, gatewayTokenHeader, claims)
	}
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

// getSessionKeys returns the keys for a token that starts with sessionTokenHeader.
func (s *TicketSealer) getSessionKeys(token *jwt.Token) (any, error) {
	if claims, isParsed := token.Claims.(*jwtClaims); !isParsed || claims.SessionClass == 0 {
		return nil, errors.New("only a session token can have an HMAC")
	}
	var set jwt.VerificationKeySet
	for _, key := range *s.keys.Load() {
		// Anyone could compute an HMAC with the empty key of a relay.
		if key.sessionKey != nil {
			set.Keys = append(set.Keys, key.sessionKey)
		}
	}
	return set, nil
}
