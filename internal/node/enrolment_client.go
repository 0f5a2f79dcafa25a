package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/membership"
)

const (
	// enrolmentTimeout exceeds the time for which a gateway waits for floor control.
	enrolmentTimeout, enrolmentDialTimeout = 8 * time.Second, 2 * time.Second
	minEnrolmentDelay, maxEnrolmentDelay   = 500 * time.Millisecond, 8 * time.Second
	// departureTimeout covers an election. With DrainTimeout it stays below the TimeoutStopSec of the systemd units.
	departureTimeout = 8 * time.Second
	// renewalAge leaves six days for a gateway to return.
	renewalAge = 24 * time.Hour
	// maxUnansweredSyncCount is the number of seconds without a gateway on the mesh after which a node asks whether it is still a member.
	maxUnansweredSyncCount = 4
)

// enrolledNode is a node's side of the enrolment protocol. One goroutine at a time calls its methods.
type enrolledNode struct {
	JoinOptions
	logger    *slog.Logger
	identity  *enrolment.Identity
	authority *x509.CertPool
	// enrolledAt is zero if the node has started from its cache.
	enrolledAt time.Time
	// firstURLIndex grows with each renewal that leaves the certificate old, so that the next request starts with another gateway.
	firstURLIndex int

	reply           atomic.Pointer[enrolment.Reply]
	meshCertificate atomic.Pointer[tls.Certificate]
	// minTicketGeneration is syncRequest.MinKeyGeneration.
	minTicketGeneration atomic.Uint64
}

func (e *enrolledNode) getIdentityPath() string {
	return filepath.Join(e.StateDirectory, "identity.json")
}

// getRefusalCode returns "" for an error that a repetition may overcome.
func getRefusalCode(err error) string {
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal && refusal.Status/100 == 4 && refusal.Code != api.CodeRateLimited {
		return refusal.Code
	}
	return ""
}

// sendStatement tries the URLs of the options and then those of the gateways in roster, until one accepts or refuses. It does
// not wait for a slow gateway.
func (e *enrolledNode) sendStatement(ctx context.Context, roster *membership.Roster, isLeaving bool) (reply enrolment.Reply, err error) {
	request, err := e.identity.SignRequest(enrolment.Statement{Description: e.Self.GetDescription(), IsLeaving: isLeaving}, &e.Token)
	if err != nil {
		return reply, err
	}
	urls := slices.Clone(e.GatewayURLs)
	for index := range roster.Members {
		if member := &roster.Members[index]; member.URL != "" && member.Status == membership.StatusActive &&
			!slices.Contains(urls, member.URL) {
			urls = append(urls, member.URL)
		}
	}
	// The exchange holds no secret, and adoptReply checks the reply against the token's authority. So the URL may be that of a
	// proxy, or of a gateway that has only its cluster certificate.
	httpClient := &http.Client{Timeout: enrolmentTimeout, Transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: enrolmentDialTimeout}).DialContext, DisableKeepAlives: true,
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
	}}
	var gateways []*api.Client
	for index := range urls {
		gateways = append(gateways, &api.Client{GatewayURL: urls[(e.firstURLIndex+index)%len(urls)], HTTPClient: httpClient})
	}
	return api.PostToAny[enrolment.Reply](ctx, gateways, enrolment.Path, request)
}

// adoptReply keeps the node's certificate if that of reply expires no later, as one from a gateway with a slow clock does.
func (e *enrolledNode) adoptReply(reply *enrolment.Reply) error {
	certificate, authority, err := e.identity.VerifyReply(reply, &e.Token)
	if err != nil {
		return err
	}
	previous := e.meshCertificate.Load()
	if previous != nil && reply.ID == e.identity.Reply.ID && !certificate.Leaf.NotAfter.After(previous.Leaf.NotAfter) {
		certificate, reply.Chain = previous, previous.Certificate
	}
	e.identity.Reply, e.authority = *reply, authority
	e.reply.Store(new(*reply))
	e.meshCertificate.Store(certificate)
	return nil
}

