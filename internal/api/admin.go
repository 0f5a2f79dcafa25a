package api

import (
	"context"
	"net/http"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/credential"
	"zuhra.academy/classroom/internal/link"
)

// Paths of the operator's part of the API.
const (
	StatusPath  = "/v1/status"
	NodesPath   = "/v1/nodes"
	TokensPath  = "/v1/tokens"
	OpenAPIPath = "/v1/openapi.yaml"
)

// ClusterStatus is the reply to GET /v1/status.
type ClusterStatus struct {
	Nodes   []NodeStatus  `json:"nodes"`
	Groups  []GroupStatus `json:"groups"`
	Classes []ClassStatus `json:"classes"`
	// FutureClassCount counts the scheduled classes that are neither due nor in use. Classes omits them.
	FutureClassCount int `json:"future_class_count,omitempty"`
	// Problems is empty for a healthy cluster.
	Problems []string `json:"problems"`
}

// NodeStatus is a node of the cluster file and its report.
type NodeStatus struct {
	ID          link.NodeID `json:"id"`
	Name        string      `json:"name"`
	Role        string      `json:"role"`
	Region      string      `json:"region"`
	Machine     string      `json:"machine"`
	WorkerCount int         `json:"worker_count"`
	// IsDrained is set from an operator's drain until the node runs again.
	IsDrained bool `json:"is_drained"`
	// Report is nil for a node that did not answer.
	Report *status.Report `json:"report"`
}

// GroupStatus describes one Raft group of floor control.
type GroupStatus struct {
	Name string `json:"name"`
	// Leader is 0 unless a majority of Replicas are serving and name the same leader.
	Leader       link.NodeID   `json:"leader"`
	Replicas     []link.NodeID `json:"replicas"`
	ServingCount int           `json:"serving_count"`
}

// ClassStatus is a running class and the sum of its relays' audiences.
type ClassStatus struct {
	Class
	status.Audience
	HasTeacher bool `json:"has_teacher"`
}

// PersonStatus is the reply to GET /v1/classes/NAME/people/USER.
type PersonStatus struct {
	// Diagnosis names the likeliest reason why the person cannot hear, or says that there is none.
	Diagnosis   string              `json:"diagnosis"`
	Connections []status.Connection `json:"connections"`
	// SilentNodes lists the cores and relays that did not answer.
	SilentNodes []string `json:"silent_nodes"`
}

// TokenRequest is the body of POST /v1/tokens.
type TokenRequest struct {
	// Exactly one of Class and Course is set.
	Class  string          `json:"class,omitempty"`
	Course string          `json:"course,omitempty"`
	Role   credential.Role `json:"role"`
	User   class.UserID    `json:"user"`
	Name   string          `json:"name,omitempty"`
	// LifetimeSeconds defaults to 12 hours.
	LifetimeSeconds int `json:"lifetime_seconds,omitempty"`
}

// TokenReply is the reply to POST /v1/tokens.
type TokenReply struct {
	Token string `json:"token"`
}

// GetStatus asks every node for its report.
func (c *Client) GetStatus(ctx context.Context) (cluster ClusterStatus, err error) {
	err = c.sendRequest(ctx, http.MethodGet, StatusPath, nil, &cluster)
	return cluster, err
}

// DrainNode makes a core or relay hand over its children and exit. It does not wait for that.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	return c.sendRequest(ctx, http.MethodPost, NodesPath+"/"+escapeSegment(name)+"/drain", nil, &struct{}{})
}

// IssueToken returns a token that any gateway of the cluster accepts.
func (c *Client) IssueToken(ctx context.Context, request TokenRequest) (string, error) {
	var reply TokenReply
	err := c.sendRequest(ctx, http.MethodPost, TokensPath, request, &reply)
	return reply.Token, err
}

func getPersonPath(className string, user class.UserID) string {
	return ClassesPath + "/" + escapeSegment(className) + "/people/" + escapeSegment(string(user))
}

// FindPerson looks up a person's connections on every core and relay.
func (c *Client) FindPerson(ctx context.Context, className string, user class.UserID) (person PersonStatus, err error) {
	err = c.sendRequest(ctx, http.MethodGet, getPersonPath(className, user), nil, &person)
	return person, err
}

// RemoveStudent keeps a student out of a class for class.RemovalDuration.
func (c *Client) RemoveStudent(ctx context.Context, className string, user class.UserID) error {
	return c.sendRequest(ctx, http.MethodDelete, getPersonPath(className, user), nil, &struct{}{})
}

// BanStudent keeps a student out of a class until UnbanStudent.
func (c *Client) BanStudent(ctx context.Context, className string, user class.UserID) error {
	return c.sendRequest(ctx, http.MethodPut, getPersonPath(className, user)+"/ban", nil, &struct{}{})
}

// UnbanStudent ends a ban or a removal.
func (c *Client) UnbanStudent(ctx context.Context, className string, user class.UserID) error {
	return c.sendRequest(ctx, http.MethodDelete, getPersonPath(className, user)+"/ban", nil, &struct{}{})
}
