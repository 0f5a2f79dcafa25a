package dtlssrtp

import (
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

const (
	// maxDatagramSize fits IPv6's smallest MTU.
	maxDatagramSize = 1200
	maxFragmentSize = maxDatagramSize - recordlayer.FixedHeaderSize - handshake.HeaderLength
)

// flightWriter packs messages into records, and records into the datagrams of a flight.
type flightWriter struct {
	datagrams [][]byte
	// messageCount and recordCount are the next sequence numbers. recordCount is that of epoch 0.
	messageCount uint16
	recordCount  uint64
}

// takeFlight returns the datagrams that were written since its last call.
func (w *flightWriter) takeFlight() (flight [][]byte) {
	flight, w.datagrams = w.datagrams, nil
	return flight
}

// writeMessage writes a plaintext message, and returns it as one fragment.
func (w *flightWriter) writeMessage(message handshake.Message) ([]byte, error) {
	whole := w.numberMessage(message)
	encoded, err := whole.Marshal()
	if err != nil {
		return nil, err
	}
	header := whole.Header
	for {
		header.FragmentLength = min(header.Length-header.FragmentOffset, maxFragmentSize)
		prefix, _ := header.Marshal() // It never fails.
		w.writePlaintext(protocol.ContentTypeHandshake, prefix, encoded[handshake.HeaderLength+header.FragmentOffset:][:header.FragmentLength])
		header.FragmentOffset += header.FragmentLength
		if header.FragmentOffset == header.Length {
			return encoded, nil
		}
	}
}

// writeFinished writes ChangeCipherSpec and an encrypted Finished message, and returns that message.
func (w *flightWriter) writeFinished(verifyData []byte, cipher *ciphersuite.GCM) ([]byte, error) {
	finished := w.numberMessage(&handshake.MessageFinished{VerifyData: verifyData})
	record, err := encryptRecord(cipher, 0, finished)
	if err != nil {
		return nil, err
	}
	w.writePlaintext(protocol.ContentTypeChangeCipherSpec, nil, []byte{1})
	w.writeRecord(record, nil)
	return finished.Marshal()
}

func (w *flightWriter) numberMessage(message handshake.Message) *handshake.Handshake {
	w.messageCount++
	return &handshake.Handshake{Header: handshake.Header{MessageSequence: w.messageCount - 1}, Message: message}
}

// writePlaintext writes a record whose content is prefix followed by data.
func (w *flightWriter) writePlaintext(contentType protocol.ContentType, prefix, data []byte) {
	header := recordlayer.Header{
		ContentType: contentType, ContentLen: uint16(len(prefix) + len(data)), Version: protocol.Version1_2, SequenceNumber: w.recordCount,
	}
	w.recordCount++
	encodedHeader, _ := header.Marshal() // It fails only beyond 2^48 records.
	w.writeRecord(append(encodedHeader, prefix...), data)
}

// writeRecord writes the record that consists of prefix followed by data.
func (w *flightWriter) writeRecord(prefix, data []byte) {
	size := len(prefix) + len(data)
	if len(w.datagrams) == 0 || len(w.datagrams[len(w.datagrams)-1])+size > maxDatagramSize {
		w.datagrams = append(w.datagrams, nil)
	}
	last := &w.datagrams[len(w.datagrams)-1]
	*last = append(append(slices.Grow(*last, size), prefix...), data...)
}
