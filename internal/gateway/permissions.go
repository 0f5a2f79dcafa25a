package gateway

import (
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/enrolment"
)

// callers is a set of the kinds of bearer token.
type callers uint16

const (
	// anyCaller marks an operation that reads no bearer token.
	anyCaller callers = 1 << iota
	adminToken
	integrationToken
	// These name a class or a course.
	teacherLink
	moderatorLink
	studentLink
	// These are session tokens, which name one class by its ID.
	teacherSession
	moderatorSession
	studentSession
	tabletSession

	managers    = adminToken | integrationToken
	teachers    = managers | teacherLink | teacherSession
	staff       = teachers | moderatorLink | moderatorSession
	members     = staff | studentLink
	replayers   = members | studentSession
	linkHolders = managers | teacherLink | moderatorLink | studentLink
)

var (
	linkKinds = map[auth.Role]callers{
		auth.RoleAdmin: adminToken, auth.RoleIntegration: integrationToken,
		auth.RoleTeacher: teacherLink, auth.RoleModerator: moderatorLink, auth.RoleStudent: studentLink,
	}
	sessionKinds = map[auth.Role]callers{
		auth.RoleTeacher: teacherSession, auth.RoleModerator: moderatorSession, auth.RoleStudent: studentSession,
		auth.RoleTablet: tabletSession,
	}
)

// describeRoles lists the roles of the tokens in c, apart from session tokens.
func (c callers) describeRoles() string {
	var roles []string
	for role, kind := range linkKinds {
		if c&kind != 0 {
			roles = append(roles, string(role))
		}
	}
	slices.Sort(roles)
	return strings.Join(roles, " or ")
}

// permissions lists who may call each operation, by its pattern. An operation without a row refuses everybody. Below classPath, a
// person's token must also cover the class. The two lists of classes that people may read check the token's scope themselves.
var permissions = map[string]callers{
	// The first three have a credential in their body.
	"POST " + api.JoinPath:         anyCaller,
	"POST " + api.TicketStatusPath: anyCaller,
	"POST " + enrolment.Path:       anyCaller,
	"GET " + api.HealthPath:        anyCaller,
	"GET " + downloadPath:          anyCaller,

	"GET " + api.StatusPath:                    adminToken,
	"POST " + api.NodesPath + "/{name}/drain":  adminToken,
	"POST " + api.JoinTokensPath:               adminToken,
	"DELETE " + api.JoinTokensPath + "/{name}": adminToken,
	"GET " + api.MembersPath:                   adminToken,
	"DELETE " + api.MembersPath + "/{name}":    adminToken,
	"POST " + undeletionPath:                   adminToken,
	"GET " + logPath:                           adminToken,
	"POST " + api.ConfirmationPath:             adminToken,

	"POST " + api.ClassesPath:       managers,
	"GET " + api.ClassesPath:        managers,
	"PATCH " + classPath:            managers,
	"POST " + api.TokensPath:        managers,
	"GET " + personPath:             managers,
	"DELETE " + personPath:          managers,
	"PUT " + personPath + "/ban":    managers,
	"DELETE " + personPath + "/ban": managers,
	"GET " + courseBansPath:         managers,
	"PUT " + courseBanPath:          managers,
	"DELETE " + courseBanPath:       managers,
	"GET " + viewerCodePath:         managers,
	"DELETE " + attendancePath:      managers,
	"GET " + api.CapacityPath:       managers,
	"GET " + usagePath:              managers,
	"GET " + api.UsagePath:          managers,
	"GET " + api.QualityPath:        managers,
	"GET " + qualityPath:            managers,
	"GET " + studentQualityPath:     managers,
	"GET " + api.EventsPath:         managers,
	"DELETE " + studentPath:         managers,
	"GET " + auditPath:              managers,
	"DELETE " + recordingPath:       managers,
	"DELETE " + voicePath:           managers,

	"DELETE " + classPath:    teachers,
	"PUT " + slidePath:       teachers | tabletSession,
	"DELETE " + slidePath:    teachers | tabletSession,
	"GET " + slideImagePath:  teachers,
	"PUT " + quizzesPath:     teachers,
	"POST " + quizzesPath:    teachers,
	"PATCH " + recordingPath: teachers,
	"PUT " + captionsPath:    teachers,
	"DELETE " + captionsPath: teachers,

	"GET " + lateAnswersPath:  staff,
	"POST " + lateAnswersPath: teachers,

	"GET " + boardPDFPath:      staff,
	"GET " + attendancePath:    staff,
	"GET " + attendanceCSVPath: staff,
	"GET " + questionsCSVPath:  staff,
	"GET " + quizzesPath:       staff,
	"GET " + encoderPath:       staff,

	"GET " + classPath:      members | tabletSession,
	"GET " + questionsPath:  members,
	"GET " + rankingPath:    members,
	"GET " + notesPath:      members,
	"GET " + notesPagePath:  members,
	"GET " + notesSlidePath: members,
	"GET " + notesPDFPath:   members,
	"GET " + ownResultsPath: managers | studentLink,

	"POST " + qualityPath: studentLink | studentSession,

	"GET " + recordingPath:       replayers,
	"GET " + recordingFilePath:   replayers,
	"GET " + recordingAccessPath: replayers,
	"POST " + viewsPath:          replayers,

	"GET " + coursePath:           linkHolders,
	"GET " + api.EndedClassesPath: linkHolders,
}
