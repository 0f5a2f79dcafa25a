package floor

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/floor/legacy"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/wire"
)

// A message starts with messageMarker, its MessageKind and its Group. The marker doubles as the
// protocol version. It changes with the rules, because a replica would apply an entry of later rules wrongly.
const (
	messageMarker     = 0xF0 + byte(CurrentRules)
	messageHeaderSize = 3
)

// ErrMessageHeader reports a message of another protocol or version.
var ErrMessageHeader = fmt.Errorf("message does not start with the header of floor protocol version %d", CurrentRules)

// Message is a parsed message header and the body that follows it.
type Message struct {
	Kind  MessageKind
	Group Group
	Body  []byte
}

// ParseMessage splits data, which Body aliases.
func ParseMessage(data []byte) (Message, error) {
	if len(data) < messageHeaderSize || data[0] != messageMarker {
		return Message{}, ErrMessageHeader
	}
	return Message{Kind: MessageKind(data[1]), Group: Group(data[2]), Body: data[messageHeaderSize:]}, nil
}

// NewMessageHeader returns the bytes that precede a body.
func NewMessageHeader(kind MessageKind, group Group) []byte {
	return []byte{messageMarker, byte(kind), byte(group)}
}

// EncodeMessage returns a message whose body is one of this package's types.
func EncodeMessage(kind MessageKind, group Group, body any) []byte {
	return append(NewMessageHeader(kind, group), EncodeBody(body)...)
}

// EncodeBody returns the body of a message.
func EncodeBody(value any) []byte { return replicated.Encode(value) }

// DecodeBody decodes the body of a message into the value that target points to.
func DecodeBody(body []byte, target any) error { return replicated.Decode(body, target) }

// DecodeReply decodes the body of a MessageReply. It omits a malformed result, which must not cost other classes theirs.
func DecodeReply(body []byte) (*Reply, error) {
	if reply := new(Reply); DecodeBody(body, reply) == nil {
		reply.unpackResults()
		return reply, nil
	}
	var partial struct {
		Reply
		Results []cbor.RawMessage `cbor:"5,keyasint"`
	}
	err := DecodeBody(body, &partial)
	for _, encoded := range partial.Results {
		var result Result
		if DecodeBody(encoded, &result) == nil {
			partial.Reply.Results = append(partial.Reply.Results, result)
		}
	}
	partial.unpackResults()
	return &partial.Reply, err
}

// Request embeds a class.Request in CBOR as a byte string in its own strict encoding.
type Request struct{ class.Request }

// MarshalBinary implements encoding.BinaryMarshaler.
func (r Request) MarshalBinary() ([]byte, error) { return class.AppendRequest(nil, &r.Request), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *Request) UnmarshalBinary(data []byte) (err error) {
	r.Request, err = class.DecodeRequest(data)
	if err == nil {
		return nil
	}
	if answer, isValid := legacy.DecodeAnswer(data); isValid {
		r.Request, err = answer, nil
	}
	return err
}

// Answer embeds a class.Answer in CBOR.
type Answer struct{ class.Answer }

// MarshalBinary implements encoding.BinaryMarshaler.
func (a Answer) MarshalBinary() ([]byte, error) { return class.AppendAnswer(nil, &a.Answer), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (a *Answer) UnmarshalBinary(data []byte) (err error) {
	a.Answer, err = class.DecodeAnswer(data)
	return err
}

// Head embeds a wire.Head in CBOR.
type Head struct{ wire.Head }

// MarshalBinary implements encoding.BinaryMarshaler.
func (h Head) MarshalBinary() ([]byte, error) { return wire.AppendHead(nil, &h.Head), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (h *Head) UnmarshalBinary(data []byte) error {
	reader := codec.NewReader(data)
	h.Head = wire.ReadHead(&reader)
	return reader.Err()
}

// Event embeds a class.Event in CBOR.
type Event struct{ class.Event }

// MarshalBinary implements encoding.BinaryMarshaler.
func (e Event) MarshalBinary() ([]byte, error) { return class.AppendEvent(nil, &e.Event), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (e *Event) UnmarshalBinary(data []byte) (err error) {
	e.Event, err = class.DecodeEvent(data)
	return err
}
