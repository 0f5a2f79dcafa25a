package dtlssrtp

import (
	"crypto/ecdh"
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/prf"
)

// The sizes of a MasterKey of AEAD_AES_128_GCM (RFC 7714).
const (
	KeySize  = 16
	SaltSize = 12
)

// exporterLabel is from RFC 5764, section 4.2.
const exporterLabel = "EXTRACTOR-dtls_srtp"

// MasterKey is the input of SRTP's key derivation for one direction.
type MasterKey struct {
	Key  [KeySize]byte
	Salt [SaltSize]byte
}

// Keys is all that remains of a handshake.
type Keys struct {
	Send, Receive MasterKey
	Records       RecordKeys
}

func (h *Handshake) generateEphemeralKey() (err error) {
	h.ephemeralKey, err = ecdh.P256().GenerateKey(rand.Reader)
	return err
}

// deriveMasterSecret needs a transcript that ends with the ClientKeyExchange (RFC 7627, section 4).
func (h *Handshake) deriveMasterSecret() ([]byte, error) {
	peerKey, err := ecdh.P256().NewPublicKey(h.peerEphemeralKey)
	if err != nil {
		return nil, err
	}
	preMasterSecret, err := h.ephemeralKey.ECDH(peerKey)
	if err != nil {
		return nil, err
	}
	sessionHash := sha256.Sum256(h.transcript)
	return prf.ExtendedMasterSecret(preMasterSecret, sessionHash[:], sha256.New)
}

// deriveKeys sets masterSecret, keys and cipher, and decrypts the records that have waited for them.
func (h *Handshake) deriveKeys() (err error) {
	h.masterSecret, err = h.deriveMasterSecret()
	if err != nil {
		return err
	}
	records, err := prf.GenerateEncryptionKeys(
		h.masterSecret, h.clientRandom[:], h.serverRandom[:], 0, recordKeySize, recordIVSize, sha256.New)
	if err != nil {
		return err
	}
	seed := slices.Concat([]byte(exporterLabel), h.clientRandom[:], h.serverRandom[:])
	material, err := prf.PHash(h.masterSecret, seed, 2*(KeySize+SaltSize), sha256.New)
	if err != nil {
		return err
	}
	k, salts := &h.keys, material[2*KeySize:]
	k.Send = MasterKey{[KeySize]byte(material), [SaltSize]byte(salts)}
	k.Receive = MasterKey{[KeySize]byte(material[KeySize:]), [SaltSize]byte(salts[SaltSize:])}
	k.Records.local = recordKey{[recordKeySize]byte(records.ClientWriteKey), [recordIVSize]byte(records.ClientWriteIV)}
	k.Records.remote = recordKey{[recordKeySize]byte(records.ServerWriteKey), [recordIVSize]byte(records.ServerWriteIV)}
	if h.isServer {
		k.Send, k.Receive = k.Receive, k.Send
		k.Records.local, k.Records.remote = k.Records.remote, k.Records.local
	}
	h.cipher, err = k.Records.newCipher()
	if err != nil {
		return err
	}
	return h.reader.decryptHeldRecords(h.cipher)
}
