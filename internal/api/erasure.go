package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"zuhra.academy/classroom/internal/class"
)

// StudentsPath with a user ID appended names the data of a student in all classes.
const StudentsPath = "/v1/students"

// ErasurePage is the reply to DELETE /v1/students/USER, which searches as many classes as it can in a few seconds.
type ErasurePage struct {
	// Erased holds the classes from which this request has erased the student.
	Erased []ClassReference `json:"erased"`
	// Pending holds the classes of which a store may still have data of the student, or accept more. They need a later request.
	Pending []PendingClass `json:"pending"`
	// Removal is complete on the last page.
	Removal
	// NextBefore is the parameter "before" of the next request, or 0 once all classes have been searched.
	NextBefore class.ID `json:"next_before,omitempty"`
}

// Removal is the reply to a committed deletion or erasure.
type Removal struct {
	// Unconfirmed describes the nodes that may still store the data. Each removes it without a further request, and is a problem of
	// ClusterStatus while it cannot.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
}

// DownloadStatus is the reply to GET CLASS/recording/download.
type DownloadStatus struct {
	// IsCurrent is unset if the person may no longer have the recording, or the download has data that has since been erased.
	IsCurrent bool `json:"is_current"`
}

// PendingClass is a class whose erasure is incomplete. It has no name if floor control lacks it, and no ID if Reason
// concerns all classes.
type PendingClass struct {
	ClassReference
	Reason string `json:"reason"`
}

// ClassReference identifies a class.
type ClassReference struct {
	Name string   `json:"name"`
	ID   class.ID `json:"id"`
}

// RevokeDeletion keeps the next restore of a backup from deleting the class with className and id again. An id of 0 selects the newest.
// The recording stays deleted unless includesRecording is set.
func (c *Client) RevokeDeletion(ctx context.Context, className string, id class.ID, includesRecording bool) error {
	path := fmt.Sprintf("%s/%s/undeletion?id=%d&includes_recording=%t", ClassesPath, escapeSegment(className), id, includesRecording)
	return c.sendRequest(ctx, http.MethodPost, path, nil, &struct{}{})
}

// EraseStudent erases user from some of the classes of course that were created before the class before. A zero course or before selects
// all classes.
func (c *Client) EraseStudent(ctx context.Context, user class.UserID, course string, before class.ID) (page ErasurePage, err error) {
	path := fmt.Sprintf("%s/%s?course=%s&before=%d", StudentsPath, escapeSegment(string(user)), url.QueryEscape(course), before)
	err = c.sendRequest(ctx, http.MethodDelete, path, nil, &page)
	return page, err
}
