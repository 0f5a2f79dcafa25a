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
	// RoleTablet is that of a session that a teacher's token has opened on a second device. Only its session token has it.
	RoleTablet Role = "tablet"
	// RoleIntegration is the academy's own system. It manages all classes and their data, and cannot join one.
	RoleIntegration Role = "integration"
	// RoleAdmin is RoleIntegration that also operates the nodes.
	RoleAdmin Role = "admin"
)

// ManagesClasses reports whether r applies to all classes, so that its token names none.
func (r Role) ManagesClasses() bool { return r == RoleAdmin || r == RoleIntegration }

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
