package dtlssrtp

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/extension"
)

// cipherSuiteID is WebRTC's mandatory suite (RFC 8827). Its mandatory curve, P-256, is faster in Go than X25519.
const cipherSuiteID = uint16(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256)

// The extensions that both ends send.
var (
	extendedMasterSecretExtension = &extension.UseExtendedMasterSecret{Supported: true}
	renegotiationExtension        = &extension.RenegotiationInfo{}

	srtpExtension         = &extension.UseSRTP{ProtectionProfiles: []extension.SRTPProtectionProfile{extension.SRTP_AEAD_AES_128_GCM}}
	pointFormatsExtension = &extension.SupportedPointFormats{PointFormats: []elliptic.CurvePointFormat{elliptic.CurvePointFormatUncompressed}}
)

// findExtension returns the first element of extensions that has the type T, or nil.
func findExtension[T extension.Extension](extensions []extension.Extension) (none T) {
	for _, candidate := range extensions {
		if found, hasType := candidate.(T); hasType {
			return found
		}
	}
	return none
}

// checkHello returns an error unless the fields of the peer's hello allow the package's fixed parameters.
func checkHello(version protocol.Version, cipherSuiteIDs []uint16, extensions []extension.Extension) error {
	srtp := findExtension[*extension.UseSRTP](extensions)
	curves := findExtension[*extension.SupportedEllipticCurves](extensions)
	algorithms := findExtension[*extension.SupportedSignatureAlgorithms](extensions)
	switch {
	case version != protocol.Version1_2:
		return fmt.Errorf("the version is %x, expected DTLS 1.2", version)
	case !slices.Contains(cipherSuiteIDs, cipherSuiteID):
		return fmt.Errorf("the cipher suites are %#x, expected %#x among them", cipherSuiteIDs, cipherSuiteID)
	case findExtension[*extension.UseExtendedMasterSecret](extensions) == nil:
		return errors.New("the extension extended_master_secret is missing")
	case srtp == nil || !slices.Contains(srtp.ProtectionProfiles, extension.SRTP_AEAD_AES_128_GCM):
		return errors.New("the extension use_srtp lacks the profile AEAD_AES_128_GCM")
	case curves != nil && !slices.Contains(curves.EllipticCurves, elliptic.P256):
		return fmt.Errorf("the curves are %v, expected P-256 among them", curves.EllipticCurves)
	case algorithms != nil && !slices.Contains(algorithms.SignatureHashAlgorithms, ownAlgorithm):
		return errors.New("the extension signature_algorithms lacks ECDSA with SHA-256")
	}
	return nil
}
