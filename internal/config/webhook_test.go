package config

import (
	"bytes"
	"encoding/base64"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestWebhookKeysOfValidSizesRoundTrip(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for size := 16; size < 80; size++ {
		key := make([]byte, size)
		_, _ = random.Read(key)
		encoded := base64.StdEncoding.EncodeToString(key)
		keys, err := parseWebhookKeys(strings.Repeat(" whsec_"+encoded+"\r\n\r\n", 2))
		if isValid := size >= 24 && size <= 64; isValid != (len(keys) == 2 && bytes.Equal(keys[1], key)) || isValid != (err == nil) {
			t.Errorf("a key of %d bytes gives %d keys and the error %v", size, len(keys), err)
		}
		if err != nil && strings.Contains(err.Error(), encoded) {
			t.Errorf("the error %q has the secret", err)
		}
	}
}

func FuzzParseWebhookKeys(f *testing.F) {
	f.Add("whsec_" + strings.Repeat("A", 32))
	f.Add("\n")
	f.Fuzz(func(t *testing.T, text string) {
		if keys, err := parseWebhookKeys(text); (err == nil) != (len(keys) > 0) {
			t.Errorf("%d keys and the error %v, expected exactly one of them", len(keys), err)
		}
	})
}
