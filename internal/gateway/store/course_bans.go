package store

import (
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

// CheckCourseBan returns a 403 error if claims names a student who is banned from course. It reads the cache, which is at most
// RefreshInterval old while floor control answers.
func (s *Store) CheckCourseBan(claims *auth.Claims, course string) error {
	if claims.Role == auth.RoleStudent && s.GetCourseBans().HasBan(course, claims.User) {
		return httpapi.NewError(http.StatusForbidden, api.CodeBanned, "student %q is banned from course %q", claims.User, course)
	}
	return nil
}
