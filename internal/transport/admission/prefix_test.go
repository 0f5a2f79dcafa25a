package admission

import (
	"net/netip"
	"testing"
)

func TestPrefixIsEqualWithinOneSite(t *testing.T) {
	for _, test := range []struct {
		first, second string
		isEqual       bool
	}{
		{"192.0.2.1", "192.0.2.254", true}, {"192.0.2.1", "::ffff:192.0.2.9", true}, {"192.0.2.1", "198.51.100.1", false},
		{"2001:db8:1:2::1", "2001:db8:1:3::2", true}, {"2001:db8:1::1", "2001:db8:2::1", false},
	} {
		if isEqual := GetPrefix(netip.MustParseAddr(test.first)) == GetPrefix(netip.MustParseAddr(test.second)); isEqual != test.isEqual {
			t.Errorf("the prefixes of %s and %s are equal: %t, expected %t", test.first, test.second, isEqual, test.isEqual)
		}
	}
}