// requestCertificate enrols the node, or renews its certificate if it is a member.
func (e *enrolledNode) requestCertificate(ctx context.Context, roster *membership.Roster) error {
	reply, err := e.sendStatement(ctx, roster, false)
	if getRefusalCode(err) == api.CodeRemoved {
		// An earlier process has left without learning of its success.
		return cmp.Or(os.Remove(e.getIdentityPath()), errIdentityChanged)
	}
	if err == nil {
		err = e.adoptReply(&reply)
	}
	if err != nil {
		return fmt.Errorf("enrol as a %s: %w", e.Self.Role, err)
	}
	return e.identity.SaveFile(e.getIdentityPath())
}

// waitBeforeRetry sleeps for about delay, and returns the next delay.
func waitBeforeRetry(ctx context.Context, delay time.Duration) time.Duration {
	sleepUnlessCanceled(ctx, delay/2+rand.N(delay/2))
	return min(2*delay, maxEnrolmentDelay)
}

func (e *enrolledNode) enrolWithRetries(ctx context.Context) error {
	for delay := minEnrolmentDelay; ctx.Err() == nil; delay = waitBeforeRetry(ctx, delay) {
		err := e.requestCertificate(ctx, &membership.Roster{})
		if err == nil || getRefusalCode(err) != "" || errors.Is(err, enrolment.ErrForeignAuthority) || errors.Is(err, errIdentityChanged) {
			return err
		}
		e.logger.Warn("the enrolment failed, and will be repeated", "error", err)
	}
	return ctx.Err()
}

// getCertificateAge is safe for concurrent use.
func (e *enrolledNode) getCertificateAge(clock *enrolment.Clock) time.Duration {
	return auth.MemberCertificateLifetime - e.meshCertificate.Load().Leaf.NotAfter.Sub(clock.GetTime())
}

// maintainEnrolment renews the certificate, and enrols again when no gateway answers on the mesh. It fails after a revocation.
func (p *process) maintainEnrolment(ctx context.Context) error {
	e, delay := p.enrolled, minEnrolmentDelay
	for ; ctx.Err() == nil; sleepUnlessCanceled(ctx, membership.SyncInterval) {
		isFresh := e.getCertificateAge(p.clock) < renewalAge
		if p.sync.unansweredCount.Add(1) <= maxUnansweredSyncCount && isFresh {
			delay = minEnrolmentDelay
			continue
		}
		switch err := e.requestCertificate(ctx, p.members.GetRoster()); {
		case getRefusalCode(err) == api.CodeForbidden || errors.Is(err, errIdentityChanged):
			return err
		case err != nil:
			p.logger.Warn("cannot renew the enrolment", "error", err)
		case e.identity.Reply.ID != p.self.ID:
			return errIdentityChanged
		default:
			// The reply may name other gateways.
			sendSignal(p.members.Changes)
		}
		if e.getCertificateAge(p.clock) > renewalAge {
			e.firstURLIndex++
		}
		delay = waitBeforeRetry(ctx, delay)
	}
	return nil
}

// leaveCluster deletes the node's keys once its departure is committed. Otherwise the node is removed like one that has crashed.
func (e *enrolledNode) leaveCluster(ctx context.Context, p *process) {
	ctx, cancel := context.WithTimeout(ctx, departureTimeout)
	defer cancel()
	var err error
	for delay := minEnrolmentDelay; ctx.Err() == nil && getRefusalCode(err) == ""; delay = waitBeforeRetry(ctx, delay) {
		if _, err = e.sendStatement(ctx, p.members.GetRoster(), true); err == nil {
			p.logger.Info("node left the cluster")
			if err := errors.Join(os.Remove(e.getIdentityPath()), os.RemoveAll(p.cachePath)); err != nil {
				p.logger.Warn("cannot delete the node's keys", "error", err)
			}
			return
		}
	}
	p.logger.Warn("cannot leave the cluster; the node is reported as down until it returns or is removed", "error", err)
}
