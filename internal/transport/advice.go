package transport

import (
	"encoding/binary"
	"time"

	"github.com/pion/stun/v4"

	"zuhra.academy/classroom/internal/transport/admission"
)

// The STUN attributes of admission. They are comprehension-optional (RFC 8489, section 14), so a browser ignores them.
const (
	// attrStandby and attrAbandoned are flags of a request: the dialer has another working connection, or has closed this dial.
	attrStandby   stun.AttrType = 0xC5A0
	attrAbandoned stun.AttrType = 0xC5A1
	// attrQuietTime, in a response, says that the server holds the ClientHello, and for how long it needs no repeat.
	attrQuietTime stun.AttrType = 0xC5A2
	// attrRetryDelay, in a response, says that the server has created no session, and when to ask again. The response is a
	// success, because a browser then backs off. It would repeat an unanswered request 20 times a second.
	attrRetryDelay stun.AttrType = 0xC5A3
)

// flagAttribute is an attribute without a value. It adds nothing to a message unless isSet is true.
type flagAttribute struct {
	kind  stun.AttrType
	isSet bool
}

// AddTo implements stun.Setter.
func (a flagAttribute) AddTo(message *stun.Message) error {
	if a.isSet {
		message.Add(a.kind, nil)
	}
	return nil
}

// delayAttribute holds milliseconds in 16 bits. It adds nothing to a message unless delay is at least one.
type delayAttribute struct {
	kind  stun.AttrType
	delay time.Duration
}

// AddTo implements stun.Setter.
func (a delayAttribute) AddTo(message *stun.Message) error {
	if a.delay >= time.Millisecond {
		message.Add(a.kind, binary.BigEndian.AppendUint16(nil, uint16(a.delay.Milliseconds())))
	}
	return nil
}

// readDelay returns the value of a delayAttribute, at most admission.MaxWait, or 0 if it is missing or malformed.
func readDelay(message *stun.Message, kind stun.AttrType) time.Duration {
	value, err := message.Get(kind)
	if err != nil || len(value) != 2 {
		return 0
	}
	return min(time.Duration(binary.BigEndian.Uint16(value))*time.Millisecond, admission.MaxWait)
}

func readPriority(request *stun.Message) admission.Priority {
	if request.Contains(attrStandby) {
		return admission.PriorityStandby
	}
	return admission.PriorityMedia
}
