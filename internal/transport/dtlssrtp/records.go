package dtlssrtp

import (
	"bytes"

	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/alert"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

const (
	recordKeySize = 16
	recordIVSize  = 4
	// alertSequenceNumber is above that of any other record, so an alert's nonce is unused.
	alertSequenceNumber = 1 << 20
)

type recordKey struct {
	key [recordKeySize]byte
	iv  [recordIVSize]byte
}

// RecordKeys are the keys of DTLS's own records. These 40 bytes let a connection send and authenticate a close_notify
// alert, which is how a browser hangs up, long after its Handshake is gone.
type RecordKeys struct {
	local, remote recordKey
}

func (k *RecordKeys) newCipher() (*ciphersuite.GCM, error) {
	return ciphersuite.NewGCM(k.local.key[:], k.local.iv[:], k.remote.key[:], k.remote.iv[:])
}

// SealCloseNotify returns the alert's datagram, or nil if the library refuses it.
func (k *RecordKeys) SealCloseNotify() []byte {
	cipher, err := k.newCipher()
	if err != nil {
		return nil
	}
	datagram, _ := encryptRecord(cipher, alertSequenceNumber, &alert.Alert{Level: alert.Warning, Description: alert.CloseNotify})
	return datagram
}

// IsClosingAlert reports whether datagram is the peer's authentic close_notify or fatal alert.
func (k *RecordKeys) IsClosingAlert(datagram []byte) bool {
	// Header, explicit nonce, level and description, tag.
	const sealedAlertSize = recordlayer.FixedHeaderSize + 8 + 2 + 16
	if len(datagram) != sealedAlertSize || protocol.ContentType(datagram[0]) != protocol.ContentTypeAlert {
		return false
	}
	cipher, err := k.newCipher()
	return err == nil && isClosingAlert(decryptRecord(cipher, datagram))
}

// EncodeFailure returns the datagram of a fatal alert before any keys exist.
func EncodeFailure() []byte {
	record := &recordlayer.RecordLayer{
		Header:  recordlayer.Header{Version: protocol.Version1_2, SequenceNumber: alertSequenceNumber},
		Content: &alert.Alert{Level: alert.Fatal, Description: alert.HandshakeFailure},
	}
	datagram, _ := record.Marshal() // The library accepts these constants.
	return datagram
}

func isClosingAlert(content []byte) bool {
	var decoded alert.Alert
	return decoded.Unmarshal(content) == nil && (decoded.Description == alert.CloseNotify || decoded.Level == alert.Fatal)
}

// encryptRecord returns a record of encryptedEpoch. sequenceNumber becomes the nonce, so no other content may use it.
func encryptRecord(cipher *ciphersuite.GCM, sequenceNumber uint64, content protocol.Content) ([]byte, error) {
	record := &recordlayer.RecordLayer{
		Header:  recordlayer.Header{Version: protocol.Version1_2, Epoch: encryptedEpoch, SequenceNumber: sequenceNumber},
		Content: content,
	}
	plaintext, err := record.Marshal()
	if err != nil {
		return nil, err
	}
	return cipher.Encrypt(record, plaintext)
}

// decryptRecord returns the content of record, or nil if that is not authentic.
func decryptRecord(cipher *ciphersuite.GCM, record []byte) []byte {
	plaintext, err := cipher.Decrypt(recordlayer.Header{}, bytes.Clone(record))
	if err != nil {
		return nil
	}
	return plaintext[recordlayer.FixedHeaderSize:]
}
