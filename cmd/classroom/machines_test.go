package main

import (
	"strings"
	"testing"
)

func FuzzParseMachine(f *testing.F) {
	f.Add("m1, north, [2001:db8::1], 192.0.2.1")
	f.Fuzz(func(t *testing.T, text string) {
		if machine, err := parseMachine(text); err == nil &&
			(!machine.Address.IsValid() || machine.PublicAddress.IsValid() != (strings.Count(text, ",") == 3)) {
			t.Errorf("%q gives %+v", text, machine)
		}
	})
}
