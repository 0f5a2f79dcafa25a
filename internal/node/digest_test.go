package node

import (
	"crypto"
	"crypto/ed25519"
	"net/netip"
	"testing"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestDigestsCoverWhatAdmitsPeopleOrDeletesData(t *testing.T) {
	newSecrets := func() *config.Secrets {
		key, _, err := ed25519.GenerateKey(nil)
		if err != nil {
			t.Fatal(err)
		}
		return &config.Secrets{TokenKeys: []crypto.PublicKey{key}}
	}
	reference := newSettings(&config.Cluster{}, newSecrets())
	for _, changed := range []config.Cluster{{RetentionDays: 1}, {Tokens: auth.Provider{Audience: "classroom"}}} {
		if s := newSettings(&changed, newSecrets()); s.digest == reference.digest || s.tokenKeyDigest == reference.tokenKeyDigest {
			t.Errorf("%+v with another token key has the digests %q and %q, expected both to change", changed, s.digest, s.tokenKeyDigest)
		}
	}
}

func TestDigestCoversTheAddressesThatClientsDial(t *testing.T) {
	computeDigest := func(address string) string {
		relay := config.Node{ID: 1, Role: config.RoleRelay, PublicMediaAddress: netip.MustParseAddrPort(address)}
		return newSettings(&config.Cluster{Nodes: []config.Node{relay}}, &config.Secrets{}).digest
	}
	if digest := computeDigest("127.0.0.1:7000"); digest == computeDigest("127.0.0.1:7001") {
		t.Errorf("two addresses give the digest %s", digest)
	}
}
