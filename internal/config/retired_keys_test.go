package config

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
)

func TestKeyFileTellsRetiredTicketKeysFromNewerOnes(t *testing.T) {
	cluster := &Cluster{SecretsDirectory: t.TempDir()}
	path := cluster.getSecretPath(ticketKeyFile)
	if err := writePEMFile(path, pemTicketKey, [][]byte{make([]byte, auth.TicketKeySize)}); err != nil {
		t.Fatal(err)
	}
	// sealers[i] were loaded after each step of the rotation that retired the key of tickets[i].
	var sealers [auth.MaxRetiredKeyCount + 3][3]*auth.TicketSealer
	var tickets []string
	for rotation := range sealers {
		tickets = append(tickets, requireValue(requireValue(loadTicketSealer(path)).Seal(auth.Ticket{Expiry: time.Now().Add(time.Hour)})))
		for step, runStep := range []func(KeyKind) error{cluster.AddKey, cluster.UseKey, cluster.RetireKeys} {
			if err := runStep(KeyTicket); err != nil {
				t.Fatal(err)
			}
			sealers[rotation][step] = requireValue(loadTicketSealer(path))
		}
	}
	for rotation := range sealers {
		for step, sealer := range sealers[rotation] {
			for index := max(rotation+1-auth.MaxRetiredKeyCount, 0); index < min(rotation+auth.MaxRetiredKeyCount, len(tickets)); index++ {
				if expected := index <= rotation+1; sealer.HasHadKeyOf(tickets[index]) != expected {
					t.Fatalf("after step %d of rotation %d, HasHadKeyOf(tickets[%d]) = %t", step, rotation, index, !expected)
				}
			}
		}
	}
}
