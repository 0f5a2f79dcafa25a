package node

import (
	"crypto"
	"crypto/ed25519"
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
	reference := newFileSettings(&config.Cluster{}, newSecrets(), nil)
	for _, changed := range []config.Cluster{{RetentionDays: 1}, {Tokens: auth.Provider{Audience: "classroom"}}} {
		if s := newFileSettings(&changed, newSecrets(), nil); s.digest == reference.digest || s.tokenKeyDigest == reference.tokenKeyDigest {
			t.Errorf("%+v with another token key has the digests %q and %q, expected both to change", changed, s.digest, s.tokenKeyDigest)
		}
	}
}
