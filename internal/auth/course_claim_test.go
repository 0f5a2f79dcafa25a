package auth

import (
	"encoding/json"
	"testing"
)

func TestClaimCourseCountsOnlyWithoutAClass(t *testing.T) {
	for payload, expected := range map[string]string{
		`{"course":"maths"}`: "maths", `{"class":"a","course":"maths"}`: "", `{"class":"a","course":{"id":7}}`: "",
		`{"Course":"maths"}`: "",
	} {
		var claims jwtClaims
		if err := json.Unmarshal([]byte(payload), &claims); err != nil || claims.Course != expected {
			t.Errorf("%s has the course %q and the error %v, expected %q", payload, claims.Course, err, expected)
		}
	}
}
