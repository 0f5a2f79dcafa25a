package auth

import (
	"crypto/hmac"
	"errors"
	"fmt"

	"github.com/golang-jwt/jwt/v5"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// ProveJoin returns the proof that a gateway has verified token, and has admitted its person to the class id.
func (k *ProofKey) ProveJoin(token string, id class.ID) string {
	return fmt.Sprintf("%016x", uint64(k.computeProof(joinProofLabel, link.SessionClaim{Class: id}, []byte(token))))
}

// ReadProvenClaims returns the claims of token if proof is the result of ProveJoin. The token may have expired since, and its key may
// have been retired.
func (k *ProofKey) ReadProvenClaims(token string, id class.ID, proof string) (Claims, error) {
	if !hmac.Equal([]byte(proof), []byte(k.ProveJoin(token, id))) {
		return Claims{}, errors.New("the proof is not that of this token and class")
	}
	var parsed jwtClaims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &parsed); err != nil {
		return Claims{}, err
	}
	return parsed.convertClaims()
}
