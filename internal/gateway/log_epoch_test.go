package gateway

import (
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

// The fake directory creates no successor, so a join in another log epoch fails.
func TestTicketsOfAClassHaveOnlyTheLogEpochOfItsCreation(t *testing.T) {
	f, setLogEpoch := newFixtureWithSettableLogEpoch(t)
	setLogEpoch(20, true)
	if created := requireValue(f.Timetable.CreateClass(t.Context(), api.CreateClassRequest{Name: "algebra"})); created.LogEpoch != 20 {
		t.Errorf("the new class has log epoch %d, expected 20", created.LogEpoch)
	}
	request := api.Request{Token: f.signToken("algebra", auth.RoleStudent), Fingerprint: clientFingerprint}
	for confirmed, isCurrent := range map[link.LogEpoch]bool{0: false, 20: true, 30: false} {
		setLogEpoch(confirmed, isCurrent)
		if reply := requireValue(f.Joins.JoinClass(t.Context(), request)); reply.Class.LogEpoch != 20 || reply.IsProvisional == isCurrent {
			t.Errorf("with epoch %d: LogEpoch = %d and IsProvisional = %t", confirmed, reply.Class.LogEpoch, reply.IsProvisional)
		}
	}
	setLogEpoch(10, true)
	if _, err := f.Joins.JoinClass(t.Context(), request); getErrorCode(err) != api.CodeUnavailable {
		t.Errorf("in another current epoch: error = %v, expected code unavailable", err)
	}
}

func TestCachedClassThatARollbackLostAdmitsNobodyInTheNewLogEpoch(t *testing.T) {
	f, setLogEpoch := newFixtureWithSettableLogEpoch(t)
	requireValue(f.directory.EndClass(t.Context(), "physics", 0))
	setLogEpoch(20, true)
	request := api.Request{Token: f.signToken("physics", auth.RoleStudent), Fingerprint: clientFingerprint}
	if _, err := f.Joins.JoinClass(t.Context(), request); getErrorCode(err) != api.CodeNotFound {
		t.Errorf("error = %v, expected code not_found", err)
	}
}
