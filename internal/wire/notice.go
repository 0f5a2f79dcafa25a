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
	// DismissalRolledBack means that the class's log may lack events that the peer holds. Nodes get it too. A person joins again.
	DismissalRolledBack
	// DismissalRevoked follows the replacement of the ticket key. A person joins again.
	DismissalRevoked
	// DismissalPending ends no session. The node withholds the class for a removal or ban that may have been lifted.
	DismissalPending
)

// Limits of a notice. Either a ticket or MaxNoticeRelayCount relays fit in MaxBodySize.
const (
	MaxNoticeRelayCount = 6
	MaxRevokedNodeCount = 64
	MaxSessionTokenSize = MaxBodySize - 8
	maxCredentialSize   = 255
	maxAddressSize      = 56
)

// moveFlag encodes Notice.IsMove in the byte of the Dismissal.
const moveFlag = 0x40

// Notice tells a person about its admission. A field that is zero has not changed.
type Notice struct {
	Dismissal Dismissal
	// LogEpoch is the new one after DismissalRolledBack. Ticket then serves only the rejoin at a gateway.
	LogEpoch link.LogEpoch
	// Ticket and Password replace the ICE credentials for later connections.
	Ticket, Password string
	// SessionToken replaces a teacher's or moderator's token for HTTP requests. A notice with it has no other field.
	SessionToken string
	// Relays lists current relays that the person can connect to.
	Relays []Endpoint
	// IsMove asks a viewer to make the first of Relays its home, and to move there now.
	IsMove bool
	// Cores replaces the class's link.Cores, position by position, if Generation is higher than any before. Its addresses always apply.
	// Any further elements are replaced cores.
	Generation uint32
	Cores      []Endpoint
	// RevokedNodes accompanies Cores, and lists cores that an operator has revoked.
	RevokedNodes []link.NodeID
}

// Endpoint is a relay or a core as clients reach it. Addresses have the form "IP:port", and accept UDP and ICE-TCP.
// SecondAddress is of the other IP family, or empty.
type Endpoint struct {
	Node                   link.NodeID
	Domain                 link.Domain
	Address, SecondAddress string
	Fingerprint            [32]byte
}

// AppendNotice appends a ChunkNotice.
func AppendNotice(dst []byte, notice *Notice) []byte {
	body := codec.AppendBytes(codec.AppendBytes([]byte{byte(notice.Dismissal)}, notice.Ticket), notice.Password)
	if notice.IsMove {
		body[0] |= moveFlag
	}
	if notice.Dismissal == DismissalRolledBack {
		body = codec.AppendUint(body, notice.LogEpoch)
	}
	if body = appendEndpoints(body, notice.Relays); len(notice.Cores) > 0 || notice.SessionToken != "" {
		body = appendEndpoints(codec.AppendUint(body, notice.Generation), notice.Cores)
		for _, node := range notice.RevokedNodes {
			body = codec.AppendUint(body, node)
		}
	}
	if notice.SessionToken != "" {
		body = codec.AppendBytes(body, notice.SessionToken)
	}
	return AppendBody(dst, ChunkNotice, body)
}

func appendEndpoints(dst []byte, endpoints []Endpoint) []byte {
	dst = codec.AppendUint(dst, len(endpoints))
	for _, endpoint := range endpoints {
		dst = codec.AppendUint(codec.AppendUint(dst, endpoint.Node), endpoint.Domain)
		dst = codec.AppendBytes(codec.AppendBytes(dst, endpoint.Address), endpoint.SecondAddress)
		dst = append(dst, endpoint.Fingerprint[:]...)
	}
	return dst
}

func readEndpoints(r *codec.Reader, maxCount uint64) (endpoints []Endpoint) {
	for range r.ReadUint(maxCount) {
		endpoint := Endpoint{
			Node:    link.NodeID(r.ReadUint(math.MaxUint16)),
			Domain:  link.Domain(r.ReadUint(math.MaxUint16)),
			Address: string(r.ReadBytes(maxAddressSize)), SecondAddress: string(r.ReadBytes(maxAddressSize)),
		}
		copy(endpoint.Fingerprint[:], r.ReadFixed(len(endpoint.Fingerprint)))
		endpoints = append(endpoints, endpoint)
	}
	return endpoints
}

// DecodeNotice decodes the body of a ChunkNotice. The result does not alias body.
func DecodeNotice(body []byte) (Notice, error) {
	r := codec.NewReader(body)
	first := r.ReadByteValue()
	notice := Notice{
		Dismissal: Dismissal(first &^ moveFlag), IsMove: first&moveFlag != 0,
		Ticket: string(r.ReadBytes(maxCredentialSize)), Password: string(r.ReadBytes(maxCredentialSize)),
	}
	if notice.Dismissal == DismissalRolledBack {
		notice.LogEpoch = link.LogEpoch(r.ReadUint(math.MaxUint32))
	}
	notice.Relays = readEndpoints(&r, MaxNoticeRelayCount)
	if r.Len() > 0 {
		notice.Generation, notice.Cores = uint32(r.ReadUint(math.MaxUint32)), readEndpoints(&r, 2*link.MaxCoreCount)
		if len(notice.Cores) == 0 && notice.Generation == 0 {
			notice.SessionToken = string(r.ReadBytes(MaxSessionTokenSize))
		}
		if len(notice.Cores) < link.MaxCoreCount && notice.SessionToken == "" {
			r.Fail()
		}
		for len(notice.Cores) > 0 && r.Len() > 0 && len(notice.RevokedNodes) < MaxRevokedNodeCount {
			notice.RevokedNodes = append(notice.RevokedNodes, link.NodeID(r.ReadUint(math.MaxUint16)))
		}
	}
	if r.Err() != nil || r.Len() > 0 || notice.Dismissal > DismissalPending || notice.IsMove && len(notice.Relays) == 0 {
		return Notice{}, codec.ErrMalformed
	}
	return notice, nil
}
