// Package credential holds the values that both credentials and the formats of the HTTP API name. Package auth signs and verifies them.
package credential

import "zuhra.academy/classroom/internal/link"

// Role is the value of a token's "role" claim.
type Role string

// Roles of a token.
const (
	RoleStudent Role = "student"
	RoleTeacher Role = "teacher"
	// RoleModerator watches, and manages the stage, the hands and exclusions. It cannot draw or publish.
	RoleModerator Role = "moderator"
	// RoleTablet is that of a session that a teacher's token has opened on a second device. No token has it.
	RoleTablet Role = "tablet"
	// RoleAdmin creates, lists and ends classes, and cannot join one.
	RoleAdmin Role = "admin"
)

// GetLinkRole returns the role of a connection made with r, or 0 if r cannot join a class.
func (r Role) GetLinkRole() link.Role {
	switch r {
	case RoleStudent:
		return link.RoleStudent
	case RoleTeacher:
		return link.RoleTeacher
	case RoleModerator:
		return link.RoleModerator
	case RoleTablet:
		return link.RoleTablet
	default:
		return 0
	}
}
