package link

import (
	"bytes"
	"testing"
)

func FuzzAnswerChallenge(f *testing.F) {
	f.Add(NewChallenge(ProbeNonce{1, 7: 2}))
	f.Add(AnswerChallenge(NewChallenge(ProbeNonce{3})))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		response := AnswerChallenge(datagram)
		nonce, isResponse := ParseResponse(response)
		if isResponse != (response != nil) || isResponse && !bytes.Equal(NewChallenge(nonce), datagram) ||
			AnswerChallenge(response) != nil {
			t.Errorf("datagram %x has response %x", datagram, response)
		}
	})
}
