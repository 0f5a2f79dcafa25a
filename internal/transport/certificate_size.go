package transport

import (
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

// maxCertificateChainSize is twice that of a certificate with an RSA key of 4,096 bits. A student chooses the key, and checking a
// signature of 200,000 bits would keep all other handshakes waiting for seconds.
const maxCertificateChainSize = 2560

// hasOversizedCertificate reports whether datagram has a fragment of a Certificate message beyond maxCertificateChainSize.
func hasOversizedCertificate(datagram []byte) bool {
	records, _ := recordlayer.UnpackDatagram(datagram) // pion discards a malformed datagram.
	for _, record := range records {
		if protocol.ContentType(record[0]) != protocol.ContentTypeHandshake || record[3]|record[4] != 0 { // Not epoch 0.
			continue
		}
		var header handshake.Header
		for rest := getRecordBody(record); header.Unmarshal(rest) == nil; {
			if header.Type == handshake.TypeCertificate && header.Length > maxCertificateChainSize {
				return true
			}
			rest = rest[min(handshake.HeaderLength+int(header.FragmentLength), len(rest)):]
		}
	}
	return false
}
