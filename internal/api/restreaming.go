package api

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/credential"
)

// A viewer code has only digits, which survive a recompressed picture better than letters. A misread code then matches another
// student of a class of 30,000 with a probability of 3 in a million.
const viewerCodeLength, viewerCodeCount = 10, 10_000_000_000

// ViewerCodeKey is the secret from which a class derives its viewer codes, so that no student can compute another's.
type ViewerCodeKey string

// ComputeCode returns the code of user, in two groups of digits, or "" unless role is that of a student.
func (k ViewerCodeKey) ComputeCode(role credential.Role, user class.UserID) string {
	if role != credential.RoleStudent {
		return ""
	}
	mac := hmac.New(sha256.New, []byte(k))
	mac.Write([]byte(user))
	return groupDigits(fmt.Sprintf("%0*d", viewerCodeLength, binary.BigEndian.Uint64(mac.Sum(nil))%viewerCodeCount))
}

func groupDigits(digits string) string {
	return digits[:viewerCodeLength/2] + " " + digits[viewerCodeLength/2:]
}

// ParseViewerCode returns a code that a person has typed, in the form of ComputeCode.
func ParseViewerCode(text string) (string, error) {
	digits := strings.ReplaceAll(strings.Join(strings.Fields(text), ""), "-", "")
	if len(digits) != viewerCodeLength || strings.Trim(digits, "0123456789") != "" {
		return "", fmt.Errorf("the viewer code is %.40q, expected %d digits", text, viewerCodeLength)
	}
	return groupDigits(digits), nil
}

// ViewerCodeOwners is the reply to GET /v1/classes/NAME/viewer-codes/CODE.
type ViewerCodeOwners struct {
	// Students has at least one element, and rarely more.
	Students []ViewerCodeOwner `json:"students"`
}

// ViewerCodeOwner is a student whose page has shown the code.
type ViewerCodeOwner struct {
	User class.UserID `json:"user"`
	Name string       `json:"name"`
}

// ResolveViewerCode finds the students of the class with name and id who have code. An id of 0 selects the newest class.
func (c *Client) ResolveViewerCode(ctx context.Context, name string, id class.ID, code string) (owners ViewerCodeOwners, err error) {
	path := fmt.Sprintf("%s/%s/viewer-codes/%s?id=%d", ClassesPath, escapeSegment(name), escapeSegment(code), id)
	err = c.sendRequest(ctx, http.MethodGet, path, nil, &owners)
	return owners, err
}

// CourseBanList is the reply to GET /v1/courses/COURSE/bans.
type CourseBanList struct {
	Bans []CourseBan `json:"bans"`
}

// CourseBan says that User has banned Student at Time. Student is empty after an erasure, and the ban then stays in force.
type CourseBan struct {
	Student class.UserID `json:"student,omitempty"`
	Time    time.Time    `json:"time,omitzero"`
	User    class.UserID `json:"user,omitempty"`
}

func getCourseBansPath(course string) string {
	return CoursesPath + "/" + escapeSegment(course) + "/bans"
}

// ListCourseBans returns the bans of course, the newest first.
func (c *Client) ListCourseBans(ctx context.Context, course string) (list CourseBanList, err error) {
	err = c.sendRequest(ctx, http.MethodGet, getCourseBansPath(course), nil, &list)
	return list, err
}

// BanFromCourse keeps a student out of every class of course until UnbanFromCourse.
func (c *Client) BanFromCourse(ctx context.Context, course string, user class.UserID) error {
	return c.sendRequest(ctx, http.MethodPut, getCourseBansPath(course)+"/"+escapeSegment(string(user)), nil, &struct{}{})
}

// UnbanFromCourse ends a ban from course, and the student's bans in its running classes that have cores.
func (c *Client) UnbanFromCourse(ctx context.Context, course string, user class.UserID) error {
	return c.sendRequest(ctx, http.MethodDelete, getCourseBansPath(course)+"/"+escapeSegment(string(user)), nil, &struct{}{})
}
