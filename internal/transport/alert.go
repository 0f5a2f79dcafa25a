package transport

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/alert"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

const (
	recordKeySize = 16
	recordIVSize  = 4
	// closeSequenceNumber is above that of any Finished record, so the alert's nonce is unused.
	closeSequenceNumber = 1 << 20
)

// alertKeys are the DTLS record keys. These 40 bytes let a connection send and authenticate a
// close_notify alert, which is how a browser hangs up, long after its DTLS state is gone.
type alertKeys struct {
	localKey, remoteKey [recordKeySize]byte
	localIV, remoteIV   [recordIVSize]byte
}

// keyLog obtains the master secret, which pion/dtls exports in no other way. It stays in memory.
type keyLog struct {
	line []byte
}

// Write receives a line in the NSS key log format: label, client random and master secret.
func (k *keyLog) Write(line []byte) (int, error) {
	k.line = bytes.Clone(line)
	return len(line), nil
}

func deriveAlertKeys(keyLogLine, serverRandom []byte, isServer bool) (alertKeys, error) {
	fields := bytes.Fields(keyLogLine)
	if len(fields) != 3 {
		return alertKeys{}, fmt.Errorf("the key log line has %d fields, expected 3", len(fields))
	}
	values, err := hex.AppendDecode(nil, bytes.Join(fields[1:], nil))
	if err != nil {
		return alertKeys{}, fmt.Errorf("decode the key log line: %w", err)
	}
	clientRandom, masterSecret := values[:len(fields[1])/2], values[len(fields[1])/2:]
	derived, err := prf.GenerateEncryptionKeys(masterSecret, clientRandom, serverRandom, 0, recordKeySize, recordIVSize, sha256.New)
	if err != nil {
		return alertKeys{}, fmt.Errorf("derive record keys: %w", err)
	}
	keys := alertKeys{
		localKey: [recordKeySize]byte(derived.ClientWriteKey), remoteKey: [recordKeySize]byte(derived.ServerWriteKey),
		localIV: [recordIVSize]byte(derived.ClientWriteIV), remoteIV: [recordIVSize]byte(derived.ServerWriteIV),
	}
	if isServer {
		keys = alertKeys{localKey: keys.remoteKey, remoteKey: keys.localKey, localIV: keys.remoteIV, remoteIV: keys.localIV}
	}
	return keys, nil
}

func (k *alertKeys) newCipher() (*ciphersuite.GCM, error) {
	return ciphersuite.NewGCM(k.localKey[:], k.localIV[:], k.remoteKey[:], k.remoteIV[:])
}

// sealCloseNotify returns the alert's datagram, or nil if the library refuses it.
func (k *alertKeys) sealCloseNotify() []byte {
	record := &recordlayer.RecordLayer{
		Header:  recordlayer.Header{Version: protocol.Version1_2, Epoch: 1, SequenceNumber: closeSequenceNumber},
		Content: &alert.Alert{Level: alert.Warning, Description: alert.CloseNotify},
	}
	plaintext, err := record.Marshal()
	if err != nil {
		return nil
	}
	gcm, err := k.newCipher()
	if err != nil {
		return nil
	}
	datagram, _ := gcm.Encrypt(record, plaintext)
	return datagram
}

// encodeHandshakeFailure returns the datagram of a fatal alert before any keys exist.
func encodeHandshakeFailure() []byte {
	record := &recordlayer.RecordLayer{
		Header:  recordlayer.Header{Version: protocol.Version1_2, SequenceNumber: closeSequenceNumber},
		Content: &alert.Alert{Level: alert.Fatal, Description: alert.HandshakeFailure},
	}
	datagram, _ := record.Marshal() // The library accepts these constants.
	return datagram
}

// isClosingAlert reports whether datagram is the peer's authentic close_notify or fatal alert.
func (k *alertKeys) isClosingAlert(datagram []byte) bool {
	// Header, explicit nonce, level and description, tag.
	const sealedAlertSize = recordlayer.FixedHeaderSize + 8 + 2 + 16
	if len(datagram) != sealedAlertSize || protocol.ContentType(datagram[0]) != protocol.ContentTypeAlert {
		return false
	}
	gcm, err := k.newCipher()
	if err != nil {
		return false
	}
	plaintext, err := gcm.Decrypt(recordlayer.Header{}, bytes.Clone(datagram))
	var content alert.Alert
	return err == nil && content.Unmarshal(plaintext[recordlayer.FixedHeaderSize:]) == nil &&
		(content.Description == alert.CloseNotify || content.Level == alert.Fatal)
}
