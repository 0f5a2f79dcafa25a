package wire

import (
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestOnlyThePersonOfTheDigestCompletesAnIdentity(t *testing.T) {
	person := link.Identity{Role: link.RoleStudent, Session: 7, User: "ab", Name: strings.Repeat("я", 100)}
	digested := link.Identity{Role: link.RoleStudent, Session: 7, User: person.GetDigest(), IsDigest: true}
	header := AppendBody(AppendHeader(nil, Header{}), ChunkRequest, []byte{1})
	if actual := CompleteIdentity(&digested, AppendIdentity(header, &person)); actual == nil || *actual != person {
		t.Errorf("identity = %+v, expected %+v", actual, person)
	}
	for _, other := range []link.Identity{{User: "ab"}, {User: "a", Name: "b" + person.Name[2:]}, {User: digested.User}} {
		if CompleteIdentity(&digested, AppendIdentity(header, &other)) != nil {
			t.Errorf("%+v was accepted", other)
		}
	}
	if CompleteIdentity(&digested, header) != nil || CompleteIdentity(&digested, nil) != nil {
		t.Error("a datagram without an identity was accepted")
	}
}
