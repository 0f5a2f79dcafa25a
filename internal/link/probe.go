package link

// A server streams to a connection's new address only after the client has echoed a random number that
// was sent there. These datagrams belong to the Network, and start with a byte that is no version of the
// stream protocol.
const (
	challengePrefix = "\xf0ap?"
	responsePrefix  = "\xf0ap!"
	// ProbeSize is the size of a challenge and of a response.
	ProbeSize = len(challengePrefix) + len(ProbeNonce{})
)

// ProbeNonce is the random number of an address challenge.
type ProbeNonce [8]byte

// NewChallenge returns the datagram that asks for nonce to be echoed.
func NewChallenge(nonce ProbeNonce) []byte { return append([]byte(challengePrefix), nonce[:]...) }

// AnswerChallenge returns the response to datagram, or nil if it is not a challenge.
func AnswerChallenge(datagram []byte) []byte {
	if len(datagram) != ProbeSize || string(datagram[:len(challengePrefix)]) != challengePrefix {
		return nil
	}
	return append([]byte(responsePrefix), datagram[len(challengePrefix):]...)
}

// ParseResponse returns the nonce of datagram, if it is a response.
func ParseResponse(datagram []byte) (nonce ProbeNonce, isResponse bool) {
	if len(datagram) != ProbeSize || string(datagram[:len(responsePrefix)]) != responsePrefix {
		return nonce, false
	}
	return ProbeNonce(datagram[len(responsePrefix):]), true
}
