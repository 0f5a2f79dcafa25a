package gateway

import (
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

func TestTicketsOfANewClassHaveTheLatestKnownLogEpoch(t *testing.T) {
	f, setLogEpoch := newFixtureWithSettableLogEpoch(t)
	setLogEpoch(20, true)
	if created := requireValue(f.createClass(t.Context(), api.CreateClassRequest{Name: "algebra"})); created.LogEpoch != 20 {
		t.Errorf("the new class has log epoch %d, expected 20", created.LogEpoch)
	}
	for _, test := range []struct {
		confirmed link.LogEpoch
		isCurrent bool
		expected  uint32
	}{{0, false, 20}, {30, false, 30}, {10, true, 10}} {
		setLogEpoch(test.confirmed, test.isCurrent)
		request := api.Request{Token: f.signToken("algebra", auth.RoleStudent), Fingerprint: clientFingerprint}
		reply := requireValue(f.joinClass(t.Context(), request))
		if reply.Class.LogEpoch != test.expected || reply.IsProvisional == test.isCurrent {
			t.Errorf("%+v: LogEpoch = %d and IsProvisional = %t", test, reply.Class.LogEpoch, reply.IsProvisional)
		}
	}
}

func TestCachedClassThatARollbackLostAdmitsNobodyInTheNewLogEpoch(t *testing.T) {
	f, setLogEpoch := newFixtureWithSettableLogEpoch(t)
	requireValue(f.directory.EndClass(t.Context(), "physics", 0))
	setLogEpoch(20, true)
	request := api.Request{Token: f.signToken("physics", auth.RoleStudent), Fingerprint: clientFingerprint}
	if _, err := f.joinClass(t.Context(), request); getErrorCode(err) != api.CodeNotFound {
		t.Errorf("error = %v, expected code not_found", err)
	}
}
