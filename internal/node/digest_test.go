package node

import (
	"crypto"
	"crypto/ed25519"
	"maps"
	"testing"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestStatusCoversWhatAdmitsPeopleOrDeletesData(t *testing.T) {
	newSecrets := func() *config.Secrets {
		key, _, err := ed25519.GenerateKey(nil)
		if err != nil {
			t.Fatal(err)
		}
		return &config.Secrets{TokenKeys: []crypto.PublicKey{key}}
	}
	reference := newFileSettings(&config.Cluster{}, newSecrets(), listedNodes{})
	for _, changed := range []config.Cluster{{RetentionDays: 1}, {Tokens: auth.Provider{Audience: "classroom"}}} {
		settings := changed.GetSettings(config.RoleGateway)
		keyDigest := newFileSettings(&changed, newSecrets(), listedNodes{}).tokenKeyDigest
		if maps.Equal(settings, reference.file.GetSettings(config.RoleGateway)) || keyDigest == reference.tokenKeyDigest {
			t.Errorf("a changed file and token key give the settings %v and the digest %q, expected both to change", settings, keyDigest)
		}
		if !maps.Equal(changed.GetSettings(config.RoleRelay), reference.file.GetSettings(config.RoleRelay)) {
			t.Errorf("the settings %v would need a reload of the relays, which do not use them", settings)
		}
	}
}
