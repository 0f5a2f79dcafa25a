package wire

import (
	"math"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
)

// Dismissal is the reason why a node serves a session no longer.
type Dismissal uint8

// Dismissals.
const (
	// DismissalReplaced follows a newer session of the same person.
	DismissalReplaced Dismissal = iota + 1
	DismissalRemoved
	DismissalBanned
)

// Limits of a notice. Either a ticket or MaxNoticeRelayCount relays fit in MaxBodySize.
const (
	MaxNoticeRelayCount = 6
	maxCredentialSize   = 255
	maxAddressSize      = 64
)

// Notice tells a person about its admission. A field that is zero has not changed.
type Notice struct {
	Dismissal Dismissal
	// Ticket and Password replace the ICE credentials for later connections.
	Ticket, Password string
	// Relays lists current relays that the person can connect to.
	Relays []Endpoint
}

// Endpoint is a relay as clients reach it. Addresses have the form "IP:port", and TCPAddress can be empty.
type Endpoint struct {
	Node                link.NodeID
	Address, TCPAddress string
	Fingerprint         [32]byte
}

// AppendNotice appends a ChunkNotice.
func AppendNotice(dst []byte, notice *Notice) []byte {
	body := codec.AppendBytes(codec.AppendBytes([]byte{byte(notice.Dismissal)}, notice.Ticket), notice.Password)
	body = codec.AppendUint(body, len(notice.Relays))
	for _, relay := range notice.Relays {
		body = codec.AppendBytes(codec.AppendBytes(codec.AppendUint(body, relay.Node), relay.Address), relay.TCPAddress)
		body = append(body, relay.Fingerprint[:]...)
	}
	return AppendBody(dst, ChunkNotice, body)
}

// DecodeNotice decodes the body of a ChunkNotice. The result does not alias body.
func DecodeNotice(body []byte) (Notice, error) {
	r := codec.NewReader(body)
	notice := Notice{
		Dismissal: Dismissal(r.ReadUint(uint64(DismissalBanned))),
		Ticket:    string(r.ReadBytes(maxCredentialSize)), Password: string(r.ReadBytes(maxCredentialSize)),
	}
	for range r.ReadUint(MaxNoticeRelayCount) {
		relay := Endpoint{
			Node:    link.NodeID(r.ReadUint(math.MaxUint16)),
			Address: string(r.ReadBytes(maxAddressSize)), TCPAddress: string(r.ReadBytes(maxAddressSize)),
		}
		copy(relay.Fingerprint[:], r.ReadFixed(len(relay.Fingerprint)))
		notice.Relays = append(notice.Relays, relay)
	}
	if r.Err() != nil || r.Len() > 0 {
		return Notice{}, codec.ErrMalformed
	}
	return notice, nil
}
