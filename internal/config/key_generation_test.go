package config

import (
	"encoding/pem"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/auth"
)

func TestEachStepOfARotationRaisesTheKeyGeneration(t *testing.T) {
	for _, hasHeader := range []bool{true, false} {
		cluster := &Cluster{SecretsDirectory: t.TempDir()}
		path := cluster.getSecretPath(ticketKeyFile)
		if err := writePEMFile(path, pemTicketKey, [][]byte{make([]byte, auth.TicketKeySize)}); err != nil {
			t.Fatal(err)
		}
		var previous uint64
		for index, runStep := range slices.Repeat([]func(KeyKind) error{cluster.AddKey, cluster.UseKey, cluster.RetireKeys}, 3) {
			err := runStep(KeyTicket)
			if keys := requireValue(readPEMBlocks(path, pemTicketKey)); err == nil && !hasHeader {
				delete(keys[0].Headers, generationHeader)
				err = writePEMBlocks(path, keys)
			}
			generation := requireValue(loadTicketSealer(path)).GetGeneration()
			relayKeys, _ := pem.Decode(requireValue(cluster.encodeRelayKeyFile()))
			if err != nil || generation <= previous || hasHeader && requireValue(readKeyGeneration([]*pem.Block{relayKeys})) != generation {
				t.Fatalf("step %d: generation %d after %d, error %v, a relay's headers %v",
					index, generation, previous, err, relayKeys.Headers)
			}
			previous = generation
		}
	}
}

func TestInvalidKeyGenerationIsRefused(t *testing.T) {
	for _, text := range []string{"", "-1", "1.5", "18446744073709551615"} {
		_, err := readKeyGeneration([]*pem.Block{{Headers: map[string]string{generationHeader: text}}})
		if err == nil || !strings.Contains(err.Error(), "expected a decimal number") {
			t.Errorf("header %q: error = %v", text, err)
		}
	}
}
