package dtlssrtp

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

const (
	// maxFragmentCount bounds the fragments that wait, and so the size of a flight. WebRTC's usual flights have at most five.
	maxFragmentCount = 32
	// maxHeldRecordCount bounds the encrypted records that wait for the keys.
	maxHeldRecordCount = 4
	// encryptedEpoch is the epoch of the Finished messages and of later alerts.
	encryptedEpoch = 1
)

type fragment struct {
	handshake.Header
	// encoded holds the header and the data.
	encoded []byte
}

// messageReader turns the peer's datagrams, in any order and with any repeats, into its sequence of messages.
type messageReader struct {
	// nextSequence is the number of the oldest message that has not been discarded.
	nextSequence uint16
	// fragments is sorted by FragmentOffset.
	fragments   []fragment
	heldRecords [][]byte
}

// addDatagram retains datagram. cipher is nil until the keys are known.
func (r *messageReader) addDatagram(datagram []byte, cipher *ciphersuite.GCM) (err error) {
	records, _ := recordlayer.UnpackDatagram(datagram) // A malformed datagram has no records.
	for _, record := range records {
		err = cmp.Or(err, r.addRecord(record, cipher))
	}
	return err
}

func (r *messageReader) decryptHeldRecords(cipher *ciphersuite.GCM) (err error) {
	for _, record := range r.heldRecords {
		err = cmp.Or(err, r.addRecord(record, cipher))
	}
	r.heldRecords = nil
	return err
}

// addRecord returns an error for an alert that ends the handshake. It ignores ChangeCipherSpec, which the epoch implies.
func (r *messageReader) addRecord(record []byte, cipher *ciphersuite.GCM) error {
	var header recordlayer.Header
	var content []byte
	switch {
	case header.Unmarshal(record) != nil || header.Epoch > encryptedEpoch:
	case header.Epoch != encryptedEpoch:
		content = record[recordlayer.FixedHeaderSize:]
	case cipher != nil:
		content = decryptRecord(cipher, record)
	case len(r.heldRecords) < maxHeldRecordCount &&
		!slices.ContainsFunc(r.heldRecords, func(held []byte) bool { return bytes.Equal(held, record) }):
		r.heldRecords = append(r.heldRecords, record)
	}
	if header.ContentType == protocol.ContentTypeAlert && isClosingAlert(content) {
		return fmt.Errorf("DTLS handshake: the peer has sent alert %d", content[1])
	}
	if header.ContentType == protocol.ContentTypeHandshake {
		r.addFragments(content, header.Epoch == encryptedEpoch)
	}
	return nil
}

// addFragments accepts a Finished message only if isEncrypted is true, and the others only if it is false.
func (r *messageReader) addFragments(content []byte, isEncrypted bool) {
	var f fragment
	for f.Unmarshal(content) == nil && handshake.HeaderLength+int(f.FragmentLength) <= len(content) {
		size := handshake.HeaderLength + f.FragmentLength
		f.encoded, content = content[:size], content[size:]
		if isEncrypted == (f.Type == handshake.TypeFinished) && f.MessageSequence >= r.nextSequence &&
			f.FragmentOffset+f.FragmentLength <= f.Length && len(r.fragments) < maxFragmentCount &&
			!slices.ContainsFunc(r.fragments, func(other fragment) bool { return other.Header == f.Header }) {
			r.fragments = append(r.fragments, f)
		}
	}
	slices.SortStableFunc(r.fragments, func(a, b fragment) int { return cmp.Compare(a.FragmentOffset, b.FragmentOffset) })
}

// assembleMessage returns the message with the number nextSequence+offset as one fragment. It returns nil while a part is missing,
// or if the message does not have messageType. Fragments may overlap, because a peer can divide a repeat differently.
func (r *messageReader) assembleMessage(offset int, messageType handshake.Type) (message []byte) {
	whole := handshake.Header{Type: messageType, MessageSequence: r.nextSequence + uint16(offset)}
	for _, f := range r.fragments {
		if f.Type != whole.Type || f.MessageSequence != whole.MessageSequence {
			continue
		}
		if f.FragmentLength == f.Length {
			return f.encoded
		}
		if message == nil {
			whole.Length, whole.FragmentLength = f.Length, f.Length
			message, _ = whole.Marshal() // It never fails.
		}
		size := uint32(len(message) - handshake.HeaderLength)
		if f.Length == whole.Length && f.FragmentOffset <= size && size < f.FragmentOffset+f.FragmentLength {
			message = append(message, f.encoded[handshake.HeaderLength+size-f.FragmentOffset:]...)
		}
	}
	if len(message) != handshake.HeaderLength+int(whole.Length) {
		return nil
	}
	return message
}

// discardMessage advances nextSequence.
func (r *messageReader) discardMessage() {
	r.fragments = slices.DeleteFunc(r.fragments, func(f fragment) bool { return f.MessageSequence == r.nextSequence })
	r.nextSequence++
}
